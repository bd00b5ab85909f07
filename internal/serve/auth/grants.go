// Package auth decides who may do what.
//
// A caller shows an access token, which stands for a principal and carries
// grants. A [Keyring] holds the digests of all tokens in memory, and an [Authorizer]
// checks every gRPC call against it.
package auth

import (
	"regexp"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
)

// A Need is what a request takes. The zero value is the greatest, so that an endpoint
// which was given no rule refuses everyone.
type Need int

// The needs from Look on are about one log.
const (
	Cluster Need = iota
	// Known is met by any valid token.
	Known
	Metrics
	// Look is met by any grant on the log.
	Look
	Read
	Append
	// Fence is for raising the fence, which shuts every other writer out.
	Fence
	Admin
	// These are about the database that is built on the log. Their own grants give
	// nothing on the log itself, where one bad entry would stop every replica.
	DBRead
	DBWrite
	DBAdmin
)

// Grants are what a token allows, spelt as in the API.
type Grants []string

var (
	grantPattern     = regexp.MustCompile(`^(cluster|metrics|(read|append|fence|admin|db-read|db-write|db-admin):(\*|[A-Za-z0-9._-]{1,128}\*?))$`)
	principalPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)
)

const maxGrants = 64

// Check says what is wrong with a token that is asked for.
func Check(principal string, grants Grants) error {
	if !principalPattern.MatchString(principal) {
		return api.Errorf(api.Error_INVALID, "a principal has 1 to 64 letters, digits, dashes and underscores")
	}
	if len(grants) == 0 || len(grants) > maxGrants {
		return api.Errorf(api.Error_INVALID, "an access token has 1 to %d grants", maxGrants)
	}
	for _, grant := range grants {
		if !grantPattern.MatchString(grant) {
			return api.Errorf(api.Error_INVALID, "%.200q is not a grant: use read:LOGS, append:LOGS, fence:LOGS, admin:LOGS, db-read:LOGS, db-write:LOGS, db-admin:LOGS, metrics or cluster, where LOGS is a name or PREFIX*", grant)
		}
	}
	return nil
}

// Meet reports whether the grants meet a need. One that is about a log, and names none, counts as [Cluster].
func (g Grants) Meet(need Need, log string) bool {
	if slices.Contains(g, "cluster") {
		return true
	}
	if need >= Look && log == "" {
		return false
	}
	switch need {
	case Known:
		return true
	case Metrics:
		return slices.Contains(g, "metrics")
	case Look:
		return g.Meet(Read, log) || g.Meet(Append, log)
	case Read:
		return g.has("read", log) || g.has("admin", log)
	case Append:
		return g.has("append", log) || g.Meet(Fence, log)
	case Fence:
		return g.has("fence", log) || g.has("admin", log)
	case Admin:
		return g.has("admin", log)
	case DBRead:
		return g.has("db-read", log) || g.Meet(DBWrite, log) || g.Meet(Read, log)
	case DBWrite:
		return g.has("db-write", log) || g.Meet(DBAdmin, log) || g.Meet(Read, log) && g.Meet(Append, log)
	case DBAdmin:
		return g.has("db-admin", log) || g.Meet(Admin, log)
	}
	return false
}

// On returns as much of the grants as bears on one log.
func (g Grants) On(log string) (narrowed Grants) {
	for _, right := range []string{"read", "append", "fence", "admin", "db-read", "db-write", "db-admin"} {
		if g.has(right, log) || slices.Contains(g, "cluster") {
			narrowed = append(narrowed, right+":"+log)
		}
	}
	return narrowed
}

func (g Grants) has(right, log string) bool {
	return slices.ContainsFunc(g, func(grant string) bool {
		granted, logs, _ := strings.Cut(grant, ":")
		prefix, open := strings.CutSuffix(logs, "*")
		return granted == right && (logs == log || open && strings.HasPrefix(log, prefix))
	})
}
