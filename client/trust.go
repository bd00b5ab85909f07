package client

import (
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

	mu       sync.Mutex
	accepted bool             // some node's certificate ever was
	refused  map[string]error // by endpoint, since the last verdict
}

func newTrust(config *tls.Config) *trust {
	config = config.Clone()
	if config == nil {
		config = new(tls.Config)
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	}
	return &trust{TransportCredentials: credentials.NewTLS(config), refused: map[string]error{}}
}

func (t *trust) Clone() credentials.TransportCredentials { return t }

func (t *trust) ClientHandshake(ctx context.Context, endpoint string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := t.TransportCredentials.ClientHandshake(ctx, endpoint, raw)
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
