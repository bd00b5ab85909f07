package client

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync/atomic"
	"time"
)

// nodeHost is a DNS name that every node's certificate has, and no other.
const nodeHost = "switchyard-node"

// dialedPrefix begins an ALPN name that tells a node which host was dialed, since SNI leaves addresses out.
const dialedPrefix = "switchyard-host/"

// sessions lets a TLS session that began at one node resume at any other. A server can resume it only
// with a ticket key of that cluster, which proves that it is a node there. A node resumes
// it only if its own certificate would have passed, for which it is told the host.
//
// Go resumes a session only at a host that its certificate names, unless the caller does the checking.
// So while a node's session is held, [handshake.verify] checks a server that does not resume it.
type sessions struct {
	config *tls.Config
	ofNode atomic.Pointer[nodeSession]
	// byHost has the sessions of other servers, such as proxies.
	byHost tls.ClientSessionCache
}

type nodeSession struct {
	state *tls.ClientSessionState
	// expires is when the first of the certificates behind it does.
	expires time.Time
}

func newSessions(config *tls.Config) *sessions {
	return &sessions{config: config, byHost: tls.NewLRUClientSessionCache(0)}
}

// settingsFor returns the settings for one handshake with a host.
func (s *sessions) settingsFor(host string) *tls.Config {
	config := s.config.Clone()
	if config.ClientSessionCache != nil {
		return config
	}
	config.ClientSessionCache = s.byHost
	if config.InsecureSkipVerify || config.VerifyPeerCertificate != nil || config.VerifyConnection != nil || config.Time != nil {
		return config // The program has rules of its own for certificates.
	}
	h := &handshake{sessions: s, host: host}
	const maxALPN = 255
	dialed := dialedPrefix + host
	// Without a host, the check of a certificate would pass for any.
	if held := s.ofNode.Load(); held != nil && time.Now().Before(held.expires) && host != "" && len(dialed) <= maxALPN {
		h.offered, config.InsecureSkipVerify = held, true
		config.NextProtos = append(slices.Clip(config.NextProtos), dialed)
	}
	config.ClientSessionCache, config.VerifyConnection = h, h.verify
	return config
}

// A handshake is one connection's view of the sessions.
type handshake struct {
	*sessions
	host    string
	offered *nodeSession
	// expires is zero unless the server has proved to be a node.
	expires time.Time
}

func (h *handshake) verify(state tls.ConnectionState) error {
	chains := state.VerifiedChains
	if h.offered != nil && state.DidResume {
		h.expires = h.offered.expires
		return nil
	} else if h.offered != nil {
		options := x509.VerifyOptions{DNSName: h.host, Roots: h.config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, c := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(c)
		}
		var err error
		if chains, err = state.PeerCertificates[0].Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
	}
	if slices.Contains(state.PeerCertificates[0].DNSNames, nodeHost) {
		h.expires = slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return nil
}

// Get and Put make a handshake a [tls.ClientSessionCache].
func (h *handshake) Get(key string) (*tls.ClientSessionState, bool) {
	if h.offered != nil {
		return h.offered.state, true
	}
	return h.byHost.Get(key)
}

func (h *handshake) Put(key string, state *tls.ClientSessionState) {
	switch {
	case state == nil: // The handshake has failed, perhaps because of the session.
		h.ofNode.CompareAndSwap(h.offered, nil)
		h.byHost.Put(key, nil)
	case h.expires.IsZero():
		h.byHost.Put(key, state)
	default:
		h.ofNode.Store(&nodeSession{state, h.expires})
	}
}
