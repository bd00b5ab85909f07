package replicatest

import (
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/replica"
)

func rules[R any]() []rule[R] {
	return []rule[R]{
		{"TheStateDependsOnlyOnTheCommands", (*database[R]).stateDependsOnlyOnCommands},
		{"ResetReturnsToTheInitialState", (*database[R]).resetReturnsToInitialState},
		{"AnImageDoesNotChangeWithTheState", (*database[R]).imageDoesNotChange},
		{"RestoreReplacesEverythingOrNothing", (*database[R]).restoreIsAtomic},
		{"CommandsAndSnapshotsDoNotStopEachOther", (*database[R]).commandsAndSnapshotsGoOn},
		{"ADurableMachineResumesWhereItStopped", (*database[R]).durableMachineResumes},
	}
}

// One replica gets the commands one at a time. Another comes later, gets them in large
// batches, and has their bytes overwritten as soon as Apply returns.
func (d *database[R]) stateDependsOnlyOnCommands() error {
	live, err := d.join(nil, replica.Config{})
	if err != nil {
		return err
	}
	initial := live.machine.Digest()
	if err := d.propose(live, 200, 1); err != nil {
		return err
	}
	if digest, err := d.digest(live); err != nil || digest == initial {
		return errors.Join(errors.New("the commands have not changed the digest"), err)
	}
	late, err := d.join(new(spy[R]), replica.Config{})
	if err != nil {
		return err
	}
	const complaint = "the same commands in other batches gave another state"
	if err := d.propose(live, 200, 16); err != nil {
		return explainDispute(err, complaint)
	}
	return d.agree(live, late, complaint)
}

func (d *database[R]) resetReturnsToInitialState() error {
	witness, err := d.join(nil, replica.Config{})
	if err != nil {
		return err
	}
	initial := witness.machine.Digest()
	m, err := d.join(nil, replica.Config{})
	if err == nil {
		err = d.propose(m, 200, 16)
	}
	if err != nil {
		return err
	}
	m.Close()
	if err := m.machine.Reset(); err != nil {
		return err
	}
	if m.machine.Digest() != initial {
		return errors.New("the digest after Reset is not the initial one")
	}
	if durable, ok := m.machine.(replica.Durable); ok {
		if appliedPosition, err := durable.AppliedPosition(); err != nil || len(appliedPosition) > 0 {
			return errors.Join(errors.New("the applied position has outlived Reset"), err)
		}
	}
	m.Replica, err = replica.Start(d.ctx, m.machine, replica.Config{Log: d.log, Name: m.dir})
	if err != nil {
		return err
	}
	return d.agree(witness, m, "the commands gave another state after Reset")
}

// overtakeFor is how long an image is kept from being written, if commands wait for its release.
const overtakeFor = 2 * time.Second

// Commands are applied between the capture and the write. A new replica restores the snapshot, and applies them again.
func (d *database[R]) imageDoesNotChange() error {
	store := &slowStore{Store: d.store}
	writer, err := d.join(nil, replica.Config{Snapshots: store, SingleReplica: true})
	if err == nil {
		err = d.propose(writer, 1000, 16)
	}
	if err != nil {
		return err
	}
	overtaken := make(chan error, 1)
	store.beforeList.Store(new(func() {
		applied := make(chan struct{})
		go func() {
			defer close(applied)
			overtaken <- d.propose(writer, 200, 16)
		}()
		select {
		case <-applied:
		case <-time.After(overtakeFor):
		}
	}))
	if _, err := writer.Snapshot(d.ctx); err != nil {
		return err
	}
	if err := <-overtaken; err != nil {
		return err
	}
	restored, err := d.join(nil, replica.Config{Snapshots: d.store})
	if err != nil {
		return err
	}
	if restored.Status().Restores != 1 {
		return errors.New("the snapshot does not restore the state that was captured")
	}
	return d.agree(writer, restored, "the commands after a snapshot gave another state")
}

// A machine that has a later state is given a snapshot that breaks off, and then the whole one.
func (d *database[R]) restoreIsAtomic() error {
	writer, err := d.join(nil, replica.Config{Snapshots: d.store, SingleReplica: true})
	if err == nil {
		err = d.propose(writer, 1000, 16)
	}
	if err == nil {
		_, err = writer.Snapshot(d.ctx)
	}
	if err == nil {
		err = d.propose(writer, 200, 16)
	}
	if err != nil {
		return err
	}
	used, err := d.join(nil, replica.Config{})
	if err != nil {
		return err
	}
	used.Close()
	later := used.machine.Digest()

	// Only a replica can make a Source, so the used machine borrows that of one which is starting.
	var failure error
	lend := &spy[R]{onRestore: func(from *replica.Source) error {
		failure = used.machine.Restore(from)
		return errors.New("the test has taken the snapshot")
	}}
	if _, err := d.join(lend, replica.Config{Snapshots: brokenStore{d.store}}); err != nil {
		return err
	}
	if failure == nil {
		return errors.New("Restore did not report a snapshot that broke off, or the state is under 2 MB")
	}
	if used.machine.Digest() != later {
		return errors.New("a Restore that failed has changed the state")
	}

	// The replica takes the used machine for its own from the restore on.
	swap := new(spy[R])
	swap.onRestore = func(from *replica.Source) error {
		swap.StateMachine = used.machine
		return used.machine.Restore(from)
	}
	restored, err := d.join(swap, replica.Config{Snapshots: d.store})
	if err != nil {
		return err
	}
	defer restored.Close()
	restored.machine = used.machine
	if restored.Status().Restores != 1 {
		return errors.New("Restore has kept some of the state that it should replace")
	}
	return d.agree(writer, restored, "the commands after a snapshot gave another state")
}

// Three replicas take snapshots in turn, each of which waits for the others to confirm it, while their state grows.
func (d *database[R]) commandsAndSnapshotsGoOn() error {
	for range 3 {
		if _, err := d.join(nil, replica.Config{Snapshots: d.store}); err != nil {
			return err
		}
	}
	for round := range 12 {
		m := d.members[round%3]
		taken := make(chan error, 1)
		go func() { _, err := m.Snapshot(d.ctx); taken <- err }()
		if err := errors.Join(d.propose(m, 500, 24), <-taken); err != nil {
			return fmt.Errorf("commands and a snapshot at once: %w", err)
		}
	}
	return errors.Join(d.agree(d.members[0], d.members[1], "two replicas differ"), d.agree(d.members[0], d.members[2], "two replicas differ"))
}

func (d *database[R]) durableMachineResumes() error {
	witness, err := d.join(nil, replica.Config{})
	if err != nil {
		return err
	}
	if _, durable := witness.machine.(replica.Durable); !durable {
		return nil
	}
	m, err := d.join(nil, replica.Config{})
	if err == nil {
		err = d.propose(m, 200, 16)
	}
	if err != nil {
		return err
	}
	m.stop()
	const missed = 50
	if err := d.propose(witness, missed, 16); err != nil {
		return err
	}
	counter := new(spy[R])
	m, err = d.start(m.dir, counter, replica.Config{})
	if err != nil {
		return err
	}
	if applied := counter.applied.Load(); applied != missed {
		return fmt.Errorf("the machine missed %d commands, and its applied position made it apply %d", missed, applied)
	}
	return d.agree(witness, m, "the state is another after a restart")
}
