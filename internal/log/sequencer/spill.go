package sequencer

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A dormant log's deduplication table is put away as its checkpoint, on the sequencer's node and on the standby's. A large
// checkpoint is spilled to a file that is never synced. Nothing depends on that file: its checksum stays in memory,
// and a table that does not come back is cold, as after a restart.

const (
	// InlineBytes is the default of [Host.InlineBytes]. It is room for about fifty writers, so most logs wake without a disk.
	InlineBytes = 2 << 10
	// For each spillPaceBytes of its checkpoint a table stays for as long again as a log stays awake. To
	// read a megabyte back takes milliseconds, which a log that is used every minute should not pay each time.
	spillPaceBytes = 256 << 10
	// spillRoom is how much of the disk a spill must leave free.
	spillRoom = 1 << 30
)

// Spills are the files of the tables that a process has put away. The methods block, and may be called at the same time.
type Spills interface {
	Write(number uint64, checkpoint []byte) error
	Read(number uint64) ([]byte, error)
	Remove(number uint64)
}

var errSpillDamaged = errors.New("the file fails its checksum")

// A stowedTable is what stays in memory of a table that has been put away.
type stowedTable struct {
	tail batch.Position
	// It has either the checkpoint itself, or the number and the checksum of its spill.
	inline   []byte
	spill    uint64
	checksum uint32
	// waking are those who wait for the spill to be read.
	waking []func(error)
}

// cold reports whether there is no table, either at hand or put away.
func (l *dedupState) cold() bool { return l.table == nil && l.stowed == nil }

// tail is the position at which the table ends. The state must not be cold.
func (l *dedupState) tail() batch.Position {
	if l.stowed != nil {
		return l.stowed.tail
	}
	return l.table.Tail
}

// sleep has the table put away, unless it is woken or moves on first.
func (l *dedupState) sleep(h *Host) {
	if l.table == nil || l.undecided {
		return
	}
	l.stowing.Cancel()
	l.stowing = h.Go(func(t *loop.Task) {
		t.Sleep(h.logs.AwakeFor * time.Duration(l.table.CheckpointSize()/spillPaceBytes))
		for backoff := (loop.Backoff{Min: time.Minute, Max: time.Hour}); l.stow(t, h) != nil; {
			backoff.Wait(t)
		}
	})
}

// stow replaces the table with its checkpoint or its spill. If that fails, the table stays.
func (l *dedupState) stow(t *loop.Task, h *Host) error {
	var at virtuallog.ReadPosition
	checkpoint, _ := loop.Await(t, func(done func([]byte, error)) {
		l.encode(t.Loop, func(checkpoint []byte, of virtuallog.ReadPosition) { at = of; done(checkpoint, nil) })
	})
	stowed := new(stowedTable)
	if len(checkpoint) <= h.InlineBytes || h.Spills == nil {
		stowed.inline = slices.Clone(checkpoint)
	} else if err := h.writeSpill(t, stowed, checkpoint); err != nil {
		return err
	}
	if l.at != at || l.encoders > 0 {
		h.removeSpill(stowed)
		return errors.New("the table is in use")
	}
	for _, u := range l.recent.Items() {
		u.heads.Release()
	}
	stowed.tail = l.table.Tail
	l.table, l.stowed = nil, stowed
	l.recent, l.recentBytes, l.recentFrom = fifo.Queue[keptUpdate]{}, 0, l.at
	return nil
}

// writeSpill leaves no file behind if it fails, or if the task is cancelled. A node writes one spill at a time.
func (h *Host) writeSpill(t *loop.Task, stowed *stowedTable, checkpoint []byte) error {
	for h.spilling {
		h.spilled.Wait(t)
	}
	if self := h.peers.Get(h.Name); self.Degraded != "" || self.Free < spillRoom {
		return errors.New("the disk has no room to spare")
	}
	h.spills++
	h.spilling, stowed.spill = true, h.spills
	var (
		err             error
		ended, returned bool
	)
	defer func() {
		if ended && (!returned || err != nil) {
			h.removeSpill(stowed)
		}
	}()
	h.Offload(func(context.Context) {
		stowed.checksum, err = crc32.ChecksumIEEE(checkpoint), h.Spills.Write(stowed.spill, checkpoint)
	}, func() {
		h.spilling, ended = false, true
		h.spilled.Broadcast()
		if !t.Running() {
			h.removeSpill(stowed)
		}
	})
	for !ended {
		h.spilled.Wait(t)
	}
	returned = true
	return err
}

func (h *Host) removeSpill(stowed *stowedTable) {
	if stowed != nil && stowed.spill != 0 {
		h.Offload(func(context.Context) { h.Spills.Remove(stowed.spill) }, func() {})
	}
}

// checkpointOf returns that of a table which has been put away.
func (h *Host) checkpointOf(t *loop.Task, stowed *stowedTable) ([]byte, error) {
	if stowed.spill == 0 {
		return stowed.inline, nil
	}
	timeout := h.peers.Stretch(timeouts.Stall)
	return loop.Within(t, timeout, func(t *loop.Task) ([]byte, error) {
		return loop.Block(t, timeout, func(context.Context) ([]byte, error) {
			checkpoint, err := h.Spills.Read(stowed.spill)
			if err == nil && crc32.ChecksumIEEE(checkpoint) != stowed.checksum {
				return nil, errSpillDamaged
			}
			return checkpoint, err
		})
	})
}

// wake calls done, now or later, once the table is at hand if there is one. After an error the state is cold.
func (l *dedupState) wake(h *Host, done func(error)) {
	l.stowing.Cancel()
	stowed := l.stowed
	if stowed == nil {
		done(nil)
		return
	}
	if stowed.waking = append(stowed.waking, done); len(stowed.waking) > 1 {
		return
	}
	h.Go(func(t *loop.Task) {
		checkpoint, err := h.checkpointOf(t, stowed)
		var table *dedup.Table
		if err == nil {
			table, err = decode(t, checkpoint)
		}
		h.removeSpill(stowed)
		if l.table, l.stowed = table, nil; err != nil {
			l.at = virtuallog.ReadPosition{}
		}
		l.countIn(l.total)
		for _, done := range stowed.waking {
			done(err)
		}
	})
}

// awaitTable is [dedupState.wake] for a task that can do with a cold state.
func (l *dedupState) awaitTable(t *loop.Task, h *Host) {
	if l.stowing.Cancel(); l.stowed != nil {
		_ = t.Wait(func(done func(error)) { l.wake(h, done) })
	}
}

// discard gives up the spill of a state that no role has any more.
func (l *dedupState) discard(h *Host) {
	l.stowing.Cancel()
	l.countIn(nil)
	h.removeSpill(l.stowed)
}
