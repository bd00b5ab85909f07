package replicatest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"

	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

var (
	rows, meta                    = []byte("rows"), []byte("meta")
	digestKey, appliedPositionKey = []byte("digest"), []byte("applied")
)

// A boltMachine is a durable table on bbolt. A command is a key of keyBytes and its new value.
//
// It takes its snapshot in the usual way, from a read transaction. A commit that
// has to grow the file waits for that transaction to end.
type boltMachine struct {
	path   string
	db     *bolt.DB
	digest uint64
}

const keyBytes = 2

func boltCommand(random *rand.Rand) []byte {
	command := make([]byte, 4000)
	binary.BigEndian.PutUint16(command, uint16(random.IntN(5000)))
	binary.BigEndian.PutUint64(command[keyBytes:], random.Uint64())
	return command
}

func openBolt(dir string) (*boltMachine, error) {
	m := &boltMachine{path: filepath.Join(dir, "db")}
	return m, m.open()
}

func (m *boltMachine) open() (err error) {
	m.db, err = bolt.Open(m.path, 0o600, &bolt.Options{NoSync: true})
	if err != nil {
		return err
	}
	return m.db.Update(func(tx *bolt.Tx) error {
		_, rowsErr := tx.CreateBucketIfNotExists(rows)
		bucket, err := tx.CreateBucketIfNotExists(meta)
		if err == nil {
			m.digest, _ = binary.Uvarint(bucket.Get(digestKey))
		}
		return errors.Join(rowsErr, err)
	})
}

func (m *boltMachine) Close() error { return m.db.Close() }

func (m *boltMachine) Apply(b *replica.Batch[bool]) error {
	digest := m.digest
	err := m.db.Update(func(tx *bolt.Tx) error {
		for c := range b.Commands() {
			key := c.Data[:keyBytes]
			if old := tx.Bucket(rows).Get(key); old != nil {
				digest -= xxhash.Sum64(old)
			}
			digest += xxhash.Sum64(c.Data)
			if err := tx.Bucket(rows).Put(key, c.Data); err != nil {
				return err
			}
		}
		return errors.Join(tx.Bucket(meta).Put(digestKey, binary.AppendUvarint(nil, digest)), tx.Bucket(meta).Put(appliedPositionKey, b.AppliedPosition()))
	})
	if err == nil {
		m.digest = digest
	}
	return err
}

func (m *boltMachine) AppliedPosition() (appliedPosition []byte, err error) {
	err = m.db.View(func(tx *bolt.Tx) error {
		appliedPosition = bytes.Clone(tx.Bucket(meta).Get(appliedPositionKey))
		return nil
	})
	return appliedPosition, err
}

func (m *boltMachine) Digest() replica.Digest { return replica.Digest{Sum: m.digest} }

func (m *boltMachine) Snapshot() (replica.Image, error) {
	tx, err := m.db.Begin(false)
	if err != nil {
		return replica.Image{}, err
	}
	write := func(w io.Writer) error { _, err := tx.WriteTo(w); return err }
	return replica.Image{Write: write, Release: func() { tx.Rollback() }}, nil
}

func (m *boltMachine) Restore(from *replica.Source) error {
	file, err := os.Create(m.path + ".new")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return errors.Join(m.db.Close(), os.Rename(file.Name(), m.path), m.open())
}

func (m *boltMachine) Reset() error { return errors.Join(m.db.Close(), os.Remove(m.path), m.open()) }

func onBolt(wrap func(*boltMachine) replica.StateMachine[bool]) Subject[bool] {
	return Subject[bool]{Command: boltCommand, Open: func(dir string) (replica.StateMachine[bool], error) {
		m, err := openBolt(dir)
		return wrap(m), err
	}}
}

func TestBbolt(t *testing.T) {
	Run(t, onBolt(func(m *boltMachine) replica.StateMachine[bool] { return m }))
}

// Each of these machines has one mistake.
type (
	countsBatches          struct{ *boltMachine }
	resetsOnlyDigest       struct{ *boltMachine }
	capturesLate           struct{ *boltMachine }
	resetsThenRestore      struct{ *boltMachine }
	forgetsAppliedPosition struct{ *boltMachine }
)

func (m countsBatches) Apply(b *replica.Batch[bool]) error {
	m.digest++
	return m.boltMachine.Apply(b)
}

func (m resetsOnlyDigest) Reset() error { m.digest = 0; return nil }

func (m capturesLate) Snapshot() (replica.Image, error) {
	return replica.Image{Write: func(w io.Writer) error {
		return m.db.View(func(tx *bolt.Tx) error { _, err := tx.WriteTo(w); return err })
	}}, nil
}

func (m resetsThenRestore) Restore(from *replica.Source) error {
	return errors.Join(m.Reset(), m.boltMachine.Restore(from))
}

func (m forgetsAppliedPosition) AppliedPosition() ([]byte, error) { return nil, nil }

func TestEachRuleCatchesItsMistake(t *testing.T) {
	type machine = replica.StateMachine[bool]
	mistakes := map[string]struct {
		wrap      func(*boltMachine) machine
		complaint string
	}{
		"TheStateDependsOnlyOnTheCommands":     {func(m *boltMachine) machine { return countsBatches{m} }, "another state"},
		"ResetReturnsToTheInitialState":        {func(m *boltMachine) machine { return resetsOnlyDigest{m} }, "has outlived Reset"},
		"AnImageDoesNotChangeWithTheState":     {func(m *boltMachine) machine { return capturesLate{m} }, "does not restore the state that was captured"},
		"RestoreReplacesEverythingOrNothing":   {func(m *boltMachine) machine { return resetsThenRestore{m} }, "has changed the state"},
		"ADurableMachineResumesWhereItStopped": {func(m *boltMachine) machine { return forgetsAppliedPosition{m} }, fmt.Sprint("made it apply ", 250)},
	}
	cluster := switchyardtest.Start(t).Client()
	for _, rule := range rules[bool]() {
		if mistake, ok := mistakes[rule.name]; ok {
			t.Run(rule.name, func(t *testing.T) {
				require.ErrorContains(t, rule.try(t, cluster, onBolt(mistake.wrap)), mistake.complaint)
			})
		}
	}
}
