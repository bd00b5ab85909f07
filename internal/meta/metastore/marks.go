package metastore

import "strings"

// The kinds of key by which a node can tell that the store has gone back. Such a key is never deleted: a deleted
// log keeps its head as a tombstone, and a retired node its record.
const (
	ChainKind  = "chain"
	NodeKind   = "node"
	CursorKind = "cursor"
	AccessKind = "access"
)

// KindOf returns one of those kinds, or nothing for any other key.
func KindOf(key string) string {
	switch {
	case strings.HasPrefix(key, logPrefix) && strings.HasSuffix(key, "/head"):
		return ChainKind
	case strings.HasPrefix(key, nodePrefix):
		return NodeKind
	case key == cursorPrefix+"version":
		return CursorKind
	case key == accessPrefix+"version":
		return AccessKind
	}
	return ""
}
