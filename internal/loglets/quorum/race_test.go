package quorum

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A stage is an open segment on replicas a, b and c, and a fourth node that appends and seals.
type stage struct {
	*loop.Task
	*rpctest.Network
	t         *testing.T
	disks     map[string]*memfs.FS
	stores    map[string]*disk.Store
	caller    *Loglet
	placement loglet.Placement
	appender  loglet.Appender
	committed int
}

func scenario(t *testing.T, body func(*stage)) {
	looptest.Run(t, func(task *loop.Task) {
		s := &stage{Task: task, Network: rpctest.New(task.Loop), t: t, disks: map[string]*memfs.FS{}, stores: map[string]*disk.Store{}}
		for _, name := range []string{"a", "b", "c"} {
			s.placement.Members = append(s.placement.Members, loglet.Member{Node: name, Incarnation: s.boot(name, memfs.New()), Copy: 1})
		}
		e := s.Join("caller")
		s.caller = New(e, health.New(e, func() health.Report { return health.Report{} }))
		if err := s.caller.Prepare(task, s.placement); err != nil {
			t.Fatal(err)
		}
		task.Sleep(time.Millisecond)
		s.appender = s.caller.Open(s.placement)
		body(s)
	})
}

// opaque are the options of a store for these tests' batches, which are any bytes.
func opaque() disk.Options {
	options := memfs.SmallOptions()
	options.Opaque = true
	return options
}

func (s *stage) boot(name string, fs *memfs.FS) (incarnation uint64) {
	store, err := disk.Open(s.Loop, fs, opaque())
	if err != nil {
		s.t.Fatal(err)
	}
	r := &Replica{Incarnation: s.NewID(), Store: store}
	r.Serve(s.Join(name), vouchtest.Trusting{})
	s.disks[name], s.stores[name] = fs, store
	return r.Incarnation
}

// only lets nothing but those replicas hear the caller.
func (s *stage) only(names ...string) {
	s.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
		if from != "caller" || slices.Contains(names, to) {
			deliver()
		}
	}
}

func (s *stage) append() {
	s.appender.Append([]byte("batch"), func(err error) {
		if err == nil {
			s.committed++
		}
	})
}

func (s *stage) expectTail(want loglet.Offset) {
	s.t.Helper()
	if tail, err := s.caller.Seal(s.Task, s.placement); tail != want || err != nil {
		s.t.Fatalf("Seal returned %d, %v; want %d", tail, err, want)
	}
}

// Acknowledgements are cumulative, so one for the second batch would vouch for the first.
func TestAReplicaThatFailedAWriteAcknowledgesNoMore(t *testing.T) {
	scenario(t, func(s *stage) {
		resize := func(capacity int64) {
			s.disks["b"].SetCapacity(capacity)
			for (s.stores["b"].Health().Err == nil) != (capacity > 0) {
				s.Sleep(time.Millisecond)
			}
		}
		resize(0)
		s.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
			if to != "c" && from != "b" { // The failure is not heard, so the appender goes on sending to b.
				deliver()
			}
		}
		s.append()
		s.Sleep(time.Millisecond)
		resize(1 << 40)
		s.only("a", "b")
		s.append()
		if s.Sleep(time.Minute); s.committed != 0 {
			t.Errorf("%d batches committed, and only a has the first", s.committed)
		}
	})
}

func TestASealThatComesDuringASyncStopsItsAcknowledgement(t *testing.T) {
	scenario(t, func(s *stage) {
		s.append()
		tail, err := s.caller.Seal(s.Task, s.placement) // It arrives right behind the batch.
		if s.Sleep(time.Minute); tail != 0 || err != nil || s.committed != 0 {
			t.Errorf("Seal returned %d, %v, and %d batches committed", tail, err, s.committed)
		}
	})
}

func TestASealCopiesWhatOnlyOneReplicaHas(t *testing.T) {
	scenario(t, func(s *stage) {
		s.only("a")
		s.append()
		s.Sleep(time.Second)
		s.only("a", "b")
		s.expectTail(1)
		s.only("b", "c")
		s.expectTail(1)
		if _, err := s.caller.Read(s.Task, s.placement, loglet.Range{To: 1, Limit: 1}); err != nil || s.committed != 0 {
			t.Errorf("without a, Read returned %v; %d batches committed", err, s.committed)
		}
	})
}

