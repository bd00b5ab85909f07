package cli

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// searchStep is how many entries one read of a search takes.
const searchStep = 1 << 16

var (
	errUncompared = errors.New("the writer has used all these lines' tokens, too long ago to tell whether for the same lines: " +
		"nothing was appended, so give new lines another name, or repeat the whole of the earlier input")
	errOtherLines = errors.New("the log lacks some: either the earlier run had other lines in their place, or they have been trimmed or lost")

	lineSeed = maphash.MakeSeed()
)

func hashLine(line []byte, tag uint64) uint64 { return maphash.Bytes(lineSeed, line) ^ tag }

// forgottenLines are those whose tokens an earlier run has used, so long ago that the log no longer knows for which bytes.
type forgottenLines struct {
	hashes []uint64
	// before is the position of the line after the last of them, if placed is set.
	before uint64
	placed bool
}

func (f *forgottenLines) add(hash uint64) {
	f.hashes, f.placed = append(f.hashes, hash), false
}

func (f *forgottenLines) landed(position uint64) {
	if !f.placed {
		f.before, f.placed = position, true
	}
}

// confirm fails unless the log has the lines, in their order. It searches backwards, so a true repeat reads little more than its first run wrote.
func (f *forgottenLines) confirm(ctx context.Context, log *client.Log, timeout time.Duration) error {
	if len(f.hashes) > 0 && !f.placed {
		return errUncompared
	}
	for sought, end := f.hashes, f.before; len(sought) > 0; {
		found, err := hashesBefore(ctx, log, end, timeout)
		if err == nil && len(found) == 0 {
			err = errOtherLines
		}
		if err != nil {
			return fmt.Errorf("the lines that have a position are in the log, but the %d that have none are not confirmed: %w", len(f.hashes), err)
		}
		for _, hash := range slices.Backward(found) {
			if len(sought) > 0 && hash == sought[len(sought)-1] {
				sought = sought[:len(sought)-1]
			}
		}
		end -= uint64(len(found))
	}
	return nil
}

// hashesBefore returns the hashes of the last entries before a position.
func hashesBefore(ctx context.Context, log *client.Log, end uint64, timeout time.Duration) (hashes []uint64, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(timeout, func() { cancel(errNoProgress) })
	defer stalled.Stop()
	for chunk, err := range log.ReadChunks(ctx, client.Last(searchStep), client.To(end), client.Borrow()) {
		if err != nil {
			return nil, err
		}
		for entry := range chunk.All() {
			hashes = append(hashes, hashLine(entry.Data, entry.Tag))
		}
		stalled.Reset(timeout)
	}
	return hashes, nil
}
