// Package replicatest checks a state machine against the contract of package replica.
//
// The suite runs the machine in real replicas, on a cluster inside the test. It
// knows a state only by its digest, so it finds faults only in what the digest covers.
package replicatest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A Subject is the state machine under test.
type Subject[R any] struct {
	// Open returns a machine that keeps its files, if it has any, in dir. That is empty
	// at first. A [replica.Durable] machine is later closed and opened there again.
	// Close is called on a machine that is an [io.Closer].
	Open func(dir string) (replica.StateMachine[R], error)
	// Command draws a command that Apply accepts. Together they should use all kinds of
	// state that the machine has, and make it grow by some megabytes in a thousand commands.
	Command func(*rand.Rand) []byte
}

// Run checks the whole contract, each rule in a subtest.
func Run[R any](t *testing.T, subject Subject[R]) {
	cluster := switchyardtest.Start(t).Client()
	for _, rule := range rules[R]() {
		t.Run(rule.name, func(t *testing.T) {
			if err := rule.try(t, cluster, subject); err != nil {
				t.Error(err)
			}
		})
	}
}

// ruleTimeout is how long a rule may take before the machine is said to hang.
const ruleTimeout = time.Minute

type rule[R any] struct {
	name  string
	check func(*database[R]) error
}

// try checks a rule on a log of its own.
func (r rule[R]) try(t *testing.T, cluster *client.Client, subject Subject[R]) error {
	ctx, cancel := context.WithTimeout(t.Context(), ruleTimeout)
	defer cancel()
	name := fmt.Sprint("db-", rand.Uint64())
	if err := cluster.CreateLog(ctx, name, nil); err != nil {
		return err
	}
	d := &database[R]{Subject: subject, t: t, ctx: ctx, log: cluster.Log(name), store: blob.Directory(t.TempDir()), random: rand.New(rand.NewPCG(1, 2))}
	done := make(chan error, 1)
	go func() {
		err := r.check(d)
		for _, m := range d.members {
			m.stop()
		}
		done <- err
	}()
	// A replica whose machine hangs cannot be closed either.
	select {
	case err := <-done:
		return err
	case <-time.After(ruleTimeout + 5*time.Second):
		return fmt.Errorf("the state machine has hung for %v", ruleTimeout)
	}
}

// A database is the replicas of one log.
type database[R any] struct {
	Subject[R]
	t       *testing.T
	ctx     context.Context
	log     *client.Log
	store   blob.Store
	random  *rand.Rand
	members []*member[R]
}

// A member is a replica with its machine.
type member[R any] struct {
	*replica.Replica[R]
	machine replica.StateMachine[R]
	dir     string
	stop    func()
}

// start starts a replica in a directory. The spy and the configuration may be empty.
func (d *database[R]) start(dir string, s *spy[R], config replica.Config) (*member[R], error) {
	machine, err := d.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("open the state machine: %w", err)
	}
	m := &member[R]{machine: machine, dir: dir}
	m.stop = sync.OnceFunc(func() {
		if m.Replica != nil {
			m.Close()
		}
		if closer, ok := machine.(io.Closer); ok {
			closer.Close()
		}
	})
	d.members = append(d.members, m)
	config.Log, config.Name, config.Logger = d.log, dir, slog.New(slog.NewTextHandler(d.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	m.Replica, err = replica.Start(d.ctx, s.on(machine), config)
	return m, err
}

// join starts a new replica.
func (d *database[R]) join(s *spy[R], config replica.Config) (*member[R], error) {
	return d.start(d.t.TempDir(), s, config)
}

// propose has n commands applied, of which a number are in flight at once.
func (d *database[R]) propose(m *member[R], n, inFlight int) error {
	var group errgroup.Group
	group.SetLimit(inFlight)
	for range n {
		command := d.Command(d.random)
		group.Go(func() error { _, err := m.Propose(d.ctx, command); return err })
	}
	return group.Wait()
}

// digest is that of a replica which has applied the whole log.
func (d *database[R]) digest(m *member[R]) (digest replica.Digest, err error) {
	err = m.Read(d.ctx, func() { digest = m.machine.Digest() })
	return digest, err
}

// agree fails with the complaint unless two replicas have one digest at the log's tail.
func (d *database[R]) agree(a, b *member[R], complaint string) error {
	want, err := d.digest(a)
	if err != nil {
		return explainDispute(err, complaint)
	}
	got, err := d.digest(b)
	if err == nil && got != want {
		err = fmt.Errorf("%s: the digest is %v, and should be %v", complaint, got, want)
	}
	return explainDispute(err, complaint)
}

// explainDispute adds the complaint to an error that comes from the replicas having noticed the difference themselves.
func explainDispute(err error, complaint string) error {
	if errors.Is(err, replica.ErrTied) || errors.Is(err, replica.ErrDiverged) {
		return fmt.Errorf("%s: %w", complaint, err)
	}
	return err
}
