package blob

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// A hard NFS mount whose server is gone holds every system call for ever, and nothing interrupts one. So each call to a
// directory runs in a goroutine, which its caller leaves behind when the call stalls or the context ends. Each of those keeps a thread.

// maxCalls bounds the calls that are under way in one directory, including those that were left behind.
const maxCalls = 64

// calls has a semaphore for each [Directory].
var calls sync.Map

// detach returns the result of call, unless that stalls or the context ends first. A result that comes too late goes to discard, if that is set.
func detach[T any](ctx context.Context, f Directory, call func(context.Context, *stall.Watch) (T, error), discard func(T)) (none T, _ error) {
	slots, _ := calls.LoadOrStore(f, make(chan struct{}, maxCalls))
	busy := slots.(chan struct{})
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	ctx, watch := stall.Start(ctx)
	defer watch.Stop()
	select {
	case busy <- struct{}{}:
		watch.Progress()
	case <-ctx.Done():
		return none, fmt.Errorf("%s does not answer: %w", f, context.Cause(ctx))
	}
	var (
		value T
		done  = make(chan error)
	)
	go func() {
		defer func() { <-busy }()
		var err error
		value, err = call(ctx, watch)
		select {
		case done <- err:
		case <-ctx.Done():
			if err == nil && discard != nil {
				discard(value)
			}
		}
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, fmt.Errorf("%s does not answer: %w", f, context.Cause(ctx))
	}
}

// Put implements [Store].
func (f Directory) Put(ctx context.Context, name string, r io.Reader) error {
	lent := &lentReader{r: r}
	defer lent.takeBack()
	_, err := detach(ctx, f, func(ctx context.Context, watch *stall.Watch) (any, error) { return nil, f.put(ctx, watch, name, lent) }, nil)
	return err
}

// Birth returns when an object's file was made, which no copy of the file keeps. It is zero if the system does not tell.
func (f Directory) Birth(ctx context.Context, name string) (time.Time, error) {
	if err := CheckName(name); err != nil {
		return time.Time{}, err
	}
	return detach(ctx, f, func(context.Context, *stall.Watch) (time.Time, error) { return birth(f.path(name)) }, nil)
}

// A lentReader keeps a Put that was left behind from using its caller's reader.
type lentReader struct {
	mu sync.Mutex
	r  io.Reader
}

func (l *lentReader) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.r == nil {
		return 0, context.Canceled
	}
	return l.r.Read(p)
}

func (l *lentReader) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.r = nil
}

// Get implements [Store].
func (f Directory) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	file, err := detach(ctx, f, func(context.Context, *stall.Watch) (*os.File, error) { return f.open(name) }, func(file *os.File) { file.Close() })
	if err != nil {
		return nil, err
	}
	return &detachedFile{ctx: ctx, dir: f, file: file}, nil
}

// A detachedFile reads into a buffer of its own, which a read that was left behind may still fill.
type detachedFile struct {
	ctx  context.Context
	dir  Directory
	file *os.File
	buf  []byte
}

func (d *detachedFile) Read(p []byte) (int, error) {
	if size := min(len(p), readBytes); len(d.buf) < size {
		d.buf = make([]byte, size)
	}
	buf := d.buf[:min(len(p), len(d.buf))]
	n, err := detach(d.ctx, d.dir, func(context.Context, *stall.Watch) (int, error) { return d.file.Read(buf) }, nil)
	return copy(p, buf[:n]), err
}

// Close does not wait, since closing a file that was only read has nothing to report.
func (d *detachedFile) Close() error {
	go d.file.Close()
	return nil
}

// GetRange implements [Store].
func (f Directory) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return detach(ctx, f, func(_ context.Context, watch *stall.Watch) ([]byte, error) {
		return f.getRange(watch, name, offset, length)
	}, nil)
}

// List implements [Store].
func (f Directory) List(ctx context.Context, prefix string) ([]Object, error) {
	return detach(ctx, f, func(_ context.Context, watch *stall.Watch) ([]Object, error) { return f.list(watch, prefix) }, nil)
}

// Delete implements [Store].
func (f Directory) Delete(ctx context.Context, name string) error {
	_, err := detach(ctx, f, func(context.Context, *stall.Watch) (any, error) { return nil, f.delete(name) }, nil)
	return err
}
