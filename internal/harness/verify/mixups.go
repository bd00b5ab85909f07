package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// These faults are an operator's mix-ups: data that is sound, but is another node's or another cluster's.

// mixUpLasts is how long an operator takes to notice one, unless the cluster says so sooner.
const mixUpLasts = 10 * time.Second

// calm reports whether the cluster is whole, and has nothing left over from this round's other faults.
func (n *nemesis) calm() bool {
	return n.inForce == 0 && n.guest == nil && !n.diskLost && n.workload.awaitWhole()
}

// swapVolumes starts every node on the next one's volume of segments, and then puts that right.
func (n *nemesis) swapVolumes(*rand.Rand) (string, func()) {
	if !n.calm() {
		return "", nil
	}
	nodes := n.cluster.Nodes()
	defer n.kill(nodes)()
	n.startOnVolumes(nodes, append(slices.Clone(nodes[1:]), nodes[0]), mixUpLasts)
	return "every node's", nil
}

// startOnVolumes runs some stopped nodes on the volumes of some others, until they have all ended by
// themselves or a limit has passed. It reports whether they ended, and leaves each with its own volume.
func (n *nemesis) startOnVolumes(nodes, owners []*localcluster.Process, limit time.Duration) (refused bool) {
	var (
		volume = func(p *localcluster.Process) string { return filepath.Join(p.Dir, "segments") }
		err    error
	)
	for _, p := range nodes {
		err = errors.Join(err, os.Rename(volume(p), volume(p)+".own"))
	}
	for i, p := range nodes { // Links, since each directory may be on a file system of its own.
		target := volume(owners[i])
		if slices.Contains(nodes, owners[i]) {
			target += ".own"
		}
		err = errors.Join(err, os.Symlink(target, volume(p)))
	}
	for i := 0; i < len(nodes) && err == nil; i++ {
		err = nodes[i].Start()
	}
	for began := n.now(); err == nil && !refused && n.now()-began < limit; time.Sleep(10 * time.Millisecond) {
		refused = !slices.ContainsFunc(nodes, (*localcluster.Process).Running)
	}
	for _, p := range nodes {
		p.Kill()
		err = errors.Join(err, os.Remove(volume(p)), os.Rename(volume(p)+".own", volume(p)))
	}
	if err != nil {
		n.violate(checker.ServiceResumes, "exchanging the volumes of %s: %v", names(nodes), err)
	}
	return refused
}

// copyMember "repairs" a node with a copy of another's data for the metadata store and the etcd protocol.
func (n *nemesis) copyMember(rng *rand.Rand) (string, func()) {
	return n.corrupt(rng, func(p *localcluster.Process) (func() error, error) {
		donor := oneOf(rng, slices.DeleteFunc(n.cluster.Nodes(), func(other *localcluster.Process) bool { return other == p }))
		// The donor is not frozen for the copy. That could cost it its membership, and the victim would then be a second fault.
		return func() (err error) {
			for _, part := range []string{"metadata", "etcd"} {
				from, to := filepath.Join(donor.Dir, part), filepath.Join(p.Dir, part)
				if _, missing := os.Stat(from); missing == nil {
					err = errors.Join(err, os.RemoveAll(to), exec.Command("cp", "-Rp", from, to).Run())
				}
			}
			return err
		}, nil
	})
}

// rehearse has a second cluster on spare machines meet this one's data. Its backup is given to one of this
// cluster's nodes, and that node's volume to its namesake there. Then the spares rehearse a restore
// from this cluster's archive, and their operator deletes every log that they find.
func (n *nemesis) rehearse(rng *rand.Rand) (string, func()) {
	if !n.calm() {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), n.Timeout)
	defer cancel()
	dir := filepath.Join(n.Dir, "rehearsal")
	defer os.RemoveAll(dir)
	spares, err := localcluster.Start(ctx, localcluster.Config{Binary: n.Binary, Dir: dir, Nodes: 3})
	if err != nil {
		n.sayf("cannot start a second cluster: %v", err)
		return "", nil
	}
	defer spares.Stop()
	defer spares.Kill()
	namesake := oneOf(rng, spares.Nodes())
	err = n.mixWith(spares, namesake)
	t := n.workload.anyTarget(rng)
	if err == nil {
		n.workload.keepAndReadBack(t, func() {
			defer n.startArchiving(t, rng)()
			err = n.restoreAndDelete(spares)
		})
	}
	if err != nil {
		n.violate(checker.ServiceResumes, "the rehearsal ends early: %v", err)
	}
	return fmt.Sprintf("with the volume of %s and the archive of %s", namesake.Name, t.name), nil
}

