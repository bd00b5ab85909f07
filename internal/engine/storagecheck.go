package engine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An idle log shows no fault until a client meets it, so a status report asks its loglet as a tail check would.
// Segments that are stored in the same place are reached or not reached together, so only one of them is asked.
type storageCheck struct {
	storage string // see appendStorage
	logs    []checkedLog
}

type checkedLog struct {
	*sequencer.Sequencer
	report int // the index of its logReport
}

type storageChecks struct {
	all       []*storageCheck
	byStorage map[string]*storageCheck
}

func (s *storageChecks) add(own *sequencer.Sequencer, report int) {
	if s.byStorage == nil {
		s.byStorage = map[string]*storageCheck{}
	}
	key := appendStorage(make([]byte, 0, 128), own.Segment.Placement)
	check := s.byStorage[string(key)]
	if check == nil {
		storage := string(key)
		check = &storageCheck{storage: storage}
		s.byStorage[storage], s.all = check, append(s.all, check)
	}
	check.logs = append(check.logs, checkedLog{own, report})
}

// appendStorage appends a key that two placements share if they have the same protocol, location and processes.
func appendStorage(key []byte, p loglet.Placement) []byte {
	key = appendField(appendField(appendField(key, p.Protocol), p.Location), p.Private)
	key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(len(p.Members))), uint64(len(p.Children)))
	for _, m := range p.Members {
		key = binary.AppendUvarint(appendField(key, m.Node), m.Incarnation)
	}
	for _, child := range p.Children {
		key = appendStorage(key, child)
	}
	return key
}

func appendField[T ~string | ~[]byte](key []byte, field T) []byte {
	return append(binary.AppendUvarint(key, uint64(len(field))), field...)
}

// checkStorage adds a fault to the reports of a check's logs if their storage does not answer.
func (e *Engine) checkStorage(t *loop.Task, check *storageCheck, reports []logReport) {
	for began := t.Now(); len(check.logs) > 0 && t.Since(began) < stuckAfter/2; check.logs = check.logs[1:] {
		if check.logs[0].Err == nil && e.askFirst(t, check, reports) {
			return
		}
	}
}

// askFirst judges all of a check's logs by the first. It returns false if that one's segment has ended, which says nothing of the others.
func (e *Engine) askFirst(t *loop.Task, check *storageCheck, reports []logReport) (judged bool) {
	if t.Since(e.checkedSince) > stuckAfter {
		e.checkedSince, e.checked = t.Now(), map[string]bool{}
	}
	asked := check.logs[0]
	p := asked.Segment.Placement
	protocol, err := e.Logs.Protocols.Loglet(p.Protocol)
	if err == nil && !e.checked[check.storage] {
		err = t.Within(stuckAfter, func(t *loop.Task) error { return protocol.CheckOpen(t, p) })
	}
	if err == nil {
		e.checked[check.storage] = true
		return true
	}
	if errors.Is(err, loglet.ErrSealed) || asked.Err != nil {
		return false
	}
	for _, l := range check.logs {
		if report := &reports[l.report]; l.Err == nil {
			report.Fault, report.SequencerFault = fmt.Sprintf("its %s segment does not answer (%v)", p.Protocol, err), true
		}
	}
	return true
}
