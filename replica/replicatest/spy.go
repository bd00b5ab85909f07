package replicatest

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing/iotest"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/replica"
)

// A spy stands between a replica and its machine.
type spy[R any] struct {
	replica.StateMachine[R]
	// applied counts the commands.
	applied atomic.Int64
	// onRestore, unless nil, is called in place of the machine's Restore.
	onRestore func(*replica.Source) error
}

// on returns a machine that is Durable just if the spied one is. A nil spy stays out of the way.
func (s *spy[R]) on(machine replica.StateMachine[R]) replica.StateMachine[R] {
	if s == nil {
		return machine
	}
	s.StateMachine = machine
	if durable, ok := machine.(replica.Durable); ok {
		return struct {
			*spy[R]
			replica.Durable
		}{s, durable}
	}
	return s
}

// Apply overwrites the commands afterwards, as the next read from the log may.
func (s *spy[R]) Apply(b *replica.Batch[R]) error {
	var lent [][]byte
	for c := range b.Commands() {
		c.Data = append([]byte{}, c.Data...)
		lent = append(lent, c.Data)
	}
	err := s.StateMachine.Apply(b)
	for _, data := range lent {
		clear(data)
	}
	s.applied.Add(int64(len(lent)))
	return err
}

func (s *spy[R]) Restore(from *replica.Source) error {
	if s.onRestore != nil {
		return s.onRestore(from)
	}
	return s.StateMachine.Restore(from)
}

// A slowStore runs a function before it lists its objects, which a replica does before it writes an image.
type slowStore struct {
	blob.Store
	beforeList atomic.Pointer[func()]
}

func (s *slowStore) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	wait := s.beforeList.Swap(nil)
	if wait != nil {
		(*wait)()
	}
	return s.Store.List(ctx, prefix)
}

// A brokenStore breaks off every object half way.
type brokenStore struct{ blob.Store }

func (s brokenStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	// A small snapshot is one frame, without which the replica would not call Restore at all.
	if keep := max(len(data)/2, firstFrame); strings.HasPrefix(name, "snapshot-") {
		data = data[:min(keep, len(data))]
	} else {
		data = data[:len(data)/2]
	}
	return io.NopCloser(io.MultiReader(strings.NewReader(string(data)), iotest.ErrReader(io.ErrUnexpectedEOF))), err
}

// firstFrame is more than a snapshot's first frame, which has its header.
const firstFrame = 1<<20 + 1<<10
