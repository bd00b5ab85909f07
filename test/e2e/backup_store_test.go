package e2e

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// A mountPoint is a backup's store, behind which a test can put another directory. The hooks, if set, may hold a call up.
type mountPoint struct {
	volume    atomic.Pointer[string]
	afterList func()
	beforePut func(name string)
}

func mounted(dir string) *mountPoint {
	m := new(mountPoint)
	m.mount(dir)
	return m
}

func (m *mountPoint) mount(dir string)  { m.volume.Store(&dir) }
func (m *mountPoint) store() blob.Store { return blob.Directory(*m.volume.Load()) }

func (m *mountPoint) Put(ctx context.Context, name string, r io.Reader) error {
	if m.beforePut != nil {
		m.beforePut(name)
	}
	return m.store().Put(ctx, name, r)
}

func (m *mountPoint) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	objects, err := m.store().List(ctx, prefix)
	if m.afterList != nil {
		m.afterList()
	}
	return objects, err
}

func (m *mountPoint) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	return m.store().Get(ctx, name)
}

func (m *mountPoint) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return m.store().GetRange(ctx, name, offset, length)
}

func (m *mountPoint) Delete(ctx context.Context, name string) error {
	return m.store().Delete(ctx, name)
}

// A copying is a copier that runs in the test's own process.
type copying struct {
	stop     context.CancelFunc
	wait     func() (logcopy.Progress, error)
	warnings atomic.Int64
}

func startCopying(t *testing.T, copier *logcopy.Copier) *copying {
	ctx, stop := context.WithCancel(bounded(t))
	c, done := &copying{stop: stop}, make(chan struct{})
	copier.OnProgress, copier.OnWarning = func(logcopy.Progress) {}, func(error) { c.warnings.Add(1) }
	if copier.Timeout == 0 {
		copier.Timeout = testTimeout
	}
	var progress logcopy.Progress
	var err error
	go func() {
		defer close(done)
		progress, err = copier.Run(ctx)
	}()
	c.wait = func() (logcopy.Progress, error) {
		<-done
		return progress, err
	}
	t.Cleanup(func() { <-done }) // The end of the test has stopped it.
	return c
}

// A backedUp is a log whose entries are their positions, and whose backups all have one URL.
type backedUp struct {
	*client.Log
	t *testing.T
	c *cluster
}

func (b backedUp) grow(to uint64) {
	for tail := must(b.Tail(bounded(b.t)))(b.t); tail < to; tail++ {
		requireAppend(b.t, b.Log, fmt.Sprint(tail), int(tail))
	}
}

func (b backedUp) backUp(store blob.Store, follow bool) *copying {
	source := &logcopy.Log{Client: b.c.client, Name: b.Name()}
	return startCopying(b.t, &logcopy.Copier{Source: source, Target: &logcopy.Backup{Store: store, URL: "file:///mnt/backup"}, Follow: follow})
}

// follow runs a follower until it holds the log.
func (b backedUp) follow(dir string, cursors ...uint64) { b.followIn(mounted(dir), cursors...) }

func (b backedUp) followIn(store blob.Store, cursors ...uint64) {
	follower := b.backUp(store, true)
	b.awaitCursors(cursors...)
	follower.stop()
	must(follower.wait())(b.t)
}

func (b backedUp) cursors() []uint64 {
	return slices.Sorted(maps.Values(must(b.Cursors(bounded(b.t), ""))(b.t)))
}

func (b backedUp) awaitCursors(want ...uint64) {
	b.t.Helper()
	await(b.t, fmt.Sprint("the cursors are at ", want), func() bool { return slices.Equal(want, b.cursors()) })
}

func (b backedUp) requireRestores(dir string, end int) {
	b.t.Helper()
	name := b.Name() + "-restored"
	b.c.command(b.t).ok("log", "restore", name, "--from", "file://"+dir)
	var want []string
	for position := range end {
		want = append(want, fmt.Sprint(position))
	}
	require.Equal(b.t, want, strings.Fields(b.c.command(b.t).ok("read", name)))
}

func partsIn(t *testing.T, dir string) []string {
	return must(filepath.Glob(filepath.Join(dir, "*", "*.part")))(t)
}

