package metastore

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A tenant is a principal whose grants cover only some logs. When something that all logs share runs short, a tenant
// answers for every log that it could have used it for. The access tokens say which those are, so no log needs an owner.

// A Reach is the logs that some grants cover. It has names and prefixes with "*", in order, of which none covers another.
type Reach []string

func reachOf(patterns []string) (r Reach) {
	slices.SortFunc(patterns, func(a, b string) int {
		if order := strings.Compare(stem(a), stem(b)); order != 0 {
			return order
		}
		return len(b) - len(a)
	})
	for _, pattern := range patterns {
		if len(r) == 0 || !covers(r[len(r)-1], pattern) {
			r = append(r, pattern)
		}
	}
	return r
}

func stem(pattern string) string { return strings.TrimSuffix(pattern, "*") }

func covers(pattern, name string) bool {
	prefix, open := strings.CutSuffix(pattern, "*")
	return name == pattern || open && strings.HasPrefix(name, prefix)
}

// Covers reports whether the reach has a log, or all the logs of a pattern.
func (r Reach) Covers(name string) bool { return r.Covering(name) != nil }

// Covering returns the one pattern of the reach that covers a name, or nil.
func (r Reach) Covering(name string) Reach {
	after := sort.Search(len(r), func(i int) bool { return stem(r[i]) > stem(name) })
	if after == 0 || !covers(r[after-1], name) {
		return nil
	}
	return r[after-1 : after]
}

// Spans yields the half-open ranges of some sorted names that the reach covers.
func (r Reach) Spans(names []string) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for _, pattern := range r {
			from, _ := slices.BinarySearch(names, stem(pattern))
			if !yield(from, from+sort.Search(len(names)-from, func(i int) bool { return !covers(pattern, names[from+i]) })) {
				return
			}
		}
	}
}

// A Tenancy says who has some right on which logs. It leaves out the principals that have it on all.
type Tenancy struct {
	Of map[batch.PrincipalID]Reach
	// All is what they reach together.
	All Reach
}

// Beyond reports whether some tenant reaches logs that r does not, even if those have yet to be made.
func (n Tenancy) Beyond(r Reach) bool {
	return slices.ContainsFunc(n.All, func(pattern string) bool { return !r.Covers(pattern) })
}

func tenancyOf(tokens []AccessToken, rights ...string) Tenancy {
	var principals, all []string
	patterns := map[string][]string{}
	for _, token := range tokens {
		for _, grant := range token.Grants {
			right, pattern, _ := strings.Cut(grant, ":")
			if grant == "cluster" {
				pattern = "*"
			} else if !slices.Contains(rights, right) {
				continue
			}
			if patterns[token.Principal] == nil {
				principals = append(principals, token.Principal)
			}
			patterns[token.Principal] = append(patterns[token.Principal], pattern)
		}
	}
	of := map[batch.PrincipalID]Reach{}
	for _, principal := range principals {
		if reach := reachOf(patterns[principal]); !reach.Covers("*") {
			id := batch.NameWriter(principal, "").Principal()
			of[id], all = reachOf(slices.Concat(of[id], reach)), append(all, reach...)
		}
	}
	return Tenancy{of, reachOf(all)}
}

// Tenants are those that may append, and those that may make logs. They are replaced, never modified.
type Tenants struct{ Appenders, Admins Tenancy }

// A tenantCache is what a [Store] has worked out about the tenants.
type tenantCache struct {
	// tenants are as of so many changes to the access tokens.
	tenants                   Tenants
	tenantsAsOf, tokenChanges int
	findingTenants            *loop.Task

	nameTallies map[string]nameTally // by reach
	logsOf      map[string]int       // by pattern
	logsCounted time.Time
}

// Tenants returns them as of this node's access tokens. It yields only after those have changed.
func (s *Store) Tenants(t *loop.Task) Tenants {
	if changes := s.tokenChanges; changes != s.tenantsAsOf {
		var found Tenants
		s.Aside(t, func() {
			tokens := s.AccessTokens.Where(func(token *AccessToken) bool { return token.Revoked.IsZero() })
			found = Tenants{tenancyOf(tokens, "append", "fence", "admin"), tenancyOf(tokens, "admin")}
		})
		s.tenants, s.tenantsAsOf, s.logsCounted = found, changes, time.Time{}
		clear(s.nameTallies)
	}
	return s.tenants
}

// EqualShare is a log's part of something that is divided equally between the tenants and the logs of none, and then between each one's logs.
// It is zero if there are no tenants. It never yields, and so may go by access tokens that have just changed.
func (s *Store) EqualShare(log string) float64 {
	if s.tokenChanges != s.tenantsAsOf && !s.findingTenants.Running() {
		s.findingTenants = s.endpoint.Go(func(t *loop.Task) { s.Tenants(t); t.Sleep(time.Second) })
	}
	all := s.tenants.Appenders.All
	if len(all) == 0 {
		return 0
	}
	if now := s.endpoint.Now(); now.Sub(s.logsCounted).Abs() > time.Second {
		s.logsOf, s.logsCounted = map[string]int{}, now
		for _, c := range s.sorted {
			s.logsOf[strings.Join(all.Covering(c.Name), "")]++
		}
	}
	return 1 / float64((len(all)+1)*max(s.logsOf[strings.Join(all.Covering(log), "")], 1))
}
