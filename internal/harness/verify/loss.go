package verify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/replica"
)

// A database keeps its log on one replica, and one segment of that is on a disk which is then wiped. An operator accepts the loss.
// The loss must be exactly that segment. A follower that is far behind must get every entry before the gap, then LOST, and then
// the rest. A database replica that ran throughout, and one that starts afterwards, must have every command outside the gap.
//
// The other logs have three replicas or more, so to them this is one more wiped disk.

const (
	fragileLog = "fragile"
	// commandBytes makes a backlog of a few thousand commands large enough for a reader to fetch it from several nodes at once.
	commandBytes = 4 << 10
)

// A lossCase is one such loss.
type lossCase struct {
	*nemesis
	client *client.Client
	log    *client.Log
	// running is the database replica that proposes the commands, and acknowledged has their positions.
	running      *database
	acknowledged []uint64
	// gaps are what was given up, in order, and end is the position after the last command.
	gaps []gap
	end  uint64
}

// acceptLoss needs a cluster that is whole, so it is over when it returns.
func (n *nemesis) acceptLoss(rng *rand.Rand) (string, func()) {
	w := n.workload
	if n.inForce > 0 || n.diskLost || n.guest != nil || n.lost != 0 || !w.awaitWhole() {
		return "", nil
	}
	gateways := shuffled(rng, w.gateways)
	safe, victim := gateways[0].name, n.cluster.Node(gateways[1].name)
	l := &lossCase{nemesis: n, client: gateways[2].client, log: gateways[2].client.Log(fragileLog)}
	what, middle := "the end of a log, on "+victim.Name, oneIn(rng, 2)
	if middle {
		what = "the middle of a log, on " + victim.Name
	}

	following, stopFollowing := context.WithCancel(w.waiting)
	defer stopFollowing()
	var (
		follower errgroup.Group
		release  = make(chan struct{})
	)
	_ = w.mustFinish(checker.ServiceResumes, "a database could not fill its log", func(ctx context.Context) error {
		return l.fill(ctx, rng, safe, victim.Name, middle)
	}) && w.mustFinish(checker.StaysReadable, "a loss could not be accepted as it was", func(ctx context.Context) error {
		c := oneOf(rng, w.gateways).client
		follower.Go(func() error { return l.follow(following, c, release) })
		return l.lose(ctx, victim)
	}) && w.mustFinish(checker.StaysReadable, "a database did not keep what its log kept", l.checkDatabases) &&
		w.mustFinish(checker.StaysReadable, "a follower did not get what its log kept", func(ctx context.Context) error {
			defer context.AfterFunc(ctx, stopFollowing)()
			close(release)
			return follower.Wait()
		})
	stopFollowing()
	_ = follower.Wait() // Its error has been reported, or follows from one that has.
	if l.running != nil {
		_ = l.running.Close()
	}
	w.mustFinish(checker.ServiceResumes, "a log could not be deleted after its loss", func(ctx context.Context) error {
		return retry(ctx, func() error { return l.client.DeleteLog(ctx, fragileLog) })
	})
	return what, nil
}

// fill writes a backlog on one node, a few commands on another, and perhaps some more on the first again.
func (l *lossCase) fill(ctx context.Context, rng *rand.Rand, safe, victim string, middle bool) error {
	on := func(node string) *api.Layout {
		return &api.Layout{Protocol: "quorum", Replicas: 1, Nodes: []string{node}, Pin: new(true)}
	}
	err := l.client.CreateLog(ctx, fragileLog, on(safe), client.Confirmed)
	if err == nil {
		l.running, err = startDatabase(ctx, l.log, "running")
	}
	if err == nil {
		err = l.propose(ctx, 1000+rng.IntN(4000))
	}
	if err == nil {
		_, err = l.log.Swap(ctx, on(victim))
	}
	if err == nil {
		err = l.propose(ctx, 1+rng.IntN(100))
	}
	if err == nil && middle {
		if _, err = l.log.Swap(ctx, on(safe)); err == nil {
			err = l.propose(ctx, 1+rng.IntN(1000))
		}
	}
	return err
}

func (l *lossCase) propose(ctx context.Context, commands int) error {
	var (
		proposers errgroup.Group
		mu        sync.Mutex
	)
	proposers.SetLimit(100)
	for range commands {
		proposers.Go(func() error {
			position, err := l.running.Propose(ctx, make([]byte, commandBytes))
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				l.acknowledged = append(l.acknowledged, position)
			}
			return err
		})
	}
	return proposers.Wait()
}

// lose wipes a node, and gives up its segments. The chain says what may be lost with each.
func (l *lossCase) lose(ctx context.Context, victim *localcluster.Process) error {
	restart := l.kill([]*localcluster.Process{victim})
	l.diskLost, l.wiped = true, true
	err := victim.Wipe()
	if restart(); err != nil {
		return err
	}
	chain, err := l.log.Chain(ctx)
	if err != nil {
		return err
	}
	for _, s := range chain.Segments {
		if !slices.Contains(s.Nodes, victim.Name) || s.End != nil && *s.End == s.Start && s.Bytes == 0 {
			continue
		}
		var answer *api.AcceptLossResponse
		err := retry(ctx, func() (err error) {
			answer, err = l.log.AcceptLoss(ctx, s.Number, s.Start)
			return err
		})
		switch {
		case err != nil:
			return err
		case answer.From != s.Start, s.End != nil && answer.To != *s.End, s.End == nil && answer.To <= slices.Max(l.acknowledged):
			return fmt.Errorf("positions %d to %d were given up for the segment %v", answer.From, answer.To, s)
		}
		l.gaps = append(l.gaps, gap{answer.From, answer.To})
	}
	if len(l.gaps) == 0 {
		return fmt.Errorf("no segment is on %s: %v", victim.Name, chain.Segments)
	}
	return nil
}

