package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// givenUpDirs implements [repair.GivenUpDirs] for the path of given-up/. The plain files
// there have entries that were saved for the operator, and it leaves them alone.
type givenUpDirs string

func (g givenUpDirs) List() (all []repair.GivenUp, _ error) {
	entries, err := os.ReadDir(string(g))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		dir := repair.GivenUp{Name: entry.Name(), Place: filepath.Join(string(g), entry.Name())}
		_ = filepath.Walk(dir.Place, func(_ string, info fs.FileInfo, err error) error { // A purge may be removing it.
			if err == nil && !info.IsDir() {
				dir.Bytes += uint64(info.Size())
			}
			return nil
		})
		all = append(all, dir)
	}
	return all, err
}

// find returns the path of a directory, or "". The name comes from a client, so no path is made of it.
func (g givenUpDirs) find(name string) (string, error) {
	all, err := g.List()
	if i := slices.IndexFunc(all, func(dir repair.GivenUp) bool { return dir.Name == name }); i >= 0 {
		return all[i].Place, nil
	}
	return "", err
}

func (g givenUpDirs) Remove(name string) error {
	path, err := g.find(name)
	if path == "" {
		return err
	}
	return errors.Join(os.RemoveAll(path), disk.SyncDir(string(g)))
}

// Read takes the batches of every copy, and every member of the etcd protocol, at any depth.
func (g givenUpDirs) Read(name string, visit func(batch.Batch) error) error {
	root, err := g.find(name)
	if root == "" {
		return cmp.Or(err, repair.NotSetAside(name))
	}
	var failure error
	seen := map[[2]uint64]bool{}
	take := func(raw []byte) {
		b, err := batch.Intact(raw)
		if err != nil || failure != nil {
			return
		}
		if key := [2]uint64{b.Segment(), uint64(b.Start().Offset)}; !seen[key] {
			seen[key], failure = true, visit(b)
		}
	}
	return filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		reports, err := disk.Check(dir, disk.CheckOptions{Visit: func(_ loglet.Offset, raw []byte) { take(raw) }})
		if err != nil {
			return err
		}
		for report := range reports {
			err = errors.Join(err, report.Err)
		}
		err = errors.Join(err, embedded.ReadValues(dir, take))
		return cmp.Or(failure, err)
	})
}

func (g givenUpDirs) saveUnproven(name string, lines []byte) (path string, err error) {
	dir := string(g)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	path = filepath.Join(dir, name)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.Write(lines)
	return path, errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(dir), disk.SyncDir(filepath.Dir(dir)))
}

func (f *dataDir) givenUp() givenUpDirs { return givenUpDirs(disk.GivenUp(f.dir).Path()) }
