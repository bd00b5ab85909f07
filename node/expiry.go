package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// How long before an expiry `status` warns of it, and how often a node looks.
	certificateNotice = 21 * 24 * time.Hour
	tokenNotice       = 7 * 24 * time.Hour
	expiryEvery       = 2 * time.Second
)

// awaitTime returns once the node can tell which access tokens have expired. That takes a ping, or two seconds if nobody answers.
func (r *incarnation) awaitTime() error {
	for r.keyring != nil && r.keyring.Doubt() == auth.TimeUnknown {
		if !sleep.For(r.ctx, meetPause) {
			return context.Cause(r.ctx)
		}
	}
	return nil
}

// watchExpiries reports the certificates and access tokens that are about to expire, and certificates that have gone.
// It looks away from the loop, since that reads files and goes through every token.
func (r *incarnation) watchExpiries(t *loop.Task) {
	var found []finding.Finding
	tokens := new(auth.Outlook)
	r.engine.AddFindings(func() []finding.Finding { return found })
	for ; ; t.Sleep(t.UntilBeat(expiryEvery)) {
		latest, err := loop.Block(t, time.Minute, func(context.Context) ([]finding.Finding, error) {
			return slices.Concat(r.expiries(time.Now(), tokens), r.metadataExpiry(time.Now()), r.unreadableCertificates()), nil
		})
		if err == nil {
			found = latest
		}
	}
}

func (r *incarnation) expiries(now time.Time, tokens *auth.Outlook) (found []finding.Finding) {
	if r.identity == nil {
		return nil
	}
	expires := r.identity.Expires()
	if expires.Before(now) {
		found = finding.CertificateExpired.Only(r.config.Name, stamp(expires))
	} else if expires.Sub(now) < certificateNotice {
		found = finding.CertificateExpires.Only(r.config.Name, stamp(expires))
	}
	if at := r.identity.AuthorityExpires(); at.IsZero() && !expires.Before(now) {
		found = append(found, finding.AuthorityExpired.With(r.config.Name))
	} else if !at.IsZero() && at.Sub(now) < certificateNotice {
		found = append(found, finding.AuthorityExpires.With(stamp(at)))
	}
	tokens.Refresh(r.keyring, now, tokenNotice)
	if n, first, at := tokens.Principals, tokens.First, tokens.At; n == 1 {
		found = append(found, finding.TokenExpires.With(first, stamp(at)))
	} else if n > 1 {
		found = append(found, finding.TokensExpire.With(n, first, stamp(at)))
	}
	return found
}

func (r *incarnation) metadataExpiry(now time.Time) []finding.Finding {
	if r.metadataIdentity == nil {
		return nil
	}
	switch first := slices.MinFunc([]time.Time{r.metadataIdentity.Expires(), r.metadataIdentity.AuthorityExpires()}, time.Time.Compare); {
	case first.Before(now):
		return finding.MetadataCertificateExpired.Only(r.config.Name)
	case first.Sub(now) < certificateNotice:
		return finding.MetadataCertificateExpires.Only(r.config.Name, stamp(first))
	}
	return nil
}

func (r *incarnation) unreadableCertificates() []finding.Finding {
	if err := cmp.Or(r.identity.Unreadable(), r.metadataIdentity.Unreadable()); err != nil {
		return finding.CertificateUnreadable.Only(r.config.Name, err)
	}
	return nil
}

func stamp(at time.Time) string { return at.UTC().Format(time.RFC3339) }
