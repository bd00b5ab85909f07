package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

// The format of a data directory keeps out a build that would take its files for damage, or overlook some of them.
// It rises by one with each cluster version. A new directory gets that of [version.Oldest], since it may join a cluster that can still go back.
const (
	oldestDataDirFormat = 7
	newestDataDirFormat = oldestDataDirFormat + int(version.Newest-version.V1)
)

// required is the cluster version that a build must support to open the data directory, or to be this node's peer.
// It is ahead of the cluster's own version while that rises.
func (m *memory) required() version.Version {
	return version.V1 + version.Version(m.Format-oldestDataDirFormat)
}

func (m *memory) require(v version.Version) {
	m.Format = max(m.Format, oldestDataDirFormat+int(v)-int(version.V1))
}

func (f *dataDir) required() version.Version {
	self := f.get()
	return self.required()
}

// refuseOldDataDir fails if a directory belongs to a cluster below [version.Oldest]. It only reads,
// so that the release which wrote the directory can go on with it.
func refuseOldDataDir(dir string) error {
	var m memory
	text, err := os.ReadFile(filepath.Join(dir, memoryFile))
	switch {
	case err != nil || m.parse(text) != nil: // Opening the directory says what is wrong, if anything is.
	case m.required() >= version.Oldest:
	case m.Cluster != "":
		return fmt.Errorf("the data directory %s is at cluster version %d, and %w; or move it away, if it is an old copy and its cluster has gone on",
			dir, m.required(), version.ErrTooOld)
	case m.Backup != "":
		return fmt.Errorf("an earlier release has restored the data directory %s: run 'switchyard metadata restore' again with this one", dir)
	}
	return nil
}

// RequiredVersion and RequireVersion complete [engine.Guard].
func (r *incarnation) RequiredVersion() version.Version { return r.dataDir.required() }

// RequireVersion shuts out for good the builds that do not support a cluster version.
func (r *incarnation) RequireVersion(t *loop.Task, v version.Version) error {
	err := t.Block(time.Minute, func(context.Context) error {
		defer r.dataDir.markSegments()
		return r.dataDir.update(func(m *memory) { m.require(v) })
	})
	if err == nil {
		r.book.transport.Require(uint32(v))
	}
	return err
}

// keepClusterVersion records that the cluster has reached a version.
func (f *dataDir) keepClusterVersion(v version.Version) error {
	defer f.markSegments()
	return f.update(func(m *memory) {
		m.require(v)
		m.ClusterVersion = max(m.ClusterVersion, v)
	})
}

// markSegments makes the segments keep 0.2.0 out by themselves, since a restore may be given them without the rest of the data directory.
// A disk that takes no file must not stop the node, so a failure waits for the next start.
func (f *dataDir) markSegments() {
	mark := filepath.Join(segmentsDir, disk.WideMark)
	_, unlabelled := os.Stat(f.path(ownerFile)) // The volume may not be mounted.
	if _, missing := os.Stat(f.path(mark)); missing != nil && unlabelled == nil {
		_ = f.labelSegments(mark, nil)
	}
}

// followClusterVersion starts from what the data directory remembers, since the metadata store may be down, and keeps that up to date.
func (r *incarnation) followClusterVersion() {
	self, store := r.dataDir.get(), r.engine.Store
	store.LearnClusterVersion(self.ClusterVersion)
	store.OnTooOld = r.cancel
	r.book.transport.Require(uint32(self.required()))
	store.OnClusterVersion(func() {
		v := store.ClusterVersion()
		r.book.transport.Require(uint32(v))
		r.loop.Go(func(t *loop.Task) {
			for t.Block(time.Minute, func(context.Context) error { return r.dataDir.keepClusterVersion(v) }) != nil {
				t.Sleep(10 * time.Second) // The node's health reports show a disk that fails.
			}
		})
	})
}

// rememberClusterVersion keeps a node that has just joined or founded a cluster from serving before its disk shuts older builds out.
func (r *incarnation) rememberClusterVersion() error {
	v, err := loop.Run(r.ctx, r.loop, func(*loop.Task) (version.Version, error) { return r.engine.Store.ClusterVersion(), nil })
	if err != nil {
		return err
	}
	return r.dataDir.keepClusterVersion(v)
}

// A cluster that this build restores starts at the newest cluster version. If a node of an older build founded or joined it too, the two builds would
// refuse each other, and each would call the other's nodes down. So they do not get that far, and both say which node needs upgrading.

// supportsHeader has the newest cluster version of the node that asks for another's info.
const supportsHeader = "Switchyard-Supports"

// checkBuild fails if another node supports too old a cluster version to share a cluster with this directory.
func (f *dataDir) checkBuild(other string, supports version.Version) error {
	switch self := f.get(); {
	case self.Backup != "" && supports < self.required():
		return fmt.Errorf("%s was restored by a newer release than %s runs: start every node with that release, and the restore goes on", self.Node, other)
	case supports < version.Oldest:
		return fmt.Errorf("%s runs an older release, and %w", other, version.ErrTooOld)
	}
	return nil
}

// shutOutOlderBuilds comes before a node does anything. If an older build has restored an initial member's
// directory, it is treated as if this build had, since this node may be the one to fill the store.
func (f *dataDir) shutOutOlderBuilds(initialMember bool) error {
	return f.update(func(m *memory) {
		if m.require(version.Oldest); initialMember && m.Cluster == "" && m.Descent != nil {
			m.require(version.Newest)
		}
	})
}

// outdatedProblems names the nodes that seem down only because their builds are refused.
func (r *incarnation) outdatedProblems() []finding.Finding {
	return r.keptOut(&r.outdated, func(name string) finding.Finding { return finding.NodeOutdated.With(name) })
}
