package client

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// withLossMarks is [virtually] with nodes that tell of losses, as those of 0.2.0 do.
func withLossMarks(t *testing.T, test func(*testing.T, *fakeCluster, *Log)) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 3, 0)
		f.locked(func() { f.lossMark = 1 })
		log := f.dial(t).Log("log")
		appendOne(t, log)
		time.Sleep(leastLossOutage + time.Second)
		test(t, f, log)
	})
}

// acceptLoss has the log forget its writers, and the spares of the first node say so.
func (f *fakeCluster) acceptLoss() {
	f.forgetWriters()
	f.locked(func() {
		f.lossMark++
		for tell := range f.watches {
			go (*tell)(f.nodes[0].endpoint)
		}
	})
	synctest.Wait()
}

// questionsOfWriters counts how often a writer has asked whether the log knows it.
func (f *fakeCluster) questionsOfWriters() (n int) {
	for _, request := range f.received() {
		if request.Batches[0].Sequence == math.MaxUint64 {
			n++
		}
	}
	return n
}

// Both of the client's machines lose power just after an answer, and a program accepts the loss as soon as a node lets it.
func TestAnIdleWritersAppendDoesNotExpireInALossThatNoNodeCanTellOf(t *testing.T) {
	for name, accepted := range map[string]time.Duration{"after the loss": leastLossOutage, "in the outage": leastLossOutage + 2*ms} {
		t.Run(name, func(t *testing.T) {
			withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
				appendOne(t, log)
				f.nodes[0].frozen.shut()
				f.nodes[1].frozen.shut()
				time.AfterFunc(accepted, f.forgetWriters)
				time.Sleep(leastLossOutage + ms)
				appendOne(t, log)
			})
		})
	}
}

func TestAnAppendAfterALossDoesNotExpireThoughTheNodesTellOfLosses(t *testing.T) {
	for name, lose := range map[string]func(*fakeCluster){
		"the spare tells": (*fakeCluster).acceptLoss,
		"the spare has died, and the next has another mark": func(f *fakeCluster) {
			f.nodes[1].stop()
			f.acceptLoss()
			time.Sleep(time.Second)
		},
		"the spare has just died": func(f *fakeCluster) {
			f.nodes[1].stop()
			f.nodes[2].frozen.shut()
			f.acceptLoss()
			time.AfterFunc(ms, f.nodes[2].frozen.open)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
				lose(f)
				f.nodes[0].holding.shut() // The first attempt goes unanswered, as in a failover.
				time.AfterFunc(time.Second, func() { f.nodes[0].frozen.shut(); f.declareLost(f.nodes[0]) })
				appendOne(t, log)
			})
		})
	}
}

// The machines of both of the client's connections have lost power, so neither connection has broken, and the watch looks open.
func TestAnAppendAfterALossDoesNotExpireThoughTheSpareIsSilentlyDead(t *testing.T) {
	withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		time.Sleep(3 * time.Second)
		f.forgetWriters()
		f.locked(func() { f.lossMark++ })
		appendOne(t, log)
	})
}

func (*fakeNode) Identify(context.Context, *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	return &api.IdentifyResponse{ClusterVersion: 2}, nil
}

// AcceptLoss is as quick as a real node's can be.
func (n *fakeNode) AcceptLoss(context.Context, *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	time.Sleep(leastLossOutage)
	n.cluster.forgetWriters()
	return &api.AcceptLossResponse{From: 2, To: 100}, nil
}

func TestAnAppendJustAfterTheQuickestLossDoesNotExpire(t *testing.T) {
	withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
		operator, err := Dial([]string{f.nodes[2].endpoint}, WithDialer(f.dialInMemory))
		must(t, err)
		defer operator.Close()
		appendOne(t, log)
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		_, err = operator.Log("log").AcceptLoss(t.Context(), 0, 0)
		must(t, err)
		appendOne(t, log)
	})
}

// The machines are dead before the append begins, so a question would have kept it unsent.
func TestAnAppendThatBeginsInTheOutageBeforeALossDoesNotExpire(t *testing.T) {
	withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		time.AfterFunc(leastLossOutage, f.forgetWriters)
		appendOne(t, log)
	})
}

func TestABusyWritersAppendDoesNotExpireInTheOutageBeforeALoss(t *testing.T) {
	if knownbug.Open(t, "silent-spare-hides-loss", ": expired") {
		return
	}
	withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
		appendOne(t, log)
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		time.AfterFunc(leastLossOutage, f.forgetWriters)
		appendOne(t, log)
	})
}

func TestAnAppendWaitsBehindOneThatMayBeCaughtInALoss(t *testing.T) {
	for _, outage := range []time.Duration{leastLossOutage + time.Second, 10 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) { appendInAnOutageThatEndsInALoss(t, outage) })
	}
}

func appendInAnOutageThatEndsInALoss(t *testing.T, outage time.Duration) {
	withLossMarks(t, func(t *testing.T, f *fakeCluster, log *Log) {
		l := newNumberedWriter(t, log.client, Independent())
		l.send(2 * busySends) // A quiet writer would hold its next batch back anyway.
		l.flush()
		f.nodes[0].holding.shut()
		l.send(1)
		time.Sleep(outage)
		l.send(1)
		time.Sleep(time.Second)
		f.acceptLoss()
		f.nodes[0].frozen.shut()
		f.declareLost(f.nodes[0])
		l.flushFails(ErrExpired)
		wantError(t, l.errs[2*busySends], ErrExpired)
		must(t, l.errs[2*busySends+1])
	})
}

// Thousands of writers come out of an outage together, and each round trip then waits behind the others' backlogs.
func TestTheAnswerToAResentBatchSparesAWriterItsQuestion(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		l := &numberedWriter{t: t, w: log.NewWriter(), sent: []string{""}, positions: []uint64{0}}
		l.send(1)
		l.flush()
		f.nodes[0].holding.shut()
		for range 10 {
			l.send(1)
			time.Sleep(time.Second)
		}
		f.nodes[0].stop()
		if l.wantAllLanded(f); f.questionsOfWriters() != 0 {
			t.Error("it has asked")
		}
	})
}

// A node that answers by itself knows only of the last minute.
func TestAWriterThatWasIdleForLongAsksTheSequencer(t *testing.T) {
	for idle, want := range map[time.Duration]bool{api.MaxAskIdle - time.Second: true, api.MaxAskIdle: false} {
		virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
			w := log.NewWriter()
			for _, pause := range []time.Duration{idle, 0} {
				if _, err := w.Append(t.Context(), Batch{Entries: [][]byte{[]byte("entry")}}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(pause)
			}
			requests := f.received()
			if got := requests[len(requests)-2]; got.Batches[0].Sequence != math.MaxUint64 || got.OnlyAsks != want {
				t.Errorf("after %v the writer sent %v", idle, got)
			}
		})
	}
}
