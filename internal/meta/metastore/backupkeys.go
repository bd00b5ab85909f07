package metastore

import (
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// AddCursorsAndAccessTokens adds the cursors and the access tokens to a backup. If the store is lost,
// they are the later of this node's mirror and what some member still has.
func (s *Store) AddCursorsAndAccessTokens(t *loop.Task, b *Backup, storeLost bool) (err error) {
	table, tokens := s.Cursors, s.AccessTokens
	if storeLost {
		b.Revision = 0
		if pairs, revision := s.cursorMirror.salvage(t); revision > 0 {
			table = new(Cursors)
			s.Aside(t, func() { err = table.apply(pairs, revision, true) })
		}
		if pairs, revision := s.tokenMirror.salvage(t); revision > 0 && err == nil {
			tokens = new(AccessTokens)
			s.Aside(t, func() { err = tokens.apply(pairs, revision, true) })
		}
	} else if err = s.SyncCursors(t); err == nil {
		err = s.SyncAccessTokens(t)
	}
	s.Aside(t, func() {
		b.AccessTokens = tokens.Where(func(*AccessToken) bool { return true })
		for i, log := range b.Logs {
			b.Logs[i].Cursors = map[string]batch.Position{}
			for _, c := range table.Of(log.Chain.ID, "") {
				b.Logs[i].Cursors[c.Name] = c.Position
			}
		}
	})
	return err
}

// cursorAndTokenPairs are the cursors and the access tokens of a restored store. The floors are
// left out: no cursor is set below a chain's trim point, and the next trim raises them again.
func (b *Backup) cursorAndTokenPairs() (pairs []Pair) {
	for _, token := range b.AccessTokens {
		token.Disabled = true
		pairs = append(pairs, Pair{Key: tokenPrefix + token.Digest, Value: encode(token)})
	}
	if len(pairs) > 0 {
		pairs = append(pairs, versionPair(accessPrefix))
	}
	for _, log := range b.Logs {
		for _, name := range slices.Sorted(maps.Keys(log.Cursors)) {
			pairs = append(pairs, Pair{Key: cursorKey(log.Chain.ID, name), Value: encode(log.Cursors[name])})
		}
	}
	return append(pairs, versionPair(cursorPrefix))
}
