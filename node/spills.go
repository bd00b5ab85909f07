package node

import (
	"os"
	"path/filepath"
	"strconv"
)

// spillsDir has the deduplication tables of dormant logs. Only the process that wrote a file has any use for it.
const spillsDir = "dormant"

// A spillDir implements [sequencer.Spills]. Its directory is made when the first file is written.
type spillDir string

// newSpillDir removes what earlier incarnations have spilled. A write of theirs may still be under way, so each has a directory of its own.
func (d *dataDir) newSpillDir() spillDir {
	dir := filepath.Join(d.dir, spillsDir)
	_ = os.RemoveAll(dir) // What stays only takes space until the next start.
	return spillDir(filepath.Join(dir, strconv.FormatUint(newID(), 16)))
}

func (d spillDir) path(number uint64) string {
	return filepath.Join(string(d), strconv.FormatUint(number, 10))
}

func (d spillDir) Write(number uint64, checkpoint []byte) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return os.WriteFile(d.path(number), checkpoint, 0o600)
}

func (d spillDir) Read(number uint64) ([]byte, error) { return os.ReadFile(d.path(number)) }

func (d spillDir) Remove(number uint64) { _ = os.Remove(d.path(number)) }
