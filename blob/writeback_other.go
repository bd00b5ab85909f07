//go:build !linux

package blob

import "os"

// writeBack sends part of a file to the disk. Only Linux can do that without an fsync, and
// elsewhere that costs enough to be made only for every eighth piece.
func writeBack(file *os.File, offset, _ int64) error {
	if offset/pieceBytes%8 != 7 {
		return nil
	}
	return file.Sync()
}
