package verify

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// archiveDirs are the directories of the archive and of its mirror. The seed picks the one that may be damaged.
func (r *run) archiveDirs() []string {
	return []string{filepath.Join(r.cluster.Dir(), "archive"), filepath.Join(r.cluster.Dir(), "mirror")}
}

func dirURL(dir string) string { return (&url.URL{Scheme: "file", Path: dir}).String() }

func (n *nemesis) archive(rng *rand.Rand) (string, func()) {
	t := n.workload.anyTarget(rng)
	return t.name, n.startArchiving(t, rng)
}

func (n *nemesis) startArchiving(t *target, rng *rand.Rand) (stop func()) {
	dirs := n.archiveDirs()
	return n.move(rng, &api.MoveSegmentsRequest{Log: t.name, Protocol: api.ArchiveProtocol, Location: dirURL(dirs[0]), Mirror: dirURL(dirs[1])})
}

// damageArchive archives a log, and meanwhile removes and corrupts objects in one of the two directories.
func (n *nemesis) damageArchive(rng *rand.Rand) (string, func()) {
	log, stopArchiving := n.archive(rng)
	dir := n.archiveDirs()[n.Seed%2]
	stopDamaging := repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) {
		// Errors mean that the cluster has deleted the object meanwhile.
		if objects, _ := fs.Glob(os.DirFS(dir), "[0-9a-f]*/*"); len(objects) > 0 && oneIn(rng, 2) {
			_ = os.Remove(filepath.Join(dir, oneOf(rng, objects)))
		} else if len(objects) > 0 {
			overwrite(filepath.Join(dir, oneOf(rng, objects)), rng)
		}
		sleep.For(ctx, between(rng, 50*time.Millisecond, 500*time.Millisecond))
	})
	return log + ", in " + filepath.Base(dir), func() {
		stopDamaging()
		stopArchiving()
	}
}

func overwrite(path string, rng *rand.Rand) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		_, _ = file.WriteAt([]byte("junk"), rng.Int64N(info.Size()))
	}
}
