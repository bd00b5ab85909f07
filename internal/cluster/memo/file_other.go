//go:build !linux

package memo

import "errors"

// Open fails, since only Linux shows that a directory is in memory.
func Open(string) (_ *Memo, release func(), err error) {
	return nil, nil, errors.New("a memo needs Linux")
}
