package headroom

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const (
	mb = 1 << 20
	// The readers want so many megabytes in each millisecond, which is more than any limit here.
	demand = 8
)

// A load is what happens in each millisecond.
type load struct {
	appends  bool
	appended int
	queued   time.Duration
	class    loglet.Class
}

func idle() (Pressure, bool) { return Pressure{}, false }

// link is the pressure of a node that waits for nothing else.
func link(queued time.Duration) Pressure { return Pressure{Link: queued} }

// run returns the megabytes a second that the readers got.
func (w load) run(t *loop.Task, l *Limiter, d time.Duration) float64 {
	sent := 0
	for range d / time.Millisecond {
		if w.appends {
			l.Appended(w.appended, true, w.queued)
		}
		for range 8 * demand {
			if l.Allow(w.class, mb/8) {
				sent += mb / 8
			}
		}
		t.Sleep(time.Millisecond)
	}
	return float64(sent) / mb / d.Seconds()
}

func TestReadersAreLimitedOnlyWhileAppendsQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, idle)
		calm := load{appends: true, queued: target / 2, class: loglet.History}
		queueing := load{appends: true, queued: 2 * target, class: loglet.History}
		require.EqualValues(t, 1000*demand, load{appends: true}.run(task, l, time.Second))
		calm.run(task, l, 3*time.Second)
		require.EqualValues(t, 1000*demand, calm.run(task, l, time.Second))

		queueing.run(task, l, time.Second)
		require.InEpsilon(t, DefaultMinShare/mb, queueing.run(task, l, time.Second), 0.2, "reads must finish")
		queueing.class = loglet.Repair
		require.EqualValues(t, 1000*demand, queueing.run(task, l, time.Second))

		calm.run(task, l, 5*time.Second)
		require.EqualValues(t, 1000*demand, calm.run(task, l, time.Second))
	})
}

func TestThereIsNoLimitOnceNoLogIsInUse(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, idle)
		load{appends: true, queued: time.Second, class: loglet.History}.run(task, l, time.Second)
		task.Sleep(memory)
		require.EqualValues(t, 1000*demand, load{class: loglet.History}.run(task, l, time.Second))
	})
}

func TestServersGetTheWholeLogHoweverLongAppendsQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, peak := New(task.Loop, idle), load{appends: true, appended: 150 * mb / 1000, queued: time.Second, class: loglet.Follow}
		peak.run(task, l, time.Second)
		require.InDelta(t, 220, peak.run(task, l, time.Second), 15)
	})
}

func TestTheShareGrowsWithTheAppends(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, peak := New(task.Loop, idle), load{appends: true, appended: 160 * mb / 1000, queued: time.Second, class: loglet.History}
		peak.run(task, l, time.Second)
		require.InEpsilon(t, 20, peak.run(task, l, time.Second), 0.2)
	})
}

func TestANodeWithoutAppendsLimitsOnlyHistory(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, func() (Pressure, bool) { return link(2 * target), true })
		require.EqualValues(t, 1000*demand, load{class: loglet.Follow}.run(task, l, time.Second))
		require.EqualValues(t, mb, l.Portion(loglet.Follow, mb))
		require.Greater(t, load{appends: true, class: loglet.Follow}.run(task, l, interval), 500.0*demand, "followers alone have lowered the limit")

		load{class: loglet.History}.run(task, l, 2*time.Second)
		require.InEpsilon(t, DefaultMinShare/mb, load{class: loglet.History}.run(task, l, time.Second), 0.2)
		require.EqualValues(t, minPortion, l.Portion(loglet.Follow, mb))

		for range 8 {
			task.Go(func(t *loop.Task) { l.Wait(t, loglet.History, mb) })
		}
		task.Sleep(time.Millisecond)
		began := task.Now()
		l.Wait(task, loglet.Follow, mb)
		require.Zero(t, task.Since(began), "a follower has waited behind readers of history")
	})
}

func TestReadersOfHistoryGetNoRateThatHasNotBeenTried(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, history := New(task.Loop, func() (Pressure, bool) { return link(0), true }), load{class: loglet.History}
		l.Allow(loglet.History, 1)
		for range 10 * time.Second / interval {
			task.Sleep(interval)
			l.Allow(loglet.History, 1)
		}
		require.Less(t, history.run(task, l, 4*interval), 64.0, "after a trickle")

		history.run(task, l, 3*time.Second)
		task.Sleep(4 * interval)
		require.Greater(t, history.run(task, l, 4*interval), 900.0*demand, "after a short pause")
		for range 2 * restartAfter / interval {
			task.Sleep(interval)
			l.Allow(loglet.Follow, 1)
		}
		require.Less(t, history.run(task, l, 4*interval), 64.0, "after a long pause")
	})
}

