package striped_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/loglets/striped"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A puppet is a child loglet that commits when it is told to. A stripe's ID is its index.
type puppet struct {
	loglet.Loglet
	stripes []*puppetStripe
}

type puppetStripe struct {
	loglet.Appender
	batches [][]byte
	waiting []func(error)
	sealed  bool
	closes  int
}

func (s *puppetStripe) Close() { s.closes++ }

func (s *puppetStripe) Append(batch []byte, done func(error)) {
	s.batches, s.waiting = append(s.batches, batch), append(s.waiting, done)
}

func (s *puppetStripe) answer(n int, err error) {
	for range n {
		done := s.waiting[0]
		s.waiting = s.waiting[1:]
		done(err)
	}
}

func (c *puppet) Place(r loglet.Request) (loglet.Placement, error) {
	c.stripes = append(c.stripes, new(puppetStripe))
	return loglet.Placement{ID: uint64(len(c.stripes) - 1), Members: r.Candidates[:r.Replicas]}, nil
}

func (c *puppet) Open(p loglet.Placement) loglet.Appender { return c.stripes[p.ID] }

func (c *puppet) CheckOpen(_ *loop.Task, p loglet.Placement) error {
	if c.stripes[p.ID].sealed {
		return loglet.ErrSealed
	}
	return nil
}

func (c *puppet) Seal(_ *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	s := c.stripes[p.ID]
	s.sealed = true
	return loglet.Offset(len(s.batches) - len(s.waiting)), nil
}

func (c *puppet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	for s := c.stripes[p.ID]; loglet.Offset(len(s.batches)) < length; {
		t.Sleep(time.Duration(len(c.stripes) - int(p.ID))) // The last stripe leads.
		batches, err := source(t, loglet.Offset(len(s.batches)), length)
		if err != nil {
			return err
		}
		s.batches = append(s.batches, batches...)
	}
	return nil
}

func place(t *testing.T, task *loop.Task, r loglet.Request) (*striped.Loglet, loglet.Placement, []*puppetStripe) {
	child := new(puppet)
	l := striped.New(task.Loop, "puppet", child)
	p, err := l.Place(r)
	if err != nil {
		t.Fatal(err)
	}
	return l, p, child.stripes
}

func TestNothingBeyondAGapCommitsOrIsInTheTail(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, p, stripes := place(t, task, loglet.Request{Stripes: 3})
		var answers []error
		appender := l.Open(p)
		for range 9 {
			appender.Append([]byte{1}, func(err error) { answers = append(answers, err) })
		}
		stripes[2].answer(3, nil)
		stripes[0].answer(3, nil)
		if len(answers) != 1 {
			t.Fatalf("%d appends were answered while offset 1 was missing", len(answers))
		}
		stripes[1].answer(1, nil)
		if tail, err := l.Seal(task, p); tail != 4 || err != nil {
			t.Fatalf("Seal returned %d, %v; the first gap is 4", tail, err)
		}
		stripes[1].answer(2, loglet.ErrSealed)
		if want := append(make([]error, 4), slices.Repeat([]error{loglet.ErrSealed}, 5)...); !slices.Equal(answers, want) {
			t.Fatalf("the appends were answered %v, want %v", answers, want)
		}
	})
}

func TestOneStripeStopsTheSegment(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, p, stripes := place(t, task, loglet.Request{})
		failed, appender := 0, l.Open(p)
		for range 4 {
			appender.Append([]byte{1}, func(err error) {
				if errors.Is(err, loglet.ErrSealed) {
					failed++
				}
			})
		}
		stripes[3].sealed = true
		if err := l.CheckOpen(task, p); !errors.Is(err, loglet.ErrSealed) {
			t.Errorf("CheckOpen returned %v", err)
		}
		if stripes[3].answer(1, loglet.ErrSealed); failed != 4 {
			t.Errorf("%d of 4 appends failed without waiting for the other stripes", failed)
		}
	})
}

func TestAFailureClosesEveryStripeOnce(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, p, stripes := place(t, task, loglet.Request{})
		appender := l.Open(p)
		appender.Append([]byte{1}, func(error) {})
		for _, step := range []func(){func() { stripes[0].answer(1, loglet.ErrSealed) }, appender.Close} {
			if step(); slices.ContainsFunc(stripes, func(s *puppetStripe) bool { return s.closes != 1 }) {
				t.Fatal("a stripe may still commit, or was closed twice")
			}
		}
	})
}

func TestFillReadsItsSourceOnce(t *testing.T) {
	const length = 1001
	for _, run := range []loglet.Offset{1, 3, 4, 50} {
		looptest.Run(t, func(task *loop.Task) {
			l, p, stripes := place(t, task, loglet.Request{})
			read := 0
			err := l.Fill(task, p, length, func(task *loop.Task, from, to loglet.Offset) (batches [][]byte, _ error) {
				task.Sleep(time.Millisecond)
				for offset := from; offset < min(to, from+run); offset++ {
					batches = append(batches, fmt.Append(nil, offset))
				}
				read += len(batches)
				return batches, nil
			})
			if err != nil || read != length {
				t.Fatalf("in runs of %d, Fill read %d batches for %d and returned %v", run, read, length, err)
			}
			for offset := range length {
				if got := string(stripes[offset%4].batches[offset/4]); got != fmt.Sprint(offset) {
					t.Fatalf("batch %s is in the place of batch %d", got, offset)
				}
			}
		})
	}
}

func TestPlace(t *testing.T) {
	for _, c := range []struct {
		name         string
		nodes, zones string // a letter each; a node in capitals is down
		stripes      int
		want         []string
	}{
		{"no node has two stripes if there are enough", "abcdefghijklm", "", 4, []string{"abc", "def", "ghi", "jkl"}},
		{"the sequencer is the last to get another", "abcd", "", 2, []string{"abc", "dbc"}},
		{"the load is even", "abcde", "", 4, []string{"abc", "deb", "cde", "abc"}},
		{"each stripe spans the zones", "abcd", "xyzx", 2, []string{"abc", "dbc"}},
		{"even if that is uneven", "abcde", "xyzyy", 3, []string{"abc", "dca", "eca"}},
		{"a node that is down is left out", "abcD", "", 2, []string{"abc", "bca"}},
		{"unless a stripe would be short", "abCD", "", 2, []string{"abC", "bCa"}},
	} {
		looptest.Run(t, func(task *loop.Task) {
			r := loglet.Request{Replicas: 3, Stripes: c.stripes, Zones: map[string]string{}}
			for _, node := range c.nodes {
				m := loglet.Member{Node: string(node)}
				if node >= 'a' {
					m.Incarnation = 1
				}
				r.Candidates = append(r.Candidates, m)
			}
			for i, zone := range c.zones {
				r.Zones[r.Candidates[i].Node] = string(zone)
			}
			_, p, _ := place(t, task, r)
			got := make([]string, len(p.Children))
			for i, child := range p.Children {
				for _, m := range child.Members {
					got[i] += m.Node
				}
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: got %v, want %v", c.name, got, c.want)
			}
		})
	}
}
