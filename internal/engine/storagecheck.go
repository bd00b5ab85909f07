package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An idle log shows no fault until a client meets it, so a status report asks its loglet as a tail check would.
// Segments that are stored in the same place are reached or not reached together, so only one of them is asked.
type storageCheck struct {
	storage string // see appendStorage
	logs    []checkedLog
	// fault says why the storage has failed the check, if it has.
	fault string
}

type checkedLog struct {
	*sequencer.Sequencer
	report int // the index of its logReport
}

type storageChecks struct {
	all       []*storageCheck
	byStorage map[string]*storageCheck
}

func (s *storageChecks) add(own *sequencer.Sequencer, report int) (storage string) {
	if s.byStorage == nil {
		s.byStorage = map[string]*storageCheck{}
	}
	key := appendStorage(make([]byte, 0, 128), own.Segment.Placement)
	check := s.byStorage[string(key)]
	if check == nil {
		storage = string(key)
		check = &storageCheck{storage: storage}
		s.byStorage[storage], s.all = check, append(s.all, check)
	}
	check.logs = append(check.logs, checkedLog{own, report})
	return check.storage
}

// proxies has, for each storage, the one dormant log that is checked on behalf of the others there, which a report does not visit.
type proxies struct {
	byStorage map[string]*sequencer.Sequencer
	ended     int
}

// choose returns the proxy for a storage. If that has none, the candidate becomes it.
func (p *proxies) choose(storage string, candidate *sequencer.Sequencer) *sequencer.Sequencer {
	if p.byStorage == nil {
		p.byStorage = map[string]*sequencer.Sequencer{}
	}
	p.byStorage[storage] = cmp.Or(p.byStorage[storage], candidate)
	return p.byStorage[storage]
}

// premise changes whenever a proxy's segment has ended, so that the logs which it stood for are visited again.
func (p *proxies) premise() string {
	before := len(p.byStorage)
	maps.DeleteFunc(p.byStorage, func(_ string, proxy *sequencer.Sequencer) bool { return proxy.Err != nil })
	p.ended += before - len(p.byStorage)
	return strconv.Itoa(p.ended)
}

// reportByProxy reports the dormant logs whose storage has failed its check.
func (e *Engine) reportByProxy(t *loop.Task, checks *storageChecks) (reports []logReport) {
	if !slices.ContainsFunc(checks.all, func(check *storageCheck) bool { return check.fault != "" }) {
		return nil
	}
	for i, log := range e.Sequencers.Sequenced() {
		t.Breathe(i)
		own := e.Sequencers.Sequencer(log)
		if own == nil || !own.Dormant() {
			continue
		}
		if check := checks.byStorage[string(appendStorage(nil, own.Segment.Placement))]; check != nil && check.fault != "" {
			reports = append(reports, logReport{Name: log.Name(), Node: e.Name, Fault: check.fault, SequencerFault: true})
		}
	}
	return reports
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
	check.fault = fmt.Sprintf("its %s segment does not answer (%v)", p.Protocol, err)
	for _, l := range check.logs {
		if report := &reports[l.report]; l.Err == nil {
			report.Fault, report.SequencerFault = check.fault, true
		}
	}
	return true
}