// holdUp returns a store whose first Put of an object with a suffix waits until the test lets it go.
func holdUp(t *testing.T, dir, suffix string) (_ *mountPoint, reached func(), letGo func()) {
	var waiting atomic.Bool
	store := mounted(dir)
	held, letGo := context.WithCancel(t.Context())
	store.beforePut = func(name string) {
		if strings.HasSuffix(name, suffix) && !waiting.Swap(true) {
			<-held.Done()
		}
	}
	return store, func() { await(t, "the copier is held up", waiting.Load) }, letGo
}

// eachBackedUp runs some cases at once, each with a log of three entries and an empty directory.
func eachBackedUp(t *testing.T, cases map[string]func(t *testing.T, log backedUp, dir string)) {
	c := start(t, small)
	var all sync.WaitGroup
	defer all.Wait()
	for name, test := range cases {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				test(t, backedUp{c.createLog(t, name, nil, "0", "1", "2"), t, c}, t.TempDir())
			})
		})
	}
}

func TestACopierMovesOnlyTheCursorOfItsOwnCopy(t *testing.T) {
	t.Parallel()
	eachBackedUp(t, map[string]func(*testing.T, backedUp, string){
		"a-mount-point-that-cannot-be-written": func(t *testing.T, log backedUp, dir string) {
			log.follow(dir, 3)
			log.grow(5)
			must(log.Trim(bounded(t), 5))(t)
			bare, file := mounted(t.TempDir()), filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(file, nil, 0o600))
			bare.beforePut = func(string) { bare.mount(file) }
			_, err := log.backUp(bare, true).wait()
			require.ErrorContains(t, err, "not a directory")
			require.Equal(t, []uint64{3}, log.cursors())
			must(log.backUp(mounted(dir), false).wait())(t)
			log.requireRestores(dir, 5)
		},
		"another-backup-at-the-same-url": func(t *testing.T, log backedUp, dir string) {
			log.follow(dir, 3)
			log.grow(5)
			other := t.TempDir()
			single := log.backUp(mounted(other), false)
			must(single.wait())(t)
			require.Equal(t, []uint64{3}, log.cursors())
			require.EqualValues(t, 1, single.warnings.Load())
			log.follow(other, 3, 5)
			require.EqualValues(t, 3, must(log.Trim(bounded(t), 5))(t))
			must(log.backUp(mounted(dir), false).wait())(t)
			log.requireRestores(dir, 5)
		},
		"a-duplicate-at-the-same-url": func(t *testing.T, log backedUp, dir string) {
			log.followIn(blob.Directory(dir), 3)
			if must(blob.Directory(filepath.Dir(dir)).Birth(t.Context(), filepath.Base(dir)))(t).IsZero() {
				t.Skip("this system does not tell when a file was made")
			}
			duplicate := t.TempDir()
			require.NoError(t, os.CopyFS(duplicate, os.DirFS(dir)))
			log.grow(5)
			log.followIn(blob.Directory(duplicate), 3, 5)
			must(log.backUp(blob.Directory(dir), false).wait())(t)
			require.Equal(t, []uint64{5, 5}, log.cursors())
		},
		"followers-that-begin-a-backup-at-once": func(t *testing.T, log backedUp, dir string) {
			store, reached, letGo := holdUp(t, dir, "")
			late := log.backUp(store, true)
			reached()
			log.follow(dir, 3)
			letGo()
			log.grow(5)
			log.awaitCursors(5)
			late.stop()
			must(late.wait())(t)
			log.grow(6)
			must(log.backUp(mounted(dir), false).wait())(t)
			require.Equal(t, []uint64{6}, log.cursors())
		},
	})
}