func TestAReplicaThatReturnsWithAnOlderDiskDecidesNothing(t *testing.T) {
	scenario(t, func(s *stage) {
		older := s.disks["a"].Clone()
		s.only("a", "b")
		s.append()
		s.Sleep(time.Second)
		s.boot("a", older)
		s.only("a", "c")
		if err := s.caller.CheckOpen(s.Task, s.placement); !errors.Is(err, loglet.ErrSealed) {
			t.Errorf("CheckOpen returned %v", err)
		}
		if tail, err := s.caller.Seal(s.Task, s.placement); err == nil || !strings.Contains(err.Error(), "b does not answer") {
			t.Fatalf("a and c decided %d, %v", tail, err)
		}
		s.only("a", "b", "c")
		s.expectTail(1)
	})
}

func TestAReplicaThatFallsBehindIsNamedAndPausesNothing(t *testing.T) {
	scenario(t, func(s *stage) {
		s.only("a", "c")
		s.append()
		if s.Sleep(time.Millisecond); s.committed != 1 || len(loglet.Failing(s.appender)) > 0 {
			t.Errorf("at once, %d batches committed and %q are failing", s.committed, loglet.Failing(s.appender))
		}
		if s.Sleep(2 * timeouts.ReplicaLag); !slices.Equal(loglet.Failing(s.appender), []string{"b"}) {
			t.Errorf("later, %q are failing", loglet.Failing(s.appender))
		}
	})
}

func TestAReplicaIsNotBlamedForTheTimeThatTheMajorityTook(t *testing.T) {
	scenario(t, func(s *stage) {
		delays := map[string]time.Duration{"a": 2 * timeouts.ReplicaLag, "b": 2 * timeouts.ReplicaLag, "c": 2*timeouts.ReplicaLag + timeouts.ReplicaLag/2}
		s.Intercept = func(_, to string, _ rpc.Frame, deliver func()) { s.After(delays[to], deliver) }
		s.append()
		if s.Sleep(2*timeouts.ReplicaLag + timeouts.ReplicaLag/4); s.committed != 1 || len(loglet.Failing(s.appender)) > 0 {
			t.Errorf("%d batches committed and %q are failing", s.committed, loglet.Failing(s.appender))
		}
	})
}

func TestOnlyAWindowIsOutToAReplicaThatIsBehindAndTheRestFollows(t *testing.T) {
	scenario(t, func(s *stage) {
		s.caller.RelayAbove = math.MaxInt32
		var held []func()
		s.Intercept = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "b" && len(f.Blobs) > 0 {
				held = append(held, deliver)
			} else {
				deliver()
			}
		}
		const size, window = 1 << 20, maxOutBytes >> 20
		for range window + 2 {
			s.appender.Append(make([]byte, size), func(error) { s.committed++ })
		}
		if s.Sleep(timeouts.ReplicaLag / 4); s.committed != window+2 || len(held) != window {
			t.Fatalf("%d batches committed and %d went to b", s.committed, len(held))
		}
		s.Intercept = nil
		for _, deliver := range held {
			deliver()
		}
		if s.Sleep(2 * timeouts.ReplicaLag); len(loglet.Failing(s.appender)) > 0 {
			t.Errorf("%q never caught up", loglet.Failing(s.appender))
		}
	})
}

func TestAFollowersReadWaitsBrieflyForTheLastReplicaToGetTheBatch(t *testing.T) {
	for late, want := range map[time.Duration][]string{arrivalWait / 4: {"c"}, time.Minute: {"c", "b"}} {
		scenario(t, func(s *stage) {
			s.caller.usualRead[loglet.Follow][readMethod.Lane] = time.Second // No hedge comes first.
			var asked []string
			s.Intercept = func(_, to string, f rpc.Frame, deliver func()) {
				_, _, method, _ := f.Parse()
				if string(method) == readMethod.Name {
					asked = append(asked, to)
				}
				if string(method) == appendMethod.Name && to == "c" {
					s.After(late, deliver)
				} else {
					deliver()
				}
			}
			s.append()
			began := s.Now()
			_, err := s.caller.Read(s.Task, s.placement, loglet.Range{To: 1, Limit: 1, Priority: loglet.Priority{Class: loglet.Follow}})
			if err != nil || !slices.Equal(asked, want) || s.Since(began) > 2*arrivalWait {
				t.Errorf("with c %v late, the read asked %v, took %v and returned %v", late, asked, s.Since(began), err)
			}
		})
	}
}
