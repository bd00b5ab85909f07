package node

import (
	"context"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// How long before an expiry `status` warns of it, and how often a node looks.
	certificateNotice = 21 * 24 * time.Hour
	tokenNotice       = 7 * 24 * time.Hour
	expiryEvery       = 2 * time.Second
)

// watchExpiries reports the certificates and access tokens that are about to expire.
// It looks away from the loop, since that reads files and goes through every token.
func (r *incarnation) watchExpiries(t *loop.Task) {
	var problems, warnings []string
	tokens := new(auth.Outlook)
	r.engine.AddProblems(engine.Cause, func() []string { return problems })
	r.engine.AddWarnings(func() []string { return warnings })
	for ; ; t.Sleep(t.UntilBeat(expiryEvery)) {
		found, err := loop.Block(t, time.Minute, func(context.Context) ([2][]string, error) {
			problems, warnings := r.expiries(time.Now(), tokens)
			return [2][]string{problems, warnings}, nil
		})
		if err == nil {
			problems, warnings = found[0], found[1]
		}
	}
}

func (r *incarnation) expiries(now time.Time, tokens *auth.Outlook) (problems, warnings []string) {
	const renew = "renew it with 'switchyard certs'"
	if at := r.identity.Expires(); at.Before(now) {
		problems = append(problems, fmt.Sprintf("the certificate of node %s expired at %s, so it can make no new connection: %s", r.config.Name, stamp(at), renew))
	} else if at.Sub(now) < certificateNotice {
		warnings = append(warnings, fmt.Sprintf("the certificate of node %s expires at %s: %s", r.config.Name, stamp(at), renew))
	}
	const replace = "move to a new one, as \"Certificates\" in the security guide shows"
	if at := r.identity.AuthorityExpires(); at.IsZero() && len(problems) == 0 {
		problems = append(problems, fmt.Sprintf("the authority behind the certificate of node %s has expired, or is not in its ca.crt: %s", r.config.Name, replace))
	} else if !at.IsZero() && at.Sub(now) < certificateNotice {
		warnings = append(warnings, fmt.Sprintf("the cluster's certificate authority expires at %s: %s", stamp(at), replace))
	}
	tokens.Refresh(r.keyring, now, tokenNotice)
	if n, first, at := tokens.Principals, tokens.First, tokens.At; n == 1 {
		warnings = append(warnings, fmt.Sprintf("the access token of %s expires at %s: make its successor with 'switchyard access create'", first, stamp(at)))
	} else if n > 1 {
		warnings = append(warnings, fmt.Sprintf("the access tokens of %d principals expire within a week, first that of %s at %s: make their successors with 'switchyard access create'", n, first, stamp(at)))
	}
	return problems, warnings
}

func stamp(at time.Time) string { return at.UTC().Format(time.RFC3339) }
