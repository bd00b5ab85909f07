package verify

import (
	"context"
	"errors"
	"fmt"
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

// loseMetadata kills every node under load, destroys the metadata store, and restores it from a backup that
// is seconds or many rounds old, or from none. Some nodes come back late, and the round's other faults hit
// the rebuild. Every disk is intact, so nothing may be lost, and no loss may need accepting. Sometimes
// one machine stays away until the logs have gone on without it.
func (n *nemesis) loseMetadata(rng *rand.Rand) (string, func()) {
	if !n.calm() {
		return "", nil
	}
	// A restore may bring back a log that was deleted after the backup, so none is made or deleted meanwhile.
	n.workload.betweenLives.Lock()
	if n.backup == "" || oneIn(rng, 2) || n.Secure {
		file := filepath.Join(n.Dir, "backup.json.gz")
		if err := n.operate("metadata", "backup", file); err != nil {
			n.violate(checker.ServiceResumes, "a whole cluster cannot back up its metadata: %v", err)
			n.workload.betweenLives.Unlock()
			return "", nil
		}
		n.backup = file
	}
	// The logs leave the backup behind: they roll, swap, and move what it names.
	stop := repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) {
		n.workload.swapAtRandom(ctx, rng)
		sleep.For(ctx, between(rng, 10*time.Millisecond, 300*time.Millisecond))
	})
	time.Sleep(between(rng, 1500*time.Millisecond, 3*time.Second))
	n.lost = n.now()
	n.workload.restores.Add(1)
	n.kill(n.cluster.Nodes())
	stop()

	what, args := "with no backup", []string{"metadata", "restore", "--id", localcluster.NewRestoreID()}
	if oneIn(rng, 2) || n.Secure { // The clients' access token is only in the backup.
		what, args = "from a backup", append(args, n.backup)
	}
	for _, p := range n.cluster.Nodes() {
		err := os.RemoveAll(filepath.Join(p.Dir, "metadata"))
		if err == nil {
			err = n.command(slices.Concat(args, []string{"--name", p.Name, "--dir", p.Dir})...)
		}
		if err != nil {
			n.violate(checker.ServiceResumes, "restoring %s: %v", p.Name, err)
		}
	}
	var late []*localcluster.Process
	nodes := n.cluster.Nodes()
	oneMissing := len(nodes) > initialMembers && !n.Secure && oneIn(rng, 3)
	for i, p := range nodes {
		if oneMissing {
			keepFewestInitialMembers(p)
		}
		if oneMissing && i == len(nodes)-1 || !oneMissing && oneIn(rng, 3) {
			late = append(late, p)
		} else {
			n.start(p)
		}
	}
	if oneMissing {
		what += ", and without " + names(late)
		if len(nodes) < manyNodes { // There are no witnesses to vouch for the disks in its place.
			defer n.keepVouchingAsTold(rng, "")()
		}
		n.workload.mustFinish(checker.ServiceResumes, "the restored logs did not go on without "+names(late), n.checkTails)
	} else if len(late) > 0 {
		what += ", and " + names(late) + " late"
	}
	return what, func() {
		for _, p := range late {
			if n.killed[p] {
				n.start(p)
			}
		}
	}
}

// initialMembers is the fewest nodes that can found a cluster.
const initialMembers = 3

// keepFewestInitialMembers leaves a restored node only the first of its initial members, since all that it names must be up.
func keepFewestInitialMembers(p *localcluster.Process) {
	at := slices.Index(p.Command, "--initial-members") + 1
	p.Command[at] = strings.Join(strings.Split(p.Command[at], ",")[:initialMembers], ",")
}

// checkTails returns once every log has answered a tail check.
func (n *nemesis) checkTails(ctx context.Context) error {
	for _, t := range n.workload.targets() {
		if _, err := n.workload.gateways[0].client.Log(t.name).Tail(ctx); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

// admitNodes lets the nodes into a cluster that has been restored, along with the guests of this round and of the next.
func (n *nemesis) admitNodes() bool {
	if !n.Secure || n.workload.restores.Load() == 0 {
		return true
	}
	args := []string{"node", "admit", fmt.Sprint("guest", n.guests+1)}
	for _, p := range n.cluster.Nodes() {
		args = append(args, p.Name)
	}
	if n.guest != nil && n.lost != 0 {
		args = append(args, n.guest.Name)
	}
	return n.workload.mustFinish(checker.ServiceResumes, "the restored cluster admitted no nodes", func(context.Context) error { return n.operate(args...) })
}

// confirmAccessTokens enables the tokens that the restore has disabled.
func (n *nemesis) confirmAccessTokens() error {
	first := n.cluster.Nodes()[0]
	listed, err := exec.Command(n.Binary, "access", "list", "--endpoints", first.Endpoint, "--as-node", first.Certs).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, listed)
	}
	var ids []string
	for line := range strings.Lines(string(listed)) {
		if strings.HasSuffix(line, " disabled\n") {
			ids = append(ids, strings.Fields(line)[0])
		}
	}
	if len(ids) == 0 { // The restore had no backup.
		return nil
	}
	return n.operate(append([]string{"access", "confirm"}, ids...)...)
}

// finishRestore does the operator's part of a restore, if this round had one, and reports whether the cluster is whole again.
func (n *nemesis) finishRestore() bool {
	if n.lost == 0 {
		return true
	}
	defer func() {
		for _, t := range n.workload.targets() {
			t.Restored(n.lost, n.now())
		}
		n.lost = 0
		n.workload.restores.Add(1)
		n.workload.betweenLives.Unlock()
	}()
	return n.workload.mustFinish(checker.ServiceResumes, "the restored logs did not go on", func(ctx context.Context) error {
		if err := n.cluster.WaitReady(ctx); err != nil {
			return err
		}
		if n.Secure {
			if err := n.confirmAccessTokens(); err != nil {
				return err
			}
		}
		if err := n.checkTails(ctx); err != nil {
			return err
		}
		for _, t := range n.workload.targets() {
			log := n.workload.gateways[0].client.Log(t.name)
			if err := log.Confirm(ctx); err != nil {
				return fmt.Errorf("confirming %s: %w", t.name, err)
			}
		}
		if err := n.operate("metadata", "take-archives", "--yes"); err != nil {
			return err
		}
		return n.workload.deleteRevived(ctx)
	})
}

// operate runs a command against the cluster, with a node's own rights.
func (n *nemesis) operate(args ...string) error {
	first := n.cluster.Nodes()[0]
	if args = append(args, "--endpoints", first.Endpoint); n.Secure {
		args = append(args, "--as-node", first.Certs)
	}
	return n.command(args...)
}

func (n *nemesis) command(args ...string) error {
	if output, err := exec.Command(n.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// acrossRestores repeats a change whose outcome is unknown, but only if it overlapped a restore.
// The new store cannot say what became of an attempt that went to the old one.
func (w *workload) acrossRestores(change func() error) error {
	for {
		before := w.restores.Load()
		err := change()
		if overlapped := before%2 == 1 || w.restores.Load() != before; !overlapped || !errors.Is(err, client.ErrUnknown) || w.gaveUp() {
			return err
		}
	}
}
