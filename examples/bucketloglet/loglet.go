// Package bucketloglet is a replication protocol of one's own, in one file: it
// keeps each batch as an object in an S3 bucket, and leaves the copies to S3.
//
// The whole protocol is an order of two steps. The appender writes a batch and
// then looks for the seal; a sealer writes the seal and then looks for batches.
// One of them must see the other, so every committed batch is below the tail.
//
// To use it, give every node
//
//	config.Loglets = map[string]func(*loop.Loop) loglet.Loglet{
//		"bucket": func(l *loop.Loop) loglet.Loglet { return bucketloglet.New(l, store) },
//	}
//
// and run `switchyard swap LOG --to bucket`.
package bucketloglet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const timeout = 5 * time.Second

type bucket struct {
	loop  *loop.Loop
	store blob.Store
}

// New returns the loglet for one node.
func New(l *loop.Loop, store blob.Store) loglet.Loglet { return bucket{l, store} }

func sealOf(p loglet.Placement) string    { return fmt.Sprintf("seals/%016x", p.ID) }
func graveOf(p loglet.Placement) string   { return fmt.Sprintf("graves/%016x", p.ID) }
func batchesOf(p loglet.Placement) string { return fmt.Sprintf("batches/%016x/", p.ID) }

func batchOf(p loglet.Placement, offset loglet.Offset) string {
	return fmt.Sprintf("%s%016x", batchesOf(p), offset)
}

func (b bucket) Place(loglet.Request) (loglet.Placement, error) {
	return loglet.Placement{ID: b.loop.NewID()}, nil
}

func (b bucket) Prepare(*loop.Task, loglet.Placement) error { return nil }

func (b bucket) CheckOpen(t *loop.Task, p loglet.Placement) error {
	switch _, err := b.get(t, sealOf(p)); {
	case err == nil:
		return loglet.ErrSealed
	case errors.Is(err, blob.ErrNotFound):
		return nil
	default:
		return err
	}
}

// Seal counts the batches, which are dense because they are written one at a time.
func (b bucket) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	batches, err := b.sealAndList(t, p)
	return loglet.Offset(len(batches)), err
}

func (b bucket) sealAndList(t *loop.Task, p loglet.Placement) ([]blob.Object, error) {
	if err := b.put(t, sealOf(p), nil); err != nil {
		return nil, err
	}
	return b.list(t, batchesOf(p))
}

// Read returns one batch, which is all that it must.
func (b bucket) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	if r.From >= r.To {
		return nil, errors.New("the range is empty")
	}
	batch, err := b.get(t, batchOf(p, r.From))
	return [][]byte{batch}, err
}

func (b bucket) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	next, err := b.Seal(t, p)
	for err == nil && next < length {
		var batches [][]byte
		batches, err = source(t, next, length)
		for ; err == nil && len(batches) > 0; batches, next = batches[1:], next+1 {
			err = b.put(t, batchOf(p, next), batches[0])
		}
	}
	return err
}

// Delete keeps the seal for good, and leaves a mark for an appender that is still writing.
func (b bucket) Delete(t *loop.Task, p loglet.Placement) error {
	if err := b.put(t, graveOf(p), nil); err != nil {
		return err
	}
	batches, err := b.sealAndList(t, p)
	for ; err == nil && len(batches) > 0; batches = batches[1:] {
		name := batches[0].Name
		err = t.Block(timeout, func(ctx context.Context) error { return b.store.Delete(ctx, name) })
	}
	return err
}

// Locations, List and Inspect make it a [loglet.Lister], whose segments can be found without the metadata store.
func (b bucket) Locations() []string { return []string{""} }

func (b bucket) List(t *loop.Task, _ string) (all []loglet.Placement, _ error) {
	batches, err := b.list(t, "batches/")
	for _, object := range batches {
		var p loglet.Placement
		if _, err := fmt.Sscanf(object.Name, "batches/%x/", &p.ID); err == nil && object.Name == batchOf(p, 0) {
			all = append(all, p)
		}
	}
	return all, err
}

// Inspect counts the last batch as uncommitted. Each of the others had committed before the next was written.
func (b bucket) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	batches, err := b.list(t, batchesOf(p))
	return loglet.Extent{Tail: loglet.Offset(len(batches)), Commit: loglet.Offset(max(len(batches)-1, 0))}, err
}

func (b bucket) commit(t *loop.Task, p loglet.Placement, offset loglet.Offset, batch []byte) error {
	if err := b.put(t, batchOf(p, offset), batch); err != nil {
		return err
	}
	err := b.CheckOpen(t, p)
	if errors.Is(err, loglet.ErrSealed) {
		// A sealer may have counted the batch, so it stays, unless everything is to go.
		if _, absent := b.get(t, graveOf(p)); absent == nil {
			return errors.Join(err, b.Delete(t, p))
		}
	}
	return err
}

// put, get and list leave the loop to wait for the bucket, so that the node goes on.
func (b bucket) put(t *loop.Task, name string, data []byte) error {
	return t.Block(timeout, func(ctx context.Context) error { return b.store.Put(ctx, name, bytes.NewReader(data)) })
}

func (b bucket) get(t *loop.Task, name string) ([]byte, error) {
	return loop.Block(t, timeout, func(ctx context.Context) ([]byte, error) {
		object, err := b.store.Get(ctx, name)
		if err != nil {
			return nil, err
		}
		defer object.Close()
		return io.ReadAll(object)
	})
}

func (b bucket) list(t *loop.Task, prefix string) ([]blob.Object, error) {
	return loop.Block(t, timeout, func(ctx context.Context) ([]blob.Object, error) { return b.store.List(ctx, prefix) })
}

type appender struct {
	task    *loop.Task
	queue   []queued
	arrived loop.Signal
}

type queued struct {
	batch []byte
	done  func(error)
}

func (b bucket) Open(p loglet.Placement) loglet.Appender {
	a := new(appender)
	a.task = b.loop.Go(func(t *loop.Task) {
		var err error // The first fails every later append too.
		for offset := loglet.Offset(0); t.Running(); offset++ {
			for len(a.queue) == 0 {
				a.arrived.Wait(t)
			}
			next := a.queue[0]
			a.queue = a.queue[1:]
			if err == nil {
				err = b.commit(t, p, offset, next.batch)
			}
			next.done(err)
		}
	})
	return a
}

func (a *appender) Append(batch []byte, done func(error)) {
	a.queue = append(a.queue, queued{batch, done})
	a.arrived.Broadcast()
}

func (a *appender) Failing() []string { return nil }
func (a *appender) Close()            { a.task.Cancel() }