// The queue is not the readers' doing, and the node takes few appends itself: it serves stripes of another log.
func TestFollowersKeepUpOnAMachineThatIsShortOfProcessorTime(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, func() (Pressure, bool) { return link(2 * target), true })
		sent := map[loglet.Class]int{}
		for _, class := range []loglet.Class{loglet.Follow, loglet.History} {
			client := task.Go(func(t *loop.Task) {
				for ; ; t.Sleep(time.Millisecond) {
					l.Wait(t, class, minPortion)
					sent[class] += minPortion
				}
			})
			defer client.Cancel()
		}
		otherNodes := load{appends: true, appended: 100, class: loglet.Follow}
		otherNodes.run(task, l, 2*time.Second)
		clear(sent)
		require.InEpsilon(t, 32, otherNodes.run(task, l, time.Second), 0.2)
		require.InEpsilon(t, 32*mb, sent[loglet.Follow], 0.2)
		require.InEpsilon(t, DefaultMinShare, sent[loglet.History], 0.2)
	})
}

// Frames queue whatever is sent, and other readers of history are in line too.
func TestAFollowerThatIsFarBehindGetsWhatItClaimsAndLittleMore(t *testing.T) {
	for _, rate := range []float64{8 * mb, 4 * DefaultFollowShare} {
		looptest.Run(t, func(task *loop.Task) {
			l := New(task.Loop, func() (Pressure, bool) { return link(2 * target), true })
			sent := map[string]float64{}
			reader := func(name string, rate float64, read func(*loop.Task, Claim) bool) *loop.Task {
				return task.Go(func(t *loop.Task) {
					for ; ; t.Sleep(100 * time.Microsecond) {
						if read(t, Claim{Claimant{Name: name}, rate}) {
							sent[name] += minPortion
						}
					}
				})
			}
			client := func(t *loop.Task, c Claim) bool { l.WaitFor(t, c, minPortion); return true }
			node := func(_ *loop.Task, c Claim) bool { return l.AllowFor(c, loglet.History, minPortion) }
			defer reader("client", rate, client).Cancel()
			defer reader("node", rate, node).Cancel()
			for range 8 {
				defer reader("scans", 0, client).Cancel()
			}
			task.Sleep(3 * time.Second)
			clear(sent)
			task.Sleep(time.Second)
			for _, name := range []string{"client", "node"} {
				require.Greater(t, sent[name], 0.95*rate, name)
				require.Less(t, sent[name], 1.05*rate+2*DefaultMinShare, name)
			}
			require.Greater(t, sent["scans"], 0.5*DefaultMinShare)
		})
	}
}

// The follower at the tail may be another log's.
func TestFollowersThatAreFarBehindDoNotStarveOneAtTheTail(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, func() (Pressure, bool) { return link(2 * target), true })
		var atTail, behind float64
		repeat := func(f func(*loop.Task)) *loop.Task {
			return task.Go(func(t *loop.Task) {
				for ; ; t.Sleep(100 * time.Microsecond) {
					f(t)
				}
			})
		}
		defer repeat(func(*loop.Task) { l.Appended(1<<10, true, 2*target) }).Cancel()
		defer repeat(func(t *loop.Task) { l.Wait(t, loglet.Follow, minPortion); atTail += minPortion }).Cancel()
		for i := range uint64(12) {
			defer repeat(func(t *loop.Task) { l.WaitFor(t, Claim{Claimant{Log: i}, 12 * mb}, minPortion); behind += minPortion }).Cancel()
		}
		task.Sleep(3 * time.Second)
		atTail, behind = 0, 0
		task.Sleep(time.Second)
		require.Greater(t, atTail, 0.45*DefaultFollowShare)
		require.Greater(t, behind, 0.45*DefaultFollowShare)
	})
}

