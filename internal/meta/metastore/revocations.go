package metastore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// Revocations has a fingerprint of every access token that a node knows to have been revoked. The store forgets one after a minute,
// and a restore brings back older tokens, so the list is kept in the node's manifest, and only grows. It is replaced, never modified.
type Revocations struct {
	sorted []uint64
	// sum tells one list from another.
	sum uint64
}

func fingerprint(digest string) uint64 {
	sum := sha256.Sum256([]byte(digest))
	return binary.BigEndian.Uint64(sum[:])
}

func revocationsOf(fingerprints []uint64) (r Revocations) {
	slices.Sort(fingerprints)
	r.sorted = slices.Compact(fingerprints)
	for _, f := range r.sorted {
		r.sum += f
	}
	return r
}

func (r Revocations) has(digest string) bool {
	_, found := slices.BinarySearch(r.sorted, fingerprint(digest))
	return found
}

// Encode returns what [AccessTokens.Learn] takes.
func (r Revocations) Encode() (encoded []byte) {
	for _, f := range r.sorted {
		encoded = binary.BigEndian.AppendUint64(encoded, f)
	}
	return encoded
}

// Revocations returns all that the node knows of. It does not block.
func (m *AccessTokens) Revocations() Revocations { return *cmp.Or(m.revoked.Load(), new(Revocations)) }

// addRevocations is called with the lock held.
func (m *AccessTokens) addRevocations(fingerprints []uint64) {
	if len(fingerprints) > 0 {
		m.revoked.Store(new(revocationsOf(slices.Concat(m.Revocations().sorted, fingerprints))))
	}
}

// Learn adds the revocations of another node, or of this one's last run, and withdraws those tokens.
func (m *AccessTokens) Learn(encoded []byte) {
	var fingerprints []uint64
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		fingerprints = append(fingerprints, binary.BigEndian.Uint64(encoded))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.Revocations().sum
	if m.addRevocations(fingerprints); m.Revocations().sum == before {
		return
	}
	var news AccessTokenNews
	for _, token := range m.where(func(token *AccessToken) bool { return !m.withdrawn[token.Digest] && m.withdraw(token) }) {
		news.Withdrawn = append(news.Withdrawn, token.Digest)
	}
	if m.observe != nil && len(news.Withdrawn) > 0 {
		m.observe(news)
	}
}

// withdraw reports whether the mirror has a token as valid that is known to have been revoked, and notes that. The lock is held.
func (m *AccessTokens) withdraw(token *AccessToken) bool {
	if !token.Revoked.IsZero() || !m.current(token) || !m.Revocations().has(token.Digest) {
		return false
	}
	m.withdrawn[token.Digest] = true
	m.behind.Store(true)
	return true
}

// Behind reports whether the node knows of a revocation that the store has not told it of. It does not block.
func (m *AccessTokens) Behind() bool { return m.behind.Load() }

// noteRevocations follows what the store has said. The lock is held.
func (m *AccessTokens) noteRevocations(changed []AccessToken) {
	var revoked []uint64
	for _, token := range changed {
		if !token.Revoked.IsZero() {
			revoked = append(revoked, fingerprint(token.Digest))
		} else if current := m.byDigest[token.Digest]; current != nil {
			m.withdraw(current)
		}
	}
	m.addRevocations(revoked)
	m.behind.Store(len(m.withdrawn) > 0)
}

// asKnown shows the tokens that have been withdrawn as revoked. The lock is held.
func (m *AccessTokens) asKnown(tokens []AccessToken) []AccessToken {
	for i, token := range tokens {
		if m.withdrawn[token.Digest] {
			tokens[i].Revoked = time.Unix(0, 0)
		}
	}
	return tokens
}
