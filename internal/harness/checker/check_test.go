package checker

import (
	"bytes"
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A scenario writes a history in which each thing happens after the one before.
type scenario struct {
	*Log
	history History
	clock   time.Duration
	sizes   map[AppendID]int
}

func newScenario() *scenario {
	s := &scenario{sizes: map[AppendID]int{}}
	s.Log = s.history.Log("orders")
	return s
}

func (s *scenario) now() time.Duration { s.clock++; return s.clock }

func (s *scenario) send(b Batch) AppendID {
	id := s.BeginAppend(s.now(), b)
	s.sizes[id] = b.Entries
	return id
}

func (s *scenario) acked(b Batch, position uint64) AppendID {
	id := s.send(b)
	s.EndAppend(id, s.now(), position, nil)
	return id
}

func (s *scenario) failed(b Batch, c api.Error_Code, value uint64) AppendID {
	id := s.send(b)
	s.EndAppend(id, s.now(), 0, failure(c, value))
	return id
}

func (s *scenario) lost(b Batch) AppendID { return s.failed(b, api.Error_UNKNOWN, 0) }

func (s *scenario) tail(answer *api.TailResponse) {
	s.EndTail(s.BeginTail(s.now()), s.now(), answer, nil)
}

func (s *scenario) entries(ids ...AppendID) (entries [][]byte) {
	for _, id := range ids {
		entries = append(entries, s.Entries(id, s.sizes[id], 40)...)
	}
	return entries
}

// read reads from a position, and then finds the tail.
func (s *scenario) read(from uint64, entries [][]byte) { s.readUntil(nil, from, entries) }

func (s *scenario) readUntil(err error, from uint64, entries [][]byte) {
	r := s.BeginRead(s.now(), &api.ReadRequest{From: &from})
	s.got(r, from, entries)
	s.EndRead(r, s.now(), err)
}

// got describes the entries truly, all with the same time.
func (s *scenario) got(r ReadID, from uint64, entries [][]byte) {
	spans := make([]Span, len(entries))
	for i, data := range entries {
		spans[i] = Span{Count: 1, Time: s.Epoch, BatchSize: 1}
		if e := s.identify(data); e != garbage && uint64(e.append()) < s.appends.len() {
			spans[i].BatchStart, spans[i].BatchSize = from+uint64(i)-e.index(), max(uint64(s.appends.at(uint64(e.append())).Entries), 1)
			spans[i].Fence = s.Conditions[e.append()].Fence
		}
	}
	s.Got(r, s.now(), from, entries, spans)
}

func (s *scenario) chain(segments ...*api.Segment) { s.SawChain(s.now(), s.now(), segments) }

func failure(c api.Error_Code, value uint64) error { return api.Errorf(c, "failed").With(value) }

var (
	one    = Batch{Entries: 1}
	two    = Batch{Entries: 2}
	writer = Batch{Entries: 1, Writer: 1}
)

func TestEachCheckCatchesItsLie(t *testing.T) {
	lies := []struct {
		name   string
		breaks Promise
		tell   func(s *scenario)
	}{
		{"an entry moves", FixedPosition, func(s *scenario) {
			b := s.lost(one)
			a := s.acked(one, 0)
			s.read(0, s.entries(b, a))
		}},
		{"a retry gets another position", FixedPosition, func(s *scenario) {
			a := s.acked(writer, 0)
			s.Retried(a, s.now(), s.now(), 1, nil)
		}},
		{"a failed condition passes when retried", FixedPosition, func(s *scenario) {
			a := s.failed(Batch{Writer: 1, Entries: 1, ExpectTail: new(uint64(1))}, api.Error_WRONG_TAIL, 0)
			s.Retried(a, s.now(), s.now(), 1, nil)
		}},
		{"the last entry cannot be read back", StaysReadable, func(s *scenario) {
			a := s.acked(one, 0)
			s.acked(one, 1)
			s.read(0, s.entries(a))
		}},
		{"more is trimmed than was asked", StaysReadable, func(s *scenario) {
			s.read(0, s.entries(s.acked(two, 0)))
			s.BeginTrim(s.now(), 1)
			s.readUntil(failure(api.Error_TRIMMED, 2), 1, nil)
		}},
		{"a trim happens before it is asked for", StaysReadable, func(s *scenario) {
			s.read(0, s.entries(s.acked(two, 0)))
			s.tail(&api.TailResponse{Tail: 2, TrimPoint: 2})
			s.BeginTrim(s.now(), 2)
		}},
		{"an entry is dated after its acknowledgement", TrueTime, func(s *scenario) {
			a := s.acked(one, 0)
			r := s.BeginRead(s.now(), &api.ReadRequest{})
			s.Got(r, s.now(), 0, s.entries(a), []Span{{Count: 1, Time: s.Epoch.Add(s.now()), BatchSize: 1}})
			s.EndRead(r, s.now(), nil)
		}},
		{"two readers differ", ReadersAgree, func(s *scenario) {
			a, b := s.lost(one), s.lost(one)
			s.read(0, s.entries(a))
			s.read(0, s.entries(b))
		}},
		{"a position is skipped", NoGaps, func(s *scenario) {
			s.lost(one)
			s.read(1, s.entries(s.acked(one, 1)))
		}},
		{"a reader skips", NoGaps, func(s *scenario) {
			a, b := s.acked(one, 0), s.acked(one, 1)
			s.read(0, s.entries(a, b))
			r := s.BeginRead(s.now(), &api.ReadRequest{From: new(uint64(0))})
			s.got(r, 1, s.entries(b))
			s.EndRead(r, s.now(), nil)
		}},
		{"an acknowledgement is absurd", NoGaps, func(s *scenario) { s.acked(two, 1<<64-1) }},
		{"a read is absurd", NoGaps, func(s *scenario) { s.read(1<<60, s.entries(s.lost(one))) }},
		{"a tail is absurd", NoGaps, func(s *scenario) { s.tail(&api.TailResponse{Tail: 1 << 60}) }},
		{"segments do not meet", NoGaps, func(s *scenario) {
			s.read(0, s.entries(s.acked(one, 0)))
			s.chain(&api.Segment{Number: 1, End: new(uint64(0))}, &api.Segment{Number: 2, Start: 1})
		}},
		{"a resend lands again", AtMostOnce, func(s *scenario) {
			a, b := s.lost(two), s.lost(one)
			s.read(0, s.entries(a, b, a))
		}},
		{"a token is accepted with other bytes", AtMostOnce, func(s *scenario) {
			s.Reused(s.acked(writer, 0), s.now(), s.now(), 0, nil)
		}},
		{"the deduplication table is lost", AtMostOnce, func(s *scenario) {
			s.Retried(s.acked(writer, 0), s.now(), s.now(), 0, failure(api.Error_OUT_OF_SEQUENCE, 0))
		}},
		{"a tail check misses an acknowledgement", TailCovers, func(s *scenario) {
			s.acked(one, 0)
			s.tail(&api.TailResponse{Tail: 0})
		}},
		{"a tail check misses what was read", TailCovers, func(s *scenario) {
			s.read(0, s.entries(s.lost(one)))
			s.tail(&api.TailResponse{Tail: 0})
		}},
		{"a read stops short", TailCovers, func(s *scenario) {
			a, b := s.acked(one, 0), s.acked(one, 1)
			s.read(0, s.entries(a, b))
			s.read(0, s.entries(a))
		}},
		{"a read from the trim point gets nothing", TailCovers, func(s *scenario) {
			s.acked(one, 0)
			s.EndRead(s.BeginRead(s.now(), &api.ReadRequest{}), s.now(), nil)
		}},
		{"a written position is past the tail", TailCovers, func(s *scenario) {
			s.acked(two, 0)
			s.readUntil(failure(api.Error_PAST_TAIL, 0), 1, nil)
		}},
		{"a read hangs", ReadsFinish, func(s *scenario) { s.BeginRead(s.now(), &api.ReadRequest{}) }},
		{"a tail check hangs", ReadsFinish, func(s *scenario) { s.BeginTail(s.now()) }},
		{"a follower is sent away", ReadsFinish, func(s *scenario) {
			s.EndRead(s.BeginRead(s.now(), &api.ReadRequest{Follow: true}), s.now(), nil)
		}},
		{"an append hangs", NoSilentDrop, func(s *scenario) { s.send(one) }},
		{"an acknowledged append is overwritten", NoSilentDrop, func(s *scenario) {
			s.acked(one, 0)
			s.read(0, s.entries(s.lost(one)))
		}},
		{"one position is given out twice, and trimmed", NoSilentDrop, func(s *scenario) {
			s.acked(one, 0)
			s.acked(one, 0)
			s.BeginTrim(s.now(), 1)
		}},
		{"a writer's append is skipped", NoSilentDrop, func(s *scenario) {
			s.lost(writer)
			s.read(0, s.entries(s.acked(writer, 0)))
		}},
		{"a retry is taken for the duplicate of nothing", NoSilentDrop, func(s *scenario) {
			s.Retried(s.lost(writer), s.now(), s.now(), 0, failure(api.Error_ALREADY_LANDED, 0))
		}},
		{"a bit flips", WholeEntries, func(s *scenario) {
			entries := s.entries(s.lost(one))
			entries[0][39] ^= 1
			s.read(0, entries)
		}},
		{"an entry comes from another log", WholeEntries, func(s *scenario) {
			s.read(0, s.history.Log("other").Entries(s.lost(one), 1, 40))
		}},
		{"half a batch lands", WholeEntries, func(s *scenario) { s.read(0, s.entries(s.lost(two))[:1]) }},
		{"a batch is interleaved", WholeEntries, func(s *scenario) {
			e := s.entries(s.lost(two), s.lost(one))
			s.read(0, [][]byte{e[0], e[2], e[1]})
		}},
		{"a tail is inside a batch", WholeEntries, func(s *scenario) {
			a := s.lost(two)
			s.tail(&api.TailResponse{Tail: 1})
			s.read(0, s.entries(a))
		}},
		{"a writer's appends change places", Order, func(s *scenario) {
			a, b := s.lost(writer), s.lost(writer)
			s.read(0, s.entries(b, a))
		}},
		{"an append lands before an older one", Order, func(s *scenario) {
			a, b := s.acked(one, 1), s.acked(one, 0)
			s.read(0, s.entries(b, a))
		}},
		{"a sealed segment grows", NoGhost, func(s *scenario) {
			s.chain(&api.Segment{Number: 1, End: new(uint64(0))})
			s.read(0, s.entries(s.acked(one, 0)))
			s.chain(&api.Segment{Number: 1, End: new(uint64(1))})
		}},
		{"an unconfirmed segment starts elsewhere than the one before it ends", NoGaps, func(s *scenario) {
			s.read(0, s.entries(s.acked(one, 0)))
			s.chain(&api.Segment{Number: 1, End: new(uint64(1))}, &api.Segment{Number: 2, Start: 2, Unconfirmed: true})
		}},
		{"a restore moves a boundary that the next segment had gone on from", NoGhost, func(s *scenario) {
			s.chain(&api.Segment{Number: 1, End: new(uint64(0))}, &api.Segment{Number: 2})
			s.read(0, s.entries(s.acked(one, 0)))
			s.Restored(s.now(), s.now())
			s.chain(&api.Segment{Number: 1, End: new(uint64(1))}, &api.Segment{Number: 2, Start: 1})
		}},
		{"a restore lengthens a segment whose successor had no entries", NoGhost, func(s *scenario) {
			inFlight := s.lost(one)
			s.chain(&api.Segment{Number: 1, End: new(uint64(0))}, &api.Segment{Number: 2})
			s.Restored(s.now(), s.now())
			s.chain(&api.Segment{Number: 1, End: new(uint64(1))}, &api.Segment{Number: 2, Start: 1})
			s.read(0, s.entries(inFlight))
		}},
		{"an entry below an accepted loss is gone too", StaysReadable, func(s *scenario) {
			s.acked(one, 0)
			s.acked(one, 1)
			s.GaveUp(1)
		}},
		{"a reader sees what the seal then cuts off", NoGhost, func(s *scenario) {
			s.read(0, s.entries(s.lost(one)))
			s.chain(&api.Segment{Number: 1})
			s.chain(&api.Segment{Number: 1, End: new(uint64(0))}, &api.Segment{Number: 2})
		}},
		{"a refused append lands", HonestErrors, func(s *scenario) {
			s.read(0, s.entries(s.failed(one, api.Error_REFUSED, 0)))
		}},
		{"the log is said not to exist", HonestErrors, func(s *scenario) { s.failed(one, api.Error_NO_SUCH_LOG, 0) }},
		{"the next token is out of sequence", HonestErrors, func(s *scenario) {
			s.acked(writer, 0)
			s.failed(writer, api.Error_OUT_OF_SEQUENCE, 0)
		}},
		{"a read above the trim point is trimmed", HonestErrors, func(s *scenario) {
			s.readUntil(failure(api.Error_TRIMMED, 0), 0, nil)
		}},
		{"an expected tail is ignored", ConditionsHold, func(s *scenario) {
			s.read(0, s.entries(s.acked(one, 0), s.acked(Batch{Entries: 1, ExpectTail: new(uint64(0))}, 1)))
		}},
		{"a fence is forgotten", ConditionsHold, func(s *scenario) {
			s.acked(Batch{Fence: 2}, 0)
			s.read(0, s.entries(s.acked(Batch{Entries: 1, Fence: 1}, 0)))
		}},
		{"a fence is made up", ConditionsHold, func(s *scenario) { s.failed(one, api.Error_FENCED, 7) }},
		{"a tail check shows an old fence", ConditionsHold, func(s *scenario) {
			s.read(0, s.entries(s.acked(Batch{Entries: 1, Fence: 1}, 0)))
			s.tail(&api.TailResponse{Tail: 1})
		}},
		{"a fence is seen and then undone", Linearizable, func(s *scenario) {
			s.lost(Batch{Fence: 2})
			s.failed(Batch{Entries: 1, Fence: 1}, api.Error_FENCED, 2)
			s.read(0, s.entries(s.acked(Batch{Entries: 1, Fence: 1}, 0)))
		}},
		{"a pipeline goes on after a failure", PipelineStops, func(s *scenario) {
			s.failed(Batch{Writer: 1, Entries: 1, ExpectTail: new(uint64(1))}, api.Error_WRONG_TAIL, 0)
			s.read(0, s.entries(s.lost(Batch{Writer: 1, Entries: 1, Pipelined: true})))
		}},
		{"the retry of an append that landed is stopped", HonestErrors, func(s *scenario) {
			a := s.acked(writer, 0)
			s.read(0, s.entries(a))
			s.Retried(a, s.now(), s.now(), 0, failure(api.Error_STOPPED, 0))
		}},
		{"a pipeline stops for no reason", HonestErrors, func(s *scenario) {
			s.read(0, s.entries(s.acked(writer, 0)))
			s.failed(Batch{Writer: 1, Entries: 1, Pipelined: true}, api.Error_STOPPED, 0)
		}},
		{"a stuck log stops another", NoneStopsAnother, func(s *scenario) { s.history.Violate(NoneStopsAnother, s.now(), "it was refused") }},
		{"a node crashes", ServiceResumes, func(s *scenario) { s.history.Violate(ServiceResumes, s.now(), "n1 exited") }},
		{"a lost zone stops a log", NoOutage, func(s *scenario) { s.history.Violate(NoOutage, s.now(), "no service") }},
		{"status hides a lost zone", TrueStatus, func(s *scenario) { s.history.Violate(TrueStatus, s.now(), "it is healthy") }},
	}
	caught := map[Promise]bool{}
	for _, lie := range lies {
		caught[lie.breaks] = true
		t.Run(lie.name, func(t *testing.T) {
			s := newScenario()
			lie.tell(s)
			report := s.history.Check()
			if report.Broken[lie.breaks] == 0 {
				t.Errorf("%q was not broken; found %v", lie.breaks, report.Examples)
			}
			if again := reload(t, &s.history).Check(); !reflect.DeepEqual(report, again) {
				t.Errorf("the saved history gives\n%+v, not\n%+v", again, report)
			}
		})
	}
	for _, p := range Promises {
		if !caught[p] {
			t.Errorf("nothing shows that %q can fail", p)
		}
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	s := newScenario()
	s.chain(&api.Segment{Number: 1})
	a, b := s.send(writer), s.send(writer)
	slow := s.BeginTail(s.now())
	s.EndAppend(a, s.now(), 0, nil)
	s.EndTail(slow, s.now(), &api.TailResponse{Tail: 0}, nil)
	s.chain(&api.Segment{Number: 1, End: new(uint64(1))}, &api.Segment{Number: 2, Start: 1})
	s.EndAppend(b, s.now(), 0, context.Canceled)
	s.Retried(b, s.now(), s.now(), 1, nil)
	s.Retried(a, s.now(), s.now(), 0, failure(api.Error_ALREADY_LANDED, 0))
	s.Reused(b, s.now(), s.now(), 0, failure(api.Error_TOKEN_REUSED, 0))

	late := s.lost(two)
	s.lost(one)
	s.tail(&api.TailResponse{Tail: 2})
	s.failed(Batch{Entries: 1, ExpectTail: new(uint64(2))}, api.Error_WRONG_TAIL, 4)
	s.acked(Batch{Fence: 3}, 4)
	s.failed(one, api.Error_FENCED, 3)

	s.BeginTrim(s.now(), 1)
	s.readUntil(failure(api.Error_TRIMMED, 1), 0, nil)
	s.readUntil(failure(api.Error_PAST_TAIL, 4), 5, nil)
	s.read(1, s.entries(b, late))

	want := &Report{
		Broken: map[Promise]int{}, Appends: 3, Unknown: 2, FailedConditions: 2, Retries: 3, TailChecks: 2,
		EntriesRead: 3, Trims: 1, Seals: 1, SealsInFlight: 1, CrossChecked: 8,
	}
	if got := s.history.Check(); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

// long tells of n appends, every hundredth of which raises the fence if fences is set.
func long(n uint64, fences bool) *scenario {
	s := newScenario()
	r := s.BeginRead(s.now(), &api.ReadRequest{})
	for p := range n {
		b := Batch{Writer: uint32(p%8) + 1, Entries: 1}
		if fences {
			b.Fence = p / 100
		}
		id := s.BeginAppend(s.now(), b)
		s.EndAppend(id, s.now(), p, nil)
		s.got(r, p, s.Entries(id, 1, 0))
	}
	s.EndRead(r, s.now(), nil)
	return s
}

func TestLongHistoryIsSavedAndCheckedToItsEnd(t *testing.T) {
	const n = 2*pageLen + 7
	s := long(n, true)
	s.tail(&api.TailResponse{Tail: n - 1, Fence: n / 100})
	report := reload(t, &s.history).Check()
	if report.Appends != n || report.Violations != 1 || report.Broken[TailCovers] != 1 || report.CrossChecked < maxCrossCheckCalls {
		t.Errorf("got %+v", report)
	}
}

func BenchmarkCheckTenMillionAppends(b *testing.B) {
	s := long(10_000_000, false)
	for b.Loop() {
		s.history.Check()
	}
}

func reload(t *testing.T, h *History) *History {
	t.Helper()
	var file bytes.Buffer
	if err := h.Save(&file); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(bytes.NewReader(file.Bytes()[:file.Len()-1])); err == nil {
		t.Error("a history that was cut short was loaded")
	}
	loaded, err := Load(&file)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestASearchThatRanOutOfTimeIsNotOK(t *testing.T) {
	for _, report := range []Report{{}, {Undecided: 9}, {CrossChecked: 8, Undecided: 9}} {
		if got := report.Verdict(Linearizable); got == "ok" {
			t.Errorf("%+v is %s", report, got)
		}
	}
}

func TestARestoreExcusesItsOwnChainsAndWhatWasGivenUp(t *testing.T) {
	s := newScenario()
	s.read(0, s.entries(s.acked(one, 0)))
	s.acked(one, 1)
	s.chain(&api.Segment{Number: 1, End: new(uint64(2))}, &api.Segment{Number: 2, Start: 2})
	began := s.now()
	s.chain(&api.Segment{Number: 1, End: new(uint64(1))}, &api.Segment{Number: 2, Start: 1})
	s.Restored(began, s.now())
	s.GaveUp(1)
	if report := s.history.Check(); report.Violations > 0 {
		t.Error(report.Examples)
	}
}

func TestOnlyALossExplainsAFenceThatNoEntryHas(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newScenario()
		s.read(0, s.entries(s.acked(one, 0)))
		s.lost(Batch{Entries: 1, Fence: 2})
		s.failed(Batch{Entries: 1, Fence: 1}, api.Error_FENCED, 2)
		if lost {
			s.GaveUp(1)
		}
		if report := s.history.Check(); (report.Broken[Linearizable] == 0) != lost {
			t.Errorf("with a loss %v: %v", lost, report.Examples)
		}
	}
}

func TestAPromiseThatNothingTestedIsNotOK(t *testing.T) {
	h := new(History)
	h.Probe(NoOutage)
	var file bytes.Buffer
	if err := h.Save(&file); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(&file)
	if err != nil {
		t.Fatal(err)
	}
	report := loaded.Check()
	for _, p := range Promises {
		if got := report.Verdict(p); (got == "ok") != (p == NoOutage) {
			t.Errorf("%s: %s", p, got)
		}
	}
}