// Together their claims are more than the link carries. Either the heartbeats or the appends may be the ones to show it.
func TestFollowersThatAreFarBehindYieldToAppendsOnAFullLink(t *testing.T) {
	for _, queued := range []struct{ heartbeats, appends time.Duration }{{heartbeats: time.Second}, {appends: time.Second}} {
		looptest.Run(t, func(task *loop.Task) {
			l := New(task.Loop, func() (Pressure, bool) { return link(queued.heartbeats), true })
			var toClients, toNodes float64
			repeat := func(f func(*loop.Task)) *loop.Task {
				return task.Go(func(t *loop.Task) {
					for ; ; t.Sleep(time.Millisecond) {
						f(t)
					}
				})
			}
			defer repeat(func(*loop.Task) { l.Appended(4<<10, true, queued.appends) }).Cancel()
			for i := range uint64(24) {
				defer repeat(func(t *loop.Task) {
					l.WaitFor(t, Claim{Claimant{Name: "client", Log: i}, 6 * mb}, minPortion)
					toClients += minPortion
				}).Cancel()
				defer repeat(func(*loop.Task) {
					if l.AllowFor(Claim{Claimant{Name: "node", Log: i}, 6 * mb}, loglet.History, minPortion) {
						toNodes += minPortion
					}
				}).Cancel()
			}
			task.Sleep(3 * time.Second)
			toClients, toNodes = 0, 0
			task.Sleep(time.Second)
			require.InEpsilon(t, DefaultMinShare, toClients, 0.2)
			require.InEpsilon(t, DefaultMinShare, toNodes, 0.2)

			queued.heartbeats, queued.appends = 2*target, 2*target
			task.Sleep(7 * time.Second)
			toClients = 0
			task.Sleep(time.Second)
			require.Greater(t, toClients, 0.9*DefaultFollowShare, "once the queue has drained")
		})
	}
}

// The link carries the appends three times, and frames queue on it for as long as it is sent more.
func TestClaimsFillALinkWithoutMakingALongQueue(t *testing.T) {
	for _, followers := range []uint64{1, 4, 24} {
		looptest.Run(t, func(task *loop.Task) {
			const appends, capacity = 4 * mb, 12 * mb
			var queued, longest time.Duration
			send := func(bytes int) { queued += time.Duration(bytes) * time.Second / capacity }
			l, sent := New(task.Loop, func() (Pressure, bool) { return link(queued), true }), 0
			defer task.Every(time.Millisecond, func() {
				send(appends / 1000)
				queued, longest = max(queued-time.Millisecond, 0), max(longest, queued)
				l.Appended(appends/1000, false, 0)
			}).Cancel()
			for i := range followers {
				defer task.Go(func(t *loop.Task) {
					for ; ; sent += minPortion {
						l.WaitFor(t, Claim{Claimant{Log: i}, 1.5 * appends}, minPortion)
						send(minPortion)
					}
				}).Cancel()
			}
			task.Sleep(time.Minute)
			require.Less(t, longest, 100*time.Millisecond, "with %d followers", followers)
			require.Greater(t, sent/60, 3*appends/2, "with %d followers", followers)
		})
	}
}

func TestAChangeOfTheRelayDoesNotHideAQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, func() (Pressure, bool) { return link(0), true })
		queuedAfter := func(told time.Duration) time.Duration {
			l.Appended(1<<10, true, told)
			p, _ := l.queues()
			return p.Link
		}
		require.Equal(t, 12*target, queuedAfter(12*target))
		require.Equal(t, 12*target, queuedAfter(-5*target))
		task.Sleep(2 * drainTime)
		require.Zero(t, queuedAfter(-5*target), "an old queue would hold the readers back for good")
	})
}

func TestEvenAFewClaimsYieldToAppendsThatStarve(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, sent := New(task.Loop, func() (Pressure, bool) { return link(0), true }), 0.0
		defer task.Every(time.Millisecond, func() { l.Appended(1<<10, true, time.Second) }).Cancel()
		for i := range uint64(8) {
			defer task.Go(func(t *loop.Task) {
				for ; ; sent += minPortion {
					l.WaitFor(t, Claim{Claimant{Name: "client", Log: i}, 3 * mb}, minPortion)
				}
			}).Cancel()
		}
		task.Sleep(20 * time.Second)
		sent = 0
		task.Sleep(time.Second)
		require.InEpsilon(t, DefaultMinShare, sent, 0.2)
	})
}

// A machine that is very busy has long queues, whatever it sends.
func TestALoneFollowerKeepsItsClaimHoweverLongFramesQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, began := New(task.Loop, func() (Pressure, bool) { return link(time.Second), true }), task.Now()
		for range 36 * mb / minPortion {
			l.WaitFor(task, Claim{Rate: 12 * mb}, minPortion)
		}
		require.Less(t, task.Since(began), 4*time.Second)
	})
}

// To suspend their claims does not shorten the queues. Each is 20 MB behind a log that outruns what history gets.
func TestManyFollowersCatchUpInTurnOnAMachineThatIsVeryBusy(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const followers, logRate = 12, mb
		l, began, behind := New(task.Loop, func() (Pressure, bool) { return link(time.Second), true }), task.Now(), followers
		for i := range uint64(followers) {
			defer task.Go(func(t *loop.Task) {
				for read := 0.0; read < 20*mb+logRate*t.Since(began).Seconds(); read += minPortion {
					l.WaitFor(t, Claim{Claimant{Name: "client", Log: i}, 1.5 * logRate}, minPortion)
				}
				behind--
			}).Cancel()
		}
		task.Sleep(4 * time.Minute)
		require.Zero(t, behind)
	})
}

