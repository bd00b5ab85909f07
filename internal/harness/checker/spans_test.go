package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
)

// A dated scenario has four entries with fence 3, in two atomic batches, whose times are 10 and 20.
type dated struct {
	*scenario
	entries [][]byte
	spans   []Span
}

func at(d time.Duration) time.Time { return time.Unix(1000, 0).Add(d) }

func newDated() *dated {
	s := &dated{scenario: newScenario()}
	s.SetClock(at(0), 5)
	s.clock = 100
	s.entries = s.scenario.entries(s.acked(Batch{Entries: 2, Fence: 3}, 0), s.acked(Batch{Entries: 2, Fence: 3}, 2))
	for p := range uint64(4) {
		s.spans = append(s.spans, Span{Count: 1, Time: at(time.Duration(10 + p/2*10)), Fence: 3, BatchStart: p / 2 * 2, BatchSize: 2})
	}
	return s
}

func (s *dated) gives(request *api.ReadRequest, from, to uint64) {
	r := s.BeginRead(s.now(), request)
	s.Got(r, s.now(), from, s.entries[from:to], s.spans[from:min(to, uint64(len(s.spans)))])
	s.EndRead(r, s.now(), nil)
}

func (s *dated) all() { s.gives(&api.ReadRequest{}, 0, 4) }

func since(d time.Duration) *api.ReadRequest { return &api.ReadRequest{Since: timestamppb.New(at(d))} }

func last(n uint64) *api.ReadRequest { return &api.ReadRequest{Last: &n} }

func TestTrueDescriptionsPass(t *testing.T) {
	s := newDated()
	s.all()
	s.gives(since(10), 0, 4)
	s.gives(since(11), 2, 4)
	s.gives(since(21), 4, 4)
	s.gives(last(3), 1, 4)
	s.gives(last(9), 0, 4)
	s.gives(last(0), 4, 4)
	s.gives(&api.ReadRequest{Last: new(uint64(2)), To: new(uint64(3)), Limit: new(uint64(1))}, 1, 2)
	s.gives(&api.ReadRequest{Limit: new(uint64(0)), Follow: true}, 0, 0)
	s.BeginTrim(s.now(), 1)
	s.gives(since(0), 1, 4)
	s.gives(last(9), 1, 4)
	require.Empty(t, s.history.Check().Examples)
}

func TestEachFalseDescriptionIsCaught(t *testing.T) {
	for name, lie := range map[string]struct {
		breaks Promise
		tell   func(*dated)
	}{
		"time falls":                   {TrueTime, func(s *dated) { s.spans[3].Time = at(19) }},
		"time is in the future":        {TrueTime, func(s *dated) { s.spans[3].Time = at(110) }},
		"readers differ on a time":     {ReadersAgree, func(s *dated) { s.all(); s.spans[3].Time = at(21) }},
		"another fence":                {ConditionsHold, func(s *dated) { s.spans[1].Fence = 2 }},
		"a batch starts elsewhere":     {WholeEntries, func(s *dated) { s.spans[1].BatchStart = 1 }},
		"a batch is too long":          {WholeEntries, func(s *dated) { s.spans[1].BatchSize = 4 }},
		"an entry has no span":         {WholeEntries, func(s *dated) { s.spans = s.spans[:3] }},
		"since begins early":           {TrueTime, func(s *dated) { s.gives(since(11), 1, 4) }},
		"since begins late":            {TrueTime, func(s *dated) { s.gives(since(20), 3, 4) }},
		"since finds nothing":          {TrueTime, func(s *dated) { s.gives(since(20), 4, 4) }},
		"the last of a stale tail":     {TailCovers, func(s *dated) { s.gives(last(2), 0, 4) }},
		"too few of the last":          {NoGaps, func(s *dated) { s.gives(last(2), 3, 4) }},
		"none of the last":             {TailCovers, func(s *dated) { s.gives(last(2), 4, 4) }},
		"a read goes beyond its limit": {ReadsFinish, func(s *dated) { s.gives(&api.ReadRequest{Limit: new(uint64(3))}, 0, 4) }},
		"a read stops short of it":     {TailCovers, func(s *dated) { s.gives(&api.ReadRequest{Limit: new(uint64(3))}, 0, 2) }},
	} {
		s := newDated()
		lie.tell(s)
		s.all()
		report := s.history.Check()
		require.Positive(t, report.Violations, name)
		require.Equal(t, report.Violations, report.Broken[lie.breaks], "%s: %v", name, report.Examples)
	}
}
