package grpcapi

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// loadWindow is for how long the logs are watched, to learn how fast they grow now.
const loadWindow = 200 * time.Millisecond

// warnOfCapacity fails if a protocol could not carry a log beside those that it has already. A swap
// would succeed at once, and the appends would then queue for longer and longer. With withHistory the
// log's sealed segments are to move too, and a protocol that they fill stops every log that is on it.
func (s *Server) warnOfCapacity(t *loop.Task, name, protocol string, withHistory bool) error {
	limited, ok := s.Engine.Logs.Protocols[protocol].(loglet.Limited)
	if !ok {
		return nil
	}
	log, err := s.Engine.Logs.Latest(t, name)
	if err != nil {
		return err
	}
	capacity, logs := limited.Capacity(), []*virtuallog.Log{log}
	var stored uint64
	if withHistory {
		tail, _ := s.tailOf(t, log)
		stored = tail.Bytes
	}
	for c, segment := range s.Engine.Repairer.Segments(t) {
		on := segment.Placement.Protocol == protocol
		if segment.End != nil && (on || withHistory && c.Name == name && segment.Placement.Protocol != api.ArchiveProtocol) {
			stored += segment.End.Bytes
		} else if other := s.Engine.Logs.Get(c.Name); on && other != nil && other != log {
			logs = append(logs, other)
		}
	}
	if stored > capacity.Bytes {
		return unconfirmed("%s holds %s in all, and would have %s before log %q had appended anything: its logs would stop",
			protocol, humanize.IBytes(capacity.Bytes), humanize.IBytes(stored), name)
	}
	if log.Chain.Open().Placement.Protocol == protocol {
		return nil // It carries that load already.
	}
	var own, all uint64
	_ = loop.Each(t, logs, func(t *loop.Task, _ int, l *virtuallog.Log) error {
		rate := s.throughput(t, l)
		all += rate
		if l == log {
			own = rate
		}
		return nil
	})
	if all > capacity.BytesPerSecond {
		return unconfirmed("%s carries about %s/s in all, but log %q takes %s/s now, and its other logs %s/s: appends would queue, and their latency would grow",
			protocol, humanize.IBytes(capacity.BytesPerSecond), name, humanize.IBytes(own), humanize.IBytes(all-own))
	}
	return nil
}

// throughput measures the bytes a second that a log commits. It is zero for one that does not answer.
func (s *Server) throughput(t *loop.Task, log *virtuallog.Log) uint64 {
	if _, exact := s.tailOf(t, log); !exact {
		return 0
	}
	began, first, before := t.Now(), log.Chain.Open().Number, log.CommitPoint().Bytes
	t.Sleep(loadWindow)
	s.tailOf(t, log)
	bytes := log.CommitPoint().Bytes
	for number := first; number < log.Chain.Open().Number; number++ {
		if rolled := log.Chain.Segment(number); rolled != nil {
			bytes += rolled.End.Bytes
		}
	}
	return uint64(float64(bytes-min(before, bytes)) / t.Since(began).Seconds())
}
