package health

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A pair is node a's opinion of node b, which is up in incarnation 1.
type pair struct {
	*loop.Task
	*rpctest.Network
	a       *Table
	b       Report
	changes int
}

func scenario(t *testing.T, body func(*pair)) {
	looptest.Run(t, func(task *loop.Task) {
		p := &pair{Task: task, Network: rpctest.New(task.Loop)}
		p.a = New(p.Join("a"), func() Report { return Report{Incarnation: 9} })
		p.a.SetNodes([]string{"b"})
		p.restartB()
		if task.Sleep(time.Second); !p.a.Get("a").Up || !p.a.Get("b").Up {
			t.Fatalf("after a second, a knows %+v and %+v", p.a.Get("a"), p.a.Get("b"))
		}
		last := *p.a.Get("b")
		p.a.OnChange(func() {
			b := p.a.Get("b")
			if b.Down != last.Down || b.Incarnation != last.Incarnation || b.Draining != last.Draining {
				p.changes++
			}
			last = *b
		})
		body(p)
	})
}

func (p *pair) restartB() {
	p.b.Incarnation++
	New(p.Join("b"), func() Report { return p.b }).SetNodes([]string{"a"})
}

func (p *pair) watch() { p.Every(tick, p.a.Quicken) }

// until returns how long it takes b to be down, or up.
func (p *pair) until(down bool) time.Duration {
	began := p.Now()
	for p.a.Get("b").Down != down {
		p.Sleep(time.Millisecond)
	}
	return p.Since(began)
}

// hiccup holds all frames back for a while.
func (p *pair) hiccup(d time.Duration) {
	end := p.Now().Add(d)
	p.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) { p.After(end.Sub(p.Now()), deliver) }
	p.Sleep(d + time.Second)
}

func TestALinkInUseIsMissedQuicklyAndAnIdleOneCostsLittle(t *testing.T) {
	scenario(t, func(p *pair) {
		frames := 0
		p.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) { frames++; deliver() }
		if p.Sleep(10 * time.Second); frames > 4*int(10*time.Second/idleEvery) || p.changes > 0 {
			t.Errorf("ten idle seconds took %d frames and %d changes", frames, p.changes)
		}
		p.watch()
		p.Sleep(time.Second)
		p.Isolate("b")
		if took := p.until(true); took > minTimeout+2*tick {
			t.Errorf("the silence was noticed after %v", took)
		}
		if p.a.Get("a").Reaches("b") {
			t.Error("a says that it reaches b")
		}
		p.Sleep(time.Minute)
		p.Intercept = nil
		if took := p.until(false); took > downEvery+tick {
			t.Errorf("the return was noticed after %v", took)
		}
		if p.Sleep(time.Second); p.changes != 2 || !p.a.Get("b").Returned {
			t.Errorf("after %d changes, b is %+v", p.changes, p.a.Get("b"))
		}
	})
}

func TestANodeThatCanSpeakButNotHearIsDown(t *testing.T) {
	scenario(t, func(p *pair) {
		p.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
			if from == "b" {
				deliver()
			}
		}
		p.until(true)
		if p.Sleep(time.Minute); p.changes != 1 {
			t.Errorf("a changed its mind %d times", p.changes)
		}
	})
}

// lengthenQueue makes a's frames wait a second longer with every second, up to a limit.
func (p *pair) lengthenQueue(limit time.Duration) {
	began := p.Now()
	p.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
		if from == "a" {
			p.After(min(p.Since(began), limit), deliver)
		} else {
			deliver()
		}
	}
}

func TestALinkIsNotDownWhileFramesComeOutOfItsQueue(t *testing.T) {
	scenario(t, func(p *pair) {
		p.watch()
		p.Sleep(time.Second)
		p.lengthenQueue(5 * minTimeout)
		if p.Sleep(5 * time.Second); p.changes != 0 {
			t.Errorf("a changed its mind %d times", p.changes)
		}
	})
}

func TestALinkWhoseQueueGrowsWithoutEndIsDown(t *testing.T) {
	scenario(t, func(p *pair) {
		p.watch()
		p.Sleep(time.Second)
		p.lengthenQueue(time.Hour)
		if p.Sleep(10 * time.Second); !p.a.Get("b").Down {
			t.Errorf("b is %+v", p.a.Get("b"))
		}
	})
}