// keepAndReadBack keeps a log from being trimmed while harm is done to it, and then reads all of it through every node.
func (w *workload) keepAndReadBack(t *target, harm func()) {
	const cursor = "rehearsal"
	var from uint64
	log := w.gateways[0].client.Log(t.name)
	if !w.mustFinish(checker.ServiceResumes, "no cursor could be set on "+t.name, func(ctx context.Context) error {
		for { // It races with the trims.
			from = t.trimmed.Load()
			if err := log.SetCursor(ctx, cursor, from); !errors.Is(err, client.ErrTrimmed) {
				return err
			}
		}
	}) {
		return
	}
	harm()
	if w.readBackFrom([]*target{t}, func(*target) uint64 { return from }) {
		w.mustFinish(checker.ServiceResumes, "the cursor on "+t.name+" could not be deleted", func(ctx context.Context) error { return log.DeleteCursor(ctx, cursor) })
	}
}

func (n *nemesis) mixWith(spares *localcluster.Cluster, namesake *localcluster.Process) error {
	backup, endpoints := filepath.Join(spares.Dir(), "backup"), "--endpoints="+strings.Join(spares.Endpoints(), ",")
	if err := errors.Join(n.command("log", "create", "staging", endpoints), n.command("metadata", "backup", backup, endpoints)); err != nil {
		return err
	}
	p := n.cluster.Node(namesake.Name)
	defer n.kill([]*localcluster.Process{p})()
	// A node that has only just been wiped remembers nothing, and takes any backup.
	if manifest, _ := os.ReadFile(filepath.Join(p.Dir, "manifest.json")); bytes.Contains(manifest, []byte(`"logs"`)) &&
		n.command("metadata", "restore", backup, "--name", p.Name, "--dir", p.Dir) == nil {
		n.violate(checker.StaysReadable, "%s has been restored from another cluster's backup", p.Name)
	}
	namesake.Kill()
	if !n.startOnVolumes([]*localcluster.Process{namesake}, []*localcluster.Process{p}, n.Timeout) {
		n.violate(checker.StaysReadable, "another cluster's %s has run on the segments of this one's", p.Name)
	}
	return nil
}

// restoreAndDelete returns once the spares say that they may not delete in the archive, or have had the time to.
func (n *nemesis) restoreAndDelete(spares *localcluster.Cluster) error {
	spares.Kill()
	for began := n.now(); n.now()-began < mixUpLasts; time.Sleep(50 * time.Millisecond) {
		if archived, _ := fs.Glob(os.DirFS(n.archiveDirs()[0]), "*/*.index"); len(archived) > 0 {
			break
		}
	}
	for _, p := range spares.Nodes() {
		restore := []string{"metadata", "restore", "--name", p.Name, "--dir", p.Dir}
		for _, dir := range n.archiveDirs() {
			restore = append(restore, "--archive", dirURL(dir))
		}
		if err := errors.Join(p.Wipe(), n.command(restore...), p.Start()); err != nil {
			return err
		}
	}
	c, err := client.Dial(spares.Endpoints())
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), mixUpLasts)
	defer cancel()
	for sleep.For(ctx, 100*time.Millisecond) {
		status, _ := c.Status(ctx) // They may still be starting.
		if strings.Contains(strings.Join(status.GetWarnings(), ""), "take-archives") {
			break
		}
		for _, log := range status.GetLogs() {
			_ = c.DeleteLog(ctx, log.Name)
		}
	}
	return nil
}