func TestABackupConfirmsOnlyWhatItsStoreHasNow(t *testing.T) {
	t.Parallel()
	eachBackedUp(t, map[string]func(*testing.T, backedUp, string){
		"a-late-first-run": func(t *testing.T, log backedUp, dir string) {
			listed, answer := make(chan struct{}), make(chan struct{})
			store := mounted(dir)
			store.afterList = sync.OnceFunc(func() {
				close(listed)
				<-answer
			})
			late := log.backUp(store, false)
			<-listed
			must(log.backUp(mounted(dir), false).wait())(t)
			require.EqualValues(t, 2, must(log.Trim(bounded(t), 2))(t))
			close(answer)
			require.Zero(t, must(late.wait())(t).Start)
			log.requireRestores(dir, 3)
		},
		"a-manifest-that-begins-too-late": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			must(log.Trim(bounded(t), 2))(t)
			await(t, "the trim is done", func() bool { return must(log.Bounds(bounded(t)))(t).TrimPoint == 2 })
			other := t.TempDir()
			must(log.backUp(mounted(other), false).wait())(t)
			manifest := func(dir string) string { return must(filepath.Glob(filepath.Join(dir, "*", "backup.json")))(t)[0] }
			require.NoError(t, os.Rename(manifest(other), manifest(dir)))
			log.requireRestores(dir, 3)
		},
		"a-manifest-that-ends-too-soon": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			log.grow(4)
			store, reached, letGo := holdUp(t, dir, "backup.json")
			slow := log.backUp(store, false)
			reached()
			log.grow(5)
			must(log.backUp(mounted(dir), false).wait())(t)
			letGo()
			must(slow.wait())(t)
			require.NoError(t, os.Remove(partsIn(t, dir)[2]))
			require.Contains(t, log.c.command(t).fails("log", "restore", "never", "--from", "file://"+dir), "no part with position 4")
		},
		"a-volume-that-is-away-for-a-while": func(t *testing.T, log backedUp, dir string) {
			store, bare := mounted(dir), t.TempDir()
			follower := log.backUp(store, true)
			log.awaitCursors(3)
			store.mount(bare)
			log.grow(5)
			await(t, "the follower has tried to store the entries", func() bool { return follower.warnings.Load() > 0 || log.cursors()[0] > 3 })
			require.EqualValues(t, 3, must(log.Trim(bounded(t), 5))(t))
			require.Empty(t, must(os.ReadDir(bare))(t))
			store.mount(dir)
			log.awaitCursors(5)
			log.requireRestores(dir, 5)
		},
		"a-volume-that-is-away-for-one-part": func(t *testing.T, log backedUp, dir string) {
			store, bare := mounted(dir), t.TempDir()
			store.beforePut = func(name string) {
				if strings.HasSuffix(name, ".part") {
					store.mount(bare)
				}
			}
			_, err := log.backUp(store, false).wait()
			require.ErrorContains(t, err, "no longer holds the backup")
		},
		"a-part-that-goes-under-a-follower": func(t *testing.T, log backedUp, dir string) {
			follower := log.backUp(mounted(dir), true)
			log.awaitCursors(3)
			require.NoError(t, os.Remove(partsIn(t, dir)[0]))
			log.grow(5)
			log.awaitCursors(5)
			follower.stop()
			must(follower.wait())(t)
			log.requireRestores(dir, 5)
		},
		"a-part-with-no-bytes": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			require.NoError(t, os.Truncate(partsIn(t, dir)[0], 0))
			log.grow(5)
			must(log.backUp(mounted(dir), false).wait())(t)
			log.requireRestores(dir, 5)
		},
		"a-part-that-is-cut-short": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			require.NoError(t, os.Truncate(partsIn(t, dir)[0], 20))
			log.grow(5)
			must(log.backUp(mounted(dir), false).wait())(t)
			log.requireRestores(dir, 5)
		},
		"a-whole-part-that-is-smaller-than-another-copiers": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			size := must(filepath.Glob(filepath.Join(dir, "*", "*-bytes")))(t)
			require.Len(t, size, 1)
			require.NoError(t, os.Rename(size[0], strings.TrimSuffix(size[0], "-bytes")+"0-bytes"))
			log.requireRestores(dir, 3)
		},
		"a-part-that-goes-while-the-log-is-idle": func(t *testing.T, log backedUp, dir string) {
			follower := log.backUp(mounted(dir), true)
			log.awaitCursors(3)
			require.NoError(t, os.Remove(partsIn(t, dir)[0]))
			await(t, "the part is stored again", func() bool { return len(partsIn(t, dir)) == 1 })
			follower.stop()
			must(follower.wait())(t)
			log.requireRestores(dir, 3)
		},
		"a-part-that-goes-just-before-an-interrupt": func(t *testing.T, log backedUp, dir string) {
			follower := log.backUp(mounted(dir), true)
			log.awaitCursors(3)
			require.NoError(t, os.Remove(partsIn(t, dir)[0]))
			follower.stop()
			if progress, err := follower.wait(); err == nil && progress.Tail > 0 {
				log.requireRestores(dir, int(progress.Tail))
			}
		},
		"a-part-of-another-history": func(t *testing.T, log backedUp, dir string) {
			follower := log.backUp(mounted(dir), true)
			log.awaitCursors(3)
			foreign := filepath.Join(filepath.Dir(partsIn(t, dir)[0]), fmt.Sprintf("%020d-%020d-%016x.part", 3, 4, 1))
			require.NoError(t, os.WriteFile(foreign, []byte("a rehearsal's entry"), 0o600))
			log.grow(6)
			_, err := follower.wait()
			require.ErrorContains(t, err, filepath.Base(foreign))
			_, err = log.backUp(mounted(dir), false).wait()
			require.ErrorContains(t, err, filepath.Base(foreign))
			require.Equal(t, []uint64{3}, log.cursors())
			require.NoError(t, os.Remove(foreign))
			must(log.backUp(mounted(dir), false).wait())(t)
			log.requireRestores(dir, 6)
		},
		"a-restore-while-the-backup-grows": func(t *testing.T, log backedUp, dir string) {
			must(log.backUp(mounted(dir), false).wait())(t)
			log.grow(5)
			store := mounted(dir)
			store.afterList = sync.OnceFunc(func() {
				_, err := log.backUp(mounted(dir), false).wait()
				assert.NoError(t, err)
			})
			restore := &logcopy.Copier{Source: &logcopy.Backup{Store: store}, Target: &logcopy.Log{Client: log.c.client, Name: "meanwhile"}}
			require.EqualValues(t, 5, must(startCopying(t, restore).wait())(t).Tail)
		},
		"a-time-beyond-the-end": func(t *testing.T, log backedUp, dir string) {
			run := log.c.command(t)
			must(log.backUp(mounted(dir), false).wait())(t)
			standby := run.start("log", "copy", log.Name(), "lagging", "--follow")
			awaitCopied(t, log.c.client.Log("lagging"), 3)
			require.Zero(t, standby.interrupt())
			log.grow(5)
			until := time.Now().Format(time.RFC3339Nano)
			require.Contains(t, run.fails("log", "restore", "never", "--from", "file://"+dir, "--until", until), "may lack earlier ones")
			require.Contains(t, run.fails("log", "copy", "lagging", "never", "--until", until), "may lack earlier ones")
			require.EqualValues(t, 5, run.json("log", "copy", log.Name(), "whole", "--until", "2999-01-01T00:00:00Z")["tail"])
		},
	})
}

// A longListing is a store whose listings take longer than the copier's timeout, as those of a backup with very many parts do.
type longListing struct {
	blob.Store
	takes time.Duration
}

func (l longListing) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < l.takes {
		return nil, context.DeadlineExceeded
	}
	return l.Store.List(ctx, prefix)
}

func TestTheTimeoutDoesNotBoundAStoreThatMakesProgress(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	until := readOne(t, c.createLog(t, "orders", nil, "one", "two"), 1).Time
	store := longListing{blob.Directory(t.TempDir()), 2 * testTimeout}
	for _, copier := range []logcopy.Copier{
		{Source: &logcopy.Log{Client: c.client, Name: "orders"}, Target: &logcopy.Backup{Store: store}},
		{Source: &logcopy.Backup{Store: store}, Target: &logcopy.Log{Client: c.client, Name: "restored"}, Until: &until},
	} {
		copier.Timeout, copier.OnProgress, copier.OnWarning = testTimeout, func(logcopy.Progress) {}, func(err error) { t.Error(err) }
		must(copier.Run(t.Context()))(t)
	}
	require.Equal(t, []string{"one"}, readAll(t, c.client.Log("restored")))
}
