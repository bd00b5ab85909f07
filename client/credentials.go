package client

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/textfile"
)

// WithTLS encrypts every connection. Set config.RootCAs to the cluster's ca.crt.
// A node whose certificate is refused counts as down, and errors say why. If all
// are refused before any was accepted, calls fail with [ErrUnauthenticated].
//
// It is off because it needs the cluster's authority. Use it whenever the nodes have certificates. At peak TLS added 0.7 ms to
// an append. See journal/security.md.
func WithTLS(config *tls.Config) Option {
	if config == nil {
		return WithTLSFunc(nil)
	}
	return WithTLSFunc(sync.OnceValue(config.Clone))
}

// WithTLSFunc is [WithTLS] for a program that must outlast a move to a new authority. Each new connection
// calls current, perhaps concurrently. Sessions are resumed for as long as it returns the same pointer.
func WithTLSFunc(current func() *tls.Config) Option {
	return func(o *options) { o.tls = current }
}

// WithAccessToken shows an access token with every call. It is never sent in the
// clear: without [WithTLS], the client uses TLS and trusts the system's authorities.
//
// When the token expires or is revoked, calls fail with [ErrUnauthenticated].
// Appends that were on their way fail with [ErrUnknown], since they may have landed.
func WithAccessToken(text string) Option {
	var err error
	if !printable(text) {
		err = api.Errorf(api.Error_INVALID, "an access token is one line of ASCII text")
	}
	return func(o *options) { o.caller = bearer(func() (string, error) { return text, err }) }
}

// printable reports whether a header can hold some text. A node hangs up on any other, which would look like an outage.
func printable(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

// WithAccessTokenFile is [WithAccessToken] for a token in a file, which is read
// again as it changes. Put a new token for the same principal there a second or
// more before the old one lapses, and writers and readers carry on.
func WithAccessTokenFile(path string) Option {
	var (
		mu     sync.Mutex
		text   string
		readAt time.Time
	)
	read := func() (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) < time.Second {
			return text, nil
		}
		content, err := textfile.Read(path)
		if fresh := strings.TrimSpace(string(content)); fresh != "" && printable(fresh) {
			text = fresh
		} else if text == "" { // Otherwise the file is just being replaced.
			if err != nil {
				return "", api.Errorf(api.Error_INVALID, "cannot read the access token: %v", err)
			}
			return "", api.Errorf(api.Error_INVALID, "%s holds no access token, which is one line of ASCII text", path)
		}
		readAt = time.Now()
		return text, nil
	}
	return func(o *options) { o.caller = bearer(read) }
}

// secure settles the credentials, and checks that the access token can be had.
func (o *options) secure() (err error) {
	if o.tls != nil || o.caller != nil {
		o.trust = newTrust(o.tls)
		o.transport = o.trust
	}
	if o.caller != nil {
		_, err = o.caller.GetRequestMetadata(context.Background())
	}
	return err
}

// A bearer returns the access token to show now.
type bearer func() (string, error)

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	text, err := b()
	return map[string]string{"authorization": "Bearer " + text}, err
}

func (bearer) RequireTransportSecurity() bool { return true }
