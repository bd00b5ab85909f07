package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/api"
)

// trust watches the handshakes, to tell a client that has the wrong authority from
// a node that has the wrong certificate. Waiting can only help with the second.
type trust struct {
	credentials.TransportCredentials
	current func() *tls.Config

	mu       sync.Mutex
	given    *tls.Config      // by current, last time
	sessions *sessions        // of given
	accepted bool             // some node's certificate ever was
	refused  map[string]error // by endpoint, since the last verdict
}

func newTrust(current func() *tls.Config) *trust {
	if current == nil {
		current = func() *tls.Config { return nil }
	}
	return &trust{TransportCredentials: credentials.NewTLS(current()), current: current, refused: map[string]error{}}
}

// credentials returns those for one handshake. New settings start with no sessions, which an old authority may have vouched for.
func (t *trust) credentials(endpoint string) credentials.TransportCredentials {
	given := t.current()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sessions == nil || given != t.given {
		t.given, t.sessions = given, newSessions(cmp.Or(given.Clone(), new(tls.Config)))
	}
	host, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		host = endpoint
	}
	return credentials.NewTLS(t.sessions.settingsFor(host))
}

func (t *trust) Clone() credentials.TransportCredentials { return t }

func (t *trust) ClientHandshake(ctx context.Context, endpoint string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := t.credentials(endpoint).ClientHandshake(ctx, endpoint, raw)
	t.mu.Lock()
	defer t.mu.Unlock()
	if refusal, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		t.refused[endpoint] = refusal.Err
	}
	t.accepted = t.accepted || err == nil
	return conn, info, err
}

// verdict fails if the certificate of every node has been refused, and none was ever
// accepted. Each is then tried again before the next failure.
func (t *trust) verdict(all []*node) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range all {
		if t.accepted || t.refused[n.endpoint] == nil {
			return nil
		}
	}
	defer clear(t.refused)
	first := all[0].endpoint
	return api.Errorf(api.Error_UNAUTHENTICATED, "no node has a certificate that this client trusts; at %s: %v", first, t.refused[first])
}
