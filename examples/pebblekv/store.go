package main

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/switchyard-log/switchyard/replica"
)

// Users' keys begin with a slash, so they cannot collide with these.
var (
	appliedPositionKey = []byte("applied")
	digestKey          = []byte("digest")
)

// A command is an operation, the key's length as a varint, the key and the value.
const (
	opPut byte = iota + 1
	opDelete
)

func encode(op byte, key, value []byte) []byte {
	return append(append(binary.AppendUvarint([]byte{op}, uint64(len(key))), key...), value...)
}

// A store is a Pebble database as a durable state machine. The result of a command
// is the value that its key had before, or nil.
type store struct {
	dir string // holds "state", and "scratch" for checkpoints and restores
	db  *pebble.DB
	// digest is the sum of the rows' hashes.
	digest uint64
}

func openStore(dir string) (*store, error) {
	s := &store{dir: dir}
	if err := s.open(); err != nil { // Pebble's lock keeps a second process from getting further.
		return nil, err
	}
	scratch := filepath.Join(dir, "scratch")
	return s, errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700))
}

func (s *store) open() (err error) {
	if s.db, err = pebble.Open(filepath.Join(s.dir, "state"), &pebble.Options{}); err != nil {
		return err
	}
	saved, err := get(s.db, digestKey)
	s.digest = 0
	if saved != nil {
		s.digest = binary.LittleEndian.Uint64(saved)
	}
	return err
}

func (s *store) Close() error {
	db := s.db
	s.db = nil
	if db == nil {
		return nil
	}
	return db.Close()
}

func (s *store) scratch() string { return filepath.Join(s.dir, "scratch", rand.Text()) }

// get returns nil only if the key is absent.
func get(from pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func hashOf(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return xxhash.Sum64(encode(opPut, key, value))
}

// Apply commits the commands, the digest and the applied position as one. It does not fsync,
// because the log has the commands: after a power cut the replica applies them again.
func (s *store) Apply(commands *replica.Batch[[]byte]) error {
	batch, digest := s.db.NewIndexedBatch(), s.digest
	defer batch.Close()
	for c := range commands.Commands() {
		if len(c.Data) == 0 || c.Data[0] != opPut && c.Data[0] != opDelete {
			return errors.New("the operation is unknown")
		}
		length, n := binary.Uvarint(c.Data[1:])
		if n <= 0 || length > uint64(len(c.Data)-1-n) || !bytes.HasPrefix(c.Data[1+n:][:length], []byte("/")) {
			continue // Every replica finds it malformed, so none need stop.
		}
		key, value := c.Data[1+n:][:length], c.Data[1+n:][length:]
		old, err := get(batch, key)
		if err != nil {
			return err
		}
		if c.Data[0] == opPut {
			err = batch.Set(key, value, nil)
		} else {
			value, err = nil, batch.Delete(key, nil)
		}
		if err != nil {
			return err
		}
		digest += hashOf(key, value) - hashOf(key, old)
		c.Result = old
	}
	err := errors.Join(batch.Set(appliedPositionKey, commands.AppliedPosition(), nil), batch.Set(digestKey, binary.LittleEndian.AppendUint64(nil, digest), nil))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.digest = digest
	}
	return err
}

// Condition is empty, since a put or a delete has the same effect in every state. So replicas go on by themselves after a loss or a skip.
func (s *store) Condition([]byte) string { return "" }

func (s *store) AppliedPosition() ([]byte, error) { return get(s.db, appliedPositionKey) }

func (s *store) Digest() replica.Digest { return replica.Digest{Version: 1, Sum: s.digest} }

// Snapshot makes a checkpoint, which is hard links to the tables and a copy of the
// WAL. Tables never change, so the next snapshot writes only the new ones.
func (s *store) Snapshot() (replica.Image, error) {
	dir := s.scratch()
	err := s.db.Checkpoint(dir, pebble.WithFlushedWAL())
	return replica.Image{Dir: dir, Release: func() { os.RemoveAll(dir) }}, err
}

func (s *store) Restore(from *replica.Source) error {
	fetched := s.scratch()
	if err := from.Fetch(fetched); err != nil {
		return err
	}
	s.replace(fetched)
	return nil
}

func (s *store) Reset() error {
	s.replace("")
	return nil
}

// replace puts another directory, or none, in the place of the state. A crash
// between the renames leaves no state, and the replica then restores a snapshot.
// A failure cannot leave the old state in place as Restore must, so it is a crash too.
func (s *store) replace(with string) {
	state, old := filepath.Join(s.dir, "state"), s.scratch()
	err := errors.Join(s.Close(), os.Rename(state, old))
	if err == nil && with != "" {
		err = os.Rename(with, state)
	}
	if err == nil {
		err = errors.Join(s.open(), os.RemoveAll(old))
	}
	if err != nil {
		panic(err)
	}
}
