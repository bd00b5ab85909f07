package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A request to a location may take any time while its bytes keep moving. It fails once none has moved for its patience.
// A read has little, since it can turn to the mirror. Writing a part, or listing a whole archive, has more.
const (
	readPatience  = 5 * time.Second
	writePatience = blob.DefaultPatience
)

// fetch makes requests to a location, away from the loop.
func fetch[T any](t *loop.Task, patience time.Duration, work func(context.Context) (T, error)) (T, error) {
	return loop.Block(t, math.MaxInt64, func(ctx context.Context) (T, error) { return work(blob.WithPatience(ctx, patience)) })
}

// request is [fetch] for a result that is only an error.
func request(t *loop.Task, patience time.Duration, work func(context.Context) error) error {
	_, err := fetch(t, patience, func(ctx context.Context) (struct{}, error) { return struct{}{}, work(ctx) })
	return err
}

// lasting reports whether an error shows that an object is damaged or gone.
func lasting(err error) bool {
	return mediumFailed(err) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, chain.ErrDamagedObject)
}

func mediumFailed(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read" && !failure.Timeout()
}

// classify marks a location's error as [chain.ErrOutOfReach], unless it shows damage.
func classify(err error) error {
	if err == nil || lasting(err) {
		return err
	}
	return fmt.Errorf("%w: %w", chain.ErrOutOfReach, err)
}

func readAll(ctx context.Context, blobs blob.Store, name string) ([]byte, error) {
	r, err := blobs.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func list(t *loop.Task, blobs blob.Store, prefix string) ([]blob.Object, error) {
	return fetch(t, readPatience, func(ctx context.Context) ([]blob.Object, error) { return blobs.List(ctx, prefix) })
}

// put writes a small object.
func put(t *loop.Task, blobs blob.Store, name string, data []byte) error {
	return request(t, readPatience, func(ctx context.Context) error { return blobs.Put(ctx, name, bytes.NewReader(data)) })
}

func remove(t *loop.Task, blobs blob.Store, name string) error {
	return request(t, readPatience, func(ctx context.Context) error { return blobs.Delete(ctx, name) })
}

func removeAll(t *loop.Task, blobs blob.Store, prefix string) error {
	objects, err := list(t, blobs, prefix)
	for i := 0; i < len(objects) && err == nil; i++ {
		err = remove(t, blobs, objects[i].Name)
	}
	return err
}
