package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

// The segments may be on a volume of their own, which looks the same when it has been replaced as when it is not mounted yet.
// A node that goes on without them gives up its identity for good, and with it its copies and its votes. One node can
// be done without, but volumes come late together. So the node waits for its volume, unless it is the only one that is missing.

const (
	// newVolumeFile is an operator's word that the volume is new.
	newVolumeFile = segmentsDir + "/new"
	volumePause   = 250 * time.Millisecond
)

func (f *dataDir) has(name string) bool {
	_, err := os.Stat(f.path(name))
	return err == nil
}

// volumeMissing reports whether a data directory that has had segments has an empty mount point in their place.
func (f *dataDir) volumeMissing() bool {
	m := f.get()
	_, err := os.Lstat(f.path(segmentsDir))
	return (m.Cluster != "" || m.Backup != "") && err == nil && !slices.ContainsFunc([]string{ownerFile, labelFile, newVolumeFile}, f.has)
}

func (f *dataDir) errNoVolume() error {
	return fmt.Errorf("%s is empty: mount its volume, or if that is lost for good, run 'touch %s'", f.path(segmentsDir), f.path(newVolumeFile))
}

// awaitVolume returns nil if the data directory has its segments. Otherwise it ends the incarnation once the next can start.
func (r *incarnation) awaitVolume() error {
	f := r.dataDir
	if !f.waiting.Load() {
		return nil
	}
	if f.get().Cluster != "" {
		if err := r.dialMetadata(); err != nil {
			return err
		}
	}
	for complained := (time.Time{}); f.volumeMissing(); {
		err := r.checkDispensable()
		if err == nil {
			r.config.Logger.Warn("the segments are gone, and all the other nodes have theirs, so this node starts again under a new identity")
			break
		}
		if time.Since(complained) > complainEvery {
			complained = time.Now()
			r.config.Logger.Warn(f.errNoVolume().Error(), "waits-because", err)
		}
		if !sleep.For(r.ctx, volumePause) {
			return context.Cause(r.ctx)
		}
	}
	if err := f.takeSegments(); err != nil {
		return err
	}
	return errRenewed
}

// checkDispensable fails unless the cluster has all its other disks, and its majorities without this node.
func (r *incarnation) checkDispensable() error {
	self := r.dataDir.get()
	if self.Cluster == "" {
		return errors.New("a restore may need its copies")
	}
	file, _ := r.dataDir.manifest()
	manifest, _ := recovery.ReadManifest(file.Found)
	if i := slices.IndexFunc(manifest.Logs, func(log recovery.LogRecord) bool { return log.Layout.Replicas == 1 }); i >= 0 {
		return fmt.Errorf("log %q has only one replica", manifest.Logs[i].Name)
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*nodeInfoTimeout)
	defer cancel()
	if state := self.Etcd; state.Members.Own != 0 {
		identity := embedded.IdentityOf(state.Cluster.Token, r.identity != nil, state.Members.Memberships)
		endpoints := members.Endpoints(state.Members.Memberships, func(peer string) string { return shift(peer, etcdClientPort-etcdPeerPort) })
		kv, err := etcd.NewKVOf(identity, nil, endpoints, storePrefix, r.etcdProtocol)
		if err != nil {
			return err
		}
		defer kv.Close()
		if _, err := kv.Client().Memberships(ctx); err != nil {
			return fmt.Errorf("the etcd protocol: %w", err)
		}
	}
	var nodes []metastore.Node
	err := r.loop.Do(r.ctx, func(t *loop.Task) error {
		return t.Within(2*nodeInfoTimeout, func(t *loop.Task) (err error) {
			nodes, err = metastore.ReadNodes(t, r.kv.KV)
			return err
		})
	})
	if err != nil || len(nodes) == 0 {
		return metastore.ErrUnreachable
	}
	for _, n := range nodes {
		if n.Name == self.Node || n.State == metastore.Retired {
			continue
		}
		if other, err := r.fetchNodeInfo(r.ctx, n.Address); err != nil || other.Node != n.Name || other.Cluster != self.Cluster || other.Waiting {
			return fmt.Errorf("%s is missing too", n.Name)
		} else if other.Lacking { // Nodes that boot in turn would otherwise give up one copy after another.
			return fmt.Errorf("%s may have lost copies that have not been made again", n.Name)
		}
	}
	return nil
}
