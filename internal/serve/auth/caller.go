package auth

import (
	"context"
	"strings"

	"github.com/switchyard-log/switchyard/api"
)

// A Caller is whoever sent a request. It is nil on a cluster without access
// control, where anyone may do anything.
type Caller struct {
	principal string
	grants    Grants
	// valid ends, with the reason, when the caller's token expires or is revoked.
	valid context.Context
}

// Principal is whom the caller acts for, whichever of its tokens it uses.
func (c *Caller) Principal() string {
	if c == nil {
		return ""
	}
	return c.principal
}

// May reports whether the caller's grants meet a need.
func (c *Caller) May(need Need, log string) bool { return c == nil || c.grants.Meet(need, log) }

// Sees reports whether the caller may know of a log.
func (c *Caller) Sees(log string) bool { return c.May(Look, log) || c.May(Metrics, "") }

// Require is May with an error that says which grant is missing. It also fails
// if the token has lapsed since the caller was let in.
func (c *Caller) Require(need Need, log string) error {
	if c != nil && c.valid.Err() != nil {
		return context.Cause(c.valid)
	}
	if c.May(need, log) {
		return nil
	}
	if need >= Look && log == "" {
		need = Cluster
	}
	missing := map[Need]string{
		Cluster: "cluster", Metrics: "metrics", Look: "read:LOG or append:LOG",
		Read: "read:LOG", Append: "append:LOG", Fence: "fence:LOG", Admin: "admin:LOG",
		DBRead: "db-read:LOG", DBWrite: "db-write:LOG", DBAdmin: "db-admin:LOG",
	}[need]
	return api.Errorf(api.Error_FORBIDDEN, "%s may not do this: it takes an access token that grants %.300s", c.principal, strings.ReplaceAll(missing, "LOG", log))
}

type callerKey struct{}

// From returns the caller of a request.
func From(ctx context.Context) *Caller {
	c, _ := ctx.Value(callerKey{}).(*Caller)
	return c
}

// Bind returns a context that carries the caller and ends when its token lapses.
// The request must end ctx when it is over.
func (c *Caller) Bind(ctx context.Context) context.Context {
	if c == nil {
		return ctx
	}
	bound, cut := context.WithCancel(context.WithValue(ctx, callerKey{}, c))
	stop := context.AfterFunc(c.valid, cut)
	context.AfterFunc(bound, func() { stop() })
	return bound
}

// Validity returns a context that ends, with the reason as its cause, when the caller's token lapses.
func (c *Caller) Validity() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.valid
}

// OnLapse calls f, in a goroutine of its own, if the caller's token lapses before stop is called.
func (c *Caller) OnLapse(f func()) (stop func() bool) {
	if c == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(c.valid, f)
}

// Explain gives the reason if a request failed because its token lapsed while it ran.
// That is unknown rather than unauthenticated, since appends that were passed on
// may yet land. The client tries again, and is then refused on arrival.
func Explain(ctx context.Context, err error) error { return From(ctx).Explain(err) }

// Explain is [Explain] for a request that has outlived its context.
func (c *Caller) Explain(err error) error {
	if err != nil && c != nil && c.valid.Err() != nil {
		return api.Errorf(api.Error_UNKNOWN, "cut off, which leaves whatever is unanswered unresolved: %v", context.Cause(c.valid))
	}
	return err
}
