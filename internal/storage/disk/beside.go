package disk

// This file has what other files on the same disk, such as the ring's, need of this package.

// BlockSize is the unit in which a [File] is read and written.
const BlockSize = blockSize

// Aligned returns n zero bytes at an address that a [File] accepts.
func Aligned(n int64) []byte { return aligned(n) }

// ReadPadded fills buf from position at, with zeros where the file has ended.
func ReadPadded(f File, buf []byte, at int64) error { return readPadded(f, buf, at) }

// Beside makes the stalls and failures that health reports count in [Store.Health].
func (s *Store) Beside(health func() Health) { s.beside = health }
