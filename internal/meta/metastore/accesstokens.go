package metastore

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// An AccessToken is all that is kept of one. It changes only by being revoked, and by a restore.
type AccessToken struct {
	Digest    string    `json:"digest"`
	Principal string    `json:"principal"`
	Grants    []string  `json:"grants"`
	Created   time.Time `json:"created"`
	CreatedBy string    `json:"created_by"`
	Expires   time.Time `json:"expires,omitzero"`
	Revoked   time.Time `json:"revoked,omitzero"`
	// Disabled is set on a token from a backup until an operator confirms it, since it may have been revoked after the backup.
	Disabled bool `json:"disabled,omitempty"`

	Revision Revision `json:"-"`
	size     int
}

// Lapses is when the token was revoked or else expires. It is zero for one that is valid for ever.
func (a AccessToken) Lapses() time.Time { return cmp.Or(a.Revoked, a.Expires) }

// AccessTokens is the mirror of the access tokens. The zero value is empty. It is safe for
// concurrent use, and its methods take time in proportion to its size, so keep them off the loop.
type AccessTokens struct {
	mu       sync.RWMutex
	byDigest map[string]*AccessToken
	// order lists them by revision, among some that have since been replaced or deleted.
	order    []*AccessToken
	bytes    int
	revision Revision
	// purged is the highest revision at which a token was revoked that has since been deleted.
	// purgedAt is the revision of the key that says so.
	purged, purgedAt Revision
	observe          func(AccessTokenNews)

	// The tokens that are withdrawn are among the revoked, though not by the store's word. See revocations.go.
	revoked   atomic.Pointer[Revocations]
	withdrawn map[string]bool
	behind    atomic.Bool
}

// AccessTokenNews is what became of the access tokens up to a revision.
type AccessTokenNews struct {
	// Changed were made or revoked. If the news is Whole, there are no others.
	Changed []AccessToken
	Deleted []string // digests
	// Withdrawn have been revoked, says another node. Such news has nothing else.
	Withdrawn []string
	Whole     bool
	Revision  Revision
}

// Observe calls f with all the tokens, once there have been any, and then with each change. It calls f with a lock held.
func (m *AccessTokens) Observe(f func(AccessTokenNews)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.observe = f
	if m.revision > 0 {
		f(AccessTokenNews{Changed: m.asKnown(m.where(func(*AccessToken) bool { return true })), Whole: true, Revision: m.revision})
	}
}

func (m *AccessTokens) apply(pairs []Pair, revision Revision, whole bool) error {
	news := AccessTokenNews{Whole: whole, Revision: revision}
	var purged, purgedAt Revision
	for _, pair := range pairs {
		digest, isToken := strings.CutPrefix(pair.Key, tokenPrefix)
		var err error
		switch {
		case pair.Key == purgedKey:
			purgedAt, err = pair.Revision, decode(pair, &purged)
		case isToken && pair.Value == nil:
			news.Deleted = append(news.Deleted, digest)
		case isToken:
			token := AccessToken{Revision: pair.Revision, size: len(pair.Key) + len(pair.Value)}
			err = decode(pair, &token)
			news.Changed = append(news.Changed, token)
		}
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(news.Changed, func(a, b AccessToken) int { return cmp.Compare(a.Revision, b.Revision) })

	m.mu.Lock()
	defer m.mu.Unlock()
	if whole || m.byDigest == nil {
		m.byDigest, m.withdrawn, m.order, m.bytes = map[string]*AccessToken{}, map[string]bool{}, nil, 0
	}
	for i := range news.Changed {
		m.share(&news.Changed[i])
		token := news.Changed[i]
		m.remove(token.Digest)
		m.byDigest[token.Digest], m.order, m.bytes = &token, append(m.order, &token), m.bytes+token.size
	}
	for _, digest := range news.Deleted {
		m.remove(digest)
	}
	if len(m.order) > 2*len(m.byDigest) {
		m.order = slices.DeleteFunc(m.order, func(token *AccessToken) bool { return !m.current(token) })
	}
	m.revision, m.purged, m.purgedAt = revision, max(m.purged, purged), max(m.purgedAt, purgedAt)
	m.noteRevocations(news.Changed)
	if m.observe != nil {
		news.Changed = m.asKnown(news.Changed)
		m.observe(news)
	}
	return nil
}

// share has a token use the same memory as a recent one for what they have in common. A fleet's 60,000 tokens
// differ only in their digests and principals, and every garbage collection visits each string of each.
func (m *AccessTokens) share(token *AccessToken) {
	const recent = 8
	for _, other := range m.order[max(len(m.order)-recent, 0):] {
		if other.CreatedBy == token.CreatedBy && slices.Equal(other.Grants, token.Grants) {
			token.CreatedBy, token.Grants = other.CreatedBy, other.Grants
			return
		}
	}
}

func (m *AccessTokens) remove(digest string) {
	if old := m.byDigest[digest]; old != nil {
		m.bytes -= old.size
		delete(m.byDigest, digest)
		delete(m.withdrawn, digest)
	}
}

func (m *AccessTokens) current(token *AccessToken) bool { return m.byDigest[token.Digest] == token }

func (m *AccessTokens) where(keep func(*AccessToken) bool) (tokens []AccessToken) {
	for _, token := range m.order {
		if keep(token) && m.current(token) {
			tokens = append(tokens, *token)
		}
	}
	return tokens
}

// Where returns the tokens that keep accepts, in the order in which they were made or revoked.
func (m *AccessTokens) Where(keep func(*AccessToken) bool) []AccessToken {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.where(keep)
}

// Bytes is how much of the store the tokens take.
func (m *AccessTokens) Bytes() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.bytes
}

// A Page is the tokens that were made or revoked in a range of revisions.
type Page struct {
	AccessTokens []AccessToken
	// Revision is where the range ends, and More is set if the mirror goes further.
	Revision Revision
	More     bool
	// Purged is the last revocation of a token that has since been deleted, and so is on no page.
	Purged Revision
}

// pageBytes keeps a page well within one message of the API.
const pageBytes = 1 << 20

// Page returns the page that follows a revision. It costs only as much as it returns.
func (m *AccessTokens) Page(after Revision) Page {
	m.mu.RLock()
	defer m.mu.RUnlock()
	page, bytes := Page{Revision: m.revision, Purged: m.purged}, 0
	for _, token := range m.order[sort.Search(len(m.order), func(i int) bool { return m.order[i].Revision > after }):] {
		if bytes >= pageBytes && token.Revision > after {
			page.Revision, page.More = after, true
			break
		}
		after = token.Revision
		if m.current(token) {
			page.AccessTokens, bytes = append(page.AccessTokens, *token), bytes+token.size
		}
	}
	return page
}