func (l *lossCase) lost(position uint64) bool {
	return slices.ContainsFunc(l.gaps, func(g gap) bool { return g.from <= position && position < g.to })
}

// startLate starts a replica after the loss. It must wait for the operator's word, since the running one holds the lost commands.
func (l *lossCase) startLate(ctx context.Context) (*database, error) {
	var (
		operator         sync.WaitGroup
		started, vouched atomic.Bool
	)
	asking, stop := context.WithCancel(ctx)
	defer stop()
	operator.Go(func() {
		for ; !started.Load(); time.Sleep(100 * time.Millisecond) {
			if replica.Vouch(asking, l.log, "late") == nil {
				vouched.Store(true)
			}
		}
	})
	late, err := startDatabase(ctx, l.log, "late")
	if started.Store(true); vouched.Load() {
		stop()
	}
	if operator.Wait(); err == nil && !vouched.Load() {
		return nil, errors.Join(errors.New("it has given up, unasked, commands that another replica held"), late.Close())
	}
	return late, err
}

// checkDatabases requires both replicas to take a command, and to have exactly the acknowledged commands that the log has kept.
func (l *lossCase) checkDatabases(ctx context.Context) error {
	late, err := l.startLate(ctx)
	if err != nil {
		return fmt.Errorf("starting a replica: %w", err)
	}
	defer late.Close()
	replicas := map[string]*database{"that ran throughout": l.running, "that started later": late}
	want := slices.DeleteFunc(slices.Clone(l.acknowledged), l.lost)
	unknown := 0
	for name, db := range replicas {
		for { // The log has forgotten its writers, so a command may fail once. It may have landed all the same.
			position, err := db.Propose(ctx, []byte("after the loss"))
			if err == nil {
				want = append(want, position)
				break
			}
			if unknown++; ctx.Err() != nil || db.Err() != nil {
				return fmt.Errorf("the replica %s takes no command: %w", name, errors.Join(err, db.Err()))
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	slices.Sort(want)
	for name, db := range replicas {
		var applied []uint64
		if err := retry(ctx, func() error { return db.Read(ctx, func() { applied = slices.Clone(db.machine.applied) }) }); err != nil {
			return fmt.Errorf("reading the replica %s: %w", name, err)
		}
		lacks := func(position uint64) bool { _, found := slices.BinarySearch(applied, position); return !found }
		if i := slices.IndexFunc(want, lacks); i >= 0 || len(applied) > len(want)+unknown || slices.ContainsFunc(applied, l.lost) {
			return fmt.Errorf("the replica %s has %d commands, and the log has kept %d, with the gaps %v", name, len(applied), len(want), l.gaps)
		}
	}
	l.end = slices.Max(want) + 1
	return nil
}

// follow takes the log's first entry, and the rest only once it is released. It may get lost entries, which nodes can have in memory.
func (l *lossCase) follow(ctx context.Context, c *client.Client, release <-chan struct{}) error {
	for next := uint64(0); ; {
		for entry, err := range c.Log(fragileLog).Read(ctx, client.From(next), client.Follow()) {
			select {
			case <-release:
			case <-ctx.Done():
				return fmt.Errorf("it had come to position %d: %w", next, ctx.Err())
			}
			if e := api.AsError(err); e.GetCode() == api.Error_LOST {
				if !l.lostRange(next, e.Value) {
					return fmt.Errorf("it was told to skip from position %d to %d, and the gaps are %v", next, e.Value, l.gaps)
				}
				next = e.Value
				break
			}
			if err != nil || entry.Position != next {
				return fmt.Errorf("at position %d it got position %d, and the error %v", next, entry.Position, err)
			}
			if next++; next >= l.end {
				return nil
			}
		}
	}
}

// lostRange reports whether some positions, at least one, have all been given up.
func (l *lossCase) lostRange(from, to uint64) bool {
	reached := from
	for _, g := range l.gaps {
		if g.from <= reached && reached < g.to {
			reached = g.to
		}
	}
	return from < to && to <= reached
}

// A gap is the positions that one segment has lost.
type gap struct{ from, to uint64 }

// A database is a replica whose state is the positions of the commands that it has applied.
type database struct {
	*replica.Replica[uint64]
	machine *positions
}

func startDatabase(ctx context.Context, log *client.Log, name string) (*database, error) {
	machine := new(positions)
	r, err := replica.Start(ctx, machine, replica.Config{Log: log, Name: name, RecoveryDelay: 200 * time.Millisecond, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	return &database{r, machine}, nil
}

// positions is that state machine. It has no store for snapshots, so it cannot keep a command that the log has lost.
type positions struct {
	applied []uint64
	sum     uint64
}

func (m *positions) Apply(b *replica.Batch[uint64]) error {
	for c := range b.Commands() {
		m.applied, m.sum, c.Result = append(m.applied, c.Position), m.sum+c.Position, c.Position
	}
	return nil
}

// Condition is empty, since every command is recorded whatever the state.
func (m *positions) Condition([]byte) string { return "" }

func (m *positions) Digest() replica.Digest { return replica.Digest{Sum: m.sum} }

func (m *positions) Snapshot() (replica.Image, error) { return replica.Image{}, errors.ErrUnsupported }

func (m *positions) Restore(*replica.Source) error { return errors.ErrUnsupported }

func (m *positions) Reset() error {
	*m = positions{}
	return nil
}
