package certs

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// A client whose node fails goes to another, as do thousands more at that moment. It resumes its TLS
// session there, which spares both ends the certificates' signatures. The key exchange is still made.
//
// Each node seals its session tickets with keys of its own, and lends those to the other nodes. They are
// never written to a disk. A node forgets all keys when its files change or another node is retired.
// A ticket never stands for a caller's certificate, so whoever has a key cannot pass for a node with it.
//
// A client that resumes sees no certificate. So a node resumes only if the client would have accepted its
// own: that has not expired, names the host that was dialed, and has the same issuer as the lender's.
const (
	ticketKeyUse = 24 * time.Hour
	// ticketKeyLife outlasts the last ticket that a key has sealed, since TLS accepts one for seven days.
	ticketKeyLife = 8 * ticketKeyUse
	ticketKeyName = 8 // bytes, with which each ticket begins

	// dialedPrefix begins the ALPN name by which the Go client says which host it has dialed.
	dialedPrefix = "switchyard-host/"
)

// TicketKeys are what a node lends to the others. They are as secret as its private key.
type TicketKeys struct {
	Keys []TicketKey // the newest first
	// Retired are the nodes that have never been lent these keys.
	Retired []string
	// Issuer identifies the authority that signed the lender's certificate.
	Issuer []byte
}

// A TicketKey seals session tickets.
type TicketKey struct {
	Name   [ticketKeyName]byte
	Secret [32]byte
}

type heldKey struct {
	TicketKey
	since  time.Time
	sealer *tls.Config
}

func hold(key TicketKey) heldKey {
	sealer := new(tls.Config)
	sealer.SetSessionTicketKeys([][32]byte{key.Secret})
	return heldKey{key, time.Now(), sealer}
}

func (k heldKey) expired() bool { return time.Since(k.since) > ticketKeyLife }

// tickets has the keys with which a node seals and opens session tickets. The zero value is ready.
type tickets struct {
	mu       sync.Mutex
	own      []heldKey            // the newest first
	borrowed map[string][]heldKey // by node
	retired  []string
	issuer   []byte
}

// current returns the key that seals new tickets. The lock is held.
func (t *tickets) current() heldKey {
	if len(t.own) == 0 || time.Since(t.own[0].since) > ticketKeyUse {
		var key TicketKey
		rand.Read(key.Name[:])
		rand.Read(key.Secret[:])
		t.own = slices.DeleteFunc(slices.Insert(t.own, 0, hold(key)), heldKey.expired)
	}
	return t.own[0]
}

// forget begins afresh, under a certificate.
func (t *tickets) forget(own *x509.Certificate) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.own, t.borrowed, t.issuer = nil, nil, slices.Concat(own.RawIssuer, own.AuthorityKeyId)
}

// setRetired forgets every key if the retired nodes are not those that were known.
func (t *tickets) setRetired(names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Equal(names, t.retired) {
		t.own, t.borrowed, t.retired = nil, nil, names
	}
}

// TicketKeys returns the keys that this node lends. The first is another whenever the nodes must exchange them again.
func (id *Identity) TicketKeys() *TicketKeys {
	t := &id.tickets
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current()
	lent := &TicketKeys{Retired: t.retired, Issuer: t.issuer}
	for _, key := range t.own {
		lent.Keys = append(lent.Keys, key.TicketKey)
	}
	return lent
}

// BorrowTicketKeys takes a node's keys in place of its earlier ones. It takes none from
// a node that has not heard of every retirement, since a retired node may have them too.
func (id *Identity) BorrowTicketKeys(node string, lent *TicketKeys) {
	t := &id.tickets
	t.mu.Lock()
	defer t.mu.Unlock()
	mayHaveThem := func(name string) bool { return name == node || !slices.Contains(lent.Retired, name) }
	if slices.ContainsFunc(t.retired, mayHaveThem) || !bytes.Equal(lent.Issuer, t.issuer) {
		return
	}
	if t.borrowed == nil {
		t.borrowed = map[string][]heldKey{}
	}
	t.borrowed[node] = nil
	for _, key := range lent.Keys {
		t.borrowed[node] = append(t.borrowed[node], hold(key))
	}
}

// ExchangeTicketKeys borrows a node's keys and returns this one's, unless that node has been retired since it sent them.
func (id *Identity) ExchangeTicketKeys(node string, lent *TicketKeys) (*TicketKeys, error) {
	own := id.TicketKeys()
	if slices.Contains(own.Retired, node) {
		return nil, fmt.Errorf("node %s has been retired", node)
	}
	id.BorrowTicketKeys(node, lent)
	return own, nil
}

// resumeWith has a server's settings use the tickets.
func (t *tickets) resumeWith(config *tls.Config, own *x509.Certificate) {
	config.SessionTicketsDisabled, config.WrapSession, config.UnwrapSession = false, t.seal, t.open
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume && len(state.PeerCertificates) > 0 {
			return errors.New("its session ticket claims a certificate")
		}
		return nil
	}
	inFull := config.Clone()
	inFull.UnwrapSession = func([]byte, tls.ConnectionState) (*tls.SessionState, error) { return nil, nil }
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if wouldPass(own, hello) {
			return nil, nil
		}
		return inFull, nil
	}
}

// wouldPass reports whether a certificate is in date, and names the host that a client says it has dialed.
func wouldPass(own *x509.Certificate, hello *tls.ClientHelloInfo) bool {
	now := time.Now()
	return !now.Before(own.NotBefore) && !now.After(own.NotAfter) && !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool {
		host, dialed := strings.CutPrefix(name, dialedPrefix)
		return dialed && own.VerifyHostname(host) != nil
	})
}

func (t *tickets) seal(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	if len(state.PeerCertificates) > 0 {
		return []byte("none"), nil // TLS has no way to send no ticket.
	}
	t.mu.Lock()
	key := t.current()
	t.mu.Unlock()
	sealed, err := key.sealer.EncryptTicket(state, session)
	return slices.Concat(key.Name[:], sealed), err
}

// open returns nil for a ticket that it cannot open, and the handshake is then a full one.
func (t *tickets) open(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	t.mu.Lock()
	keys := slices.Concat(slices.AppendSeq([][]heldKey{t.own}, maps.Values(t.borrowed))...)
	t.mu.Unlock()
	for _, key := range keys {
		if sealed, ok := bytes.CutPrefix(ticket, key.Name[:]); ok && !key.expired() {
			return key.sealer.DecryptTicket(sealed, state)
		}
	}
	return nil, nil
}