func TestASlowNodeEarnsTimeoutAndLosesItAgain(t *testing.T) {
	scenario(t, func(p *pair) {
		p.watch()
		for range 10 {
			p.hiccup(3 * minTimeout / 2)
		}
		if p.changes != 2 {
			t.Errorf("ten hiccups made %d changes; only the first should count", p.changes)
		}
		p.Sleep(2 * halfLife)
		p.Isolate("b")
		if took := p.until(true); took > minTimeout+2*tick {
			t.Errorf("long afterwards, silence was noticed after %v", took)
		}
	})
}

func TestARunIsLostOnlyOnNewsThatIsFresherThanTheRun(t *testing.T) {
	scenario(t, func(p *pair) {
		p.Isolate("b")
		p.restartB()
		heardOfIncarnation2 := p.Now()
		if p.a.Lost("b", 2, heardOfIncarnation2) {
			t.Error("an old report of incarnation 1 condemned incarnation 2")
		}
		p.Intercept = nil
		if p.Sleep(2 * tick); !p.a.Lost("b", 1, heardOfIncarnation2) || p.a.Lost("b", 2, heardOfIncarnation2) || p.changes != 1 {
			t.Errorf("after the restart and %d changes, b is %+v", p.changes, p.a.Get("b"))
		}
		if p.a.Broken("b"); !p.a.Lost("b", 2, heardOfIncarnation2) || !p.a.Lost("nobody", 1, heardOfIncarnation2) {
			t.Error("a broken connection, or an unknown node, is not lost")
		}
	})
}

func TestANewRunIsNotLostBecauseTheOneBeforeItWas(t *testing.T) {
	scenario(t, func(p *pair) {
		p.Isolate("b")
		p.until(true)
		p.restartB()
		heardOfIncarnation2 := p.Now()
		if p.a.Lost("b", 2, heardOfIncarnation2) || !p.a.Lost("b", 1, heardOfIncarnation2) {
			t.Error("the silence of incarnation 1 condemned incarnation 2, or did not condemn incarnation 1")
		}
		if p.Sleep(downEvery + minTimeout); !p.a.Lost("b", 2, heardOfIncarnation2) {
			t.Error("an incarnation that never answers is not lost")
		}
	})
}

func TestALateReportDoesNotUndoANewerOne(t *testing.T) {
	scenario(t, func(p *pair) {
		p.watch()
		p.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
			if from == "b" && !p.b.Draining {
				p.After(3*tick, deliver)
			} else {
				deliver()
			}
		}
		p.Sleep(time.Second)
		p.b.Draining = true
		if p.Sleep(time.Second); p.changes != 1 || !p.a.Get("b").Draining {
			t.Errorf("after %d changes, b is %+v", p.changes, p.a.Get("b"))
		}
	})
}

func TestIdleNodesPingAtTheSameMomentsWheneverTheyMet(t *testing.T) {
	scenario(t, func(p *pair) {
		names := []string{"b"}
		for _, name := range []string{"c", "d", "e"} {
			p.Sleep(130 * time.Millisecond)
			New(p.Join(name), func() Report { return Report{Incarnation: 1} }).SetNodes([]string{"a"})
			names = append(names, name)
			p.a.SetNodes(names)
		}
		p.Sleep(time.Second)
		moments := map[time.Time]bool{}
		p.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) { moments[p.Now().Truncate(tick)] = true; deliver() }
		if p.Sleep(10 * idleEvery); len(moments) != 10 {
			t.Errorf("ten rounds of pings took %d moments", len(moments))
		}
	})
}

func TestANodeIsAloneUntilAnotherAnswersAndAStrangerIsNotAwaitedForLong(t *testing.T) {
	scenario(t, func(p *pair) {
		c := New(p.Join("c"), func() Report { return Report{Incarnation: 1} })
		if c.Alone() {
			t.Error("the only node of its cluster misses others")
		}
		p.Isolate("b")
		if c.SetNodes([]string{"a", "b"}); !c.Alone() || c.Acquainted() {
			t.Errorf("before any answer, c knows %+v", c.Get("a"))
		}
		if p.Sleep(tick); c.Alone() || c.Acquainted() {
			t.Errorf("after one answer, c knows %+v and %+v", c.Get("a"), c.Get("b"))
		}
		if p.Sleep(minTimeout + tick); c.Alone() || !c.Acquainted() {
			t.Errorf("after a silence, c knows %+v and %+v", c.Get("a"), c.Get("b"))
		}
	})
}