// A busy machine's delays stop for long enough to pass for a queue that has drained, and then come back.
func TestAReplicaMeetsOneClaimThoughDelaysComeInBursts(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		began := task.Now()
		l := New(task.Loop, func() (Pressure, bool) {
			if task.Since(began)%(200*time.Millisecond) < 50*time.Millisecond {
				return link(100 * time.Millisecond), true
			}
			return link(0), true
		})
		const seconds, eachSecond = 20, 200
		claim, sent := Claim{Claimant{Name: "node"}, 12 * mb}, 0.0
		for range seconds * eachSecond {
			l.Appended((8<<20)/eachSecond, true, 0)
			if bytes := l.PortionFor(claim, 1<<20); l.AllowFor(claim, loglet.History, bytes) {
				sent += float64(bytes)
			}
			task.Sleep(time.Second / eachSecond)
		}
		require.Greater(t, sent/seconds, 0.95*claim.Rate)
	})
}

// The node gets a processor for 10 ms in each 70, and so every frame is late by an amount that keeps changing.
func TestFollowersAllGainOnANodeThatWaitsForProcessors(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const rate, lasting = 12 * mb, 7 * time.Second
		began, sent := task.Now(), make([]float64, 4)
		queued := func() time.Duration { return 30*time.Millisecond + task.Since(began)%time.Second/6 }
		l := New(task.Loop, func() (Pressure, bool) { return Pressure{Processor: 55 * time.Millisecond, Link: queued()}, true })
		for i := range sent {
			defer task.Go(func(t *loop.Task) {
				for ; ; sent[i] += minPortion {
					l.WaitFor(t, Claim{Claimant{Read: uint64(i)}, rate}, minPortion)
				}
			}).Cancel()
		}
		for task.Since(began) < lasting {
			l.Appended(mb/2, true, queued())
			task.Sleep(10 * time.Millisecond)
			looptest.Pause(task, 60*time.Millisecond)
		}
		require.Greater(t, slices.Min(sent)/lasting.Seconds(), 0.95*rate)
	})
}

// The node that asks may have processor time to spare, and then makes no claim for a reader of a range.
func TestAReplicaThatOnlyWaitsForProcessorsLetsHistoryGainOnTheLog(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const logRate = 7 * mb
		queued := 100 * time.Millisecond
		l := New(task.Loop, func() (Pressure, bool) { return Pressure{Processor: 30 * time.Millisecond, Link: queued}, true })
		rateOver := func(lasting time.Duration) (rate float64) {
			for began := task.Now(); task.Since(began) < lasting; looptest.Pause(task, 30*time.Millisecond) {
				for range 8 {
					for l.Appended(mb/16, true, queued); l.Allow(loglet.History, minPortion); {
						rate += minPortion / lasting.Seconds()
					}
					task.Sleep(5 * time.Millisecond)
				}
			}
			return rate
		}
		rateOver(10 * time.Second)
		require.Greater(t, rateOver(5*time.Second), 1.2*logRate)

		queued = 300 * time.Millisecond
		rateOver(time.Second)
		require.Less(t, rateOver(5*time.Second), 1.1*DefaultMinShare, "its waits do not explain that queue")
	})
}

func TestHistoryYieldsToSyncsThatWaitButFollowersDoNot(t *testing.T) {
	for class, want := range map[loglet.Class]float64{loglet.History: diskFloor / mb, loglet.Follow: 1000 * demand} {
		looptest.Run(t, func(task *loop.Task) {
			var p Pressure
			l, w := New(task.Loop, func() (Pressure, bool) { return p, true }), load{appends: true, class: class}
			w.run(task, l, 2*time.Second)
			require.EqualValues(t, 1000*demand, w.run(task, l, time.Second))
			p.Disk = 2 * diskTarget
			w.run(task, l, time.Second)
			require.InEpsilon(t, want, w.run(task, l, time.Second), 0.25, class)
		})
	}
}

func TestFollowersAtTheTailAreNotHeldBackByWaitsForAProcessor(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, func() (Pressure, bool) { return Pressure{Processor: target, Link: 3 * target}, true })
		require.EqualValues(t, 1000*demand, load{appends: true, queued: 3 * target, class: loglet.Follow}.run(task, l, 2*time.Second))
	})
}
