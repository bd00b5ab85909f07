package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// A frozen node accepts a connection and never answers, so the attempt at it takes its whole timeout.
func TestAClientThatWasIdleSinceAFailureGetsPastTwoFrozenNodes(t *testing.T) {
	for idle := 500 * ms; idle < 8*time.Second; idle += time.Second {
		t.Run(idle.String(), func(t *testing.T) {
			virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[1].stop()
				synctest.Wait()
				f.nodes[0].stop()
				time.Sleep(idle)
				f.nodes[2].frozen.shut()
				f.nodes[3].frozen.shut()
				takes(t, 0, 3*time.Second, func() { appendOne(t, log) })
			})
		})
	}
}

// The outage is one of silent nodes this time, so that nothing tells the frozen ones from those that are back.
func TestAClientGetsPastTwoFrozenNodesSoonAfterALongPauseOfAll(t *testing.T) {
	for pause := 15 * time.Second; pause < 35*time.Second; pause += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f := startInMemory(t, 5, 0)
			for i, n := range f.nodes {
				if n.frozen.shut(); i < 3 {
					time.AfterFunc(pause, n.frozen.open)
				}
			}
			takes(t, pause, pause+2*overdueAfter+maxConnectPause, func() { _, err := f.dial(t).Log("log").Tail(t.Context()); must(t, err) })
		})
	}
}

func TestAClientReachesNodesThatAllTakeLongToGreetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 5, 0)
		log := f.dialWith(t, WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
			conn, err := f.dialInMemory(ctx, endpoint)
			late := &lateConn{Conn: conn}
			late.gate.shut()
			time.AfterFunc(maxConnectTimeout-time.Second, late.gate.open)
			return late, err
		})).Log("log")
		_, err := log.Tail(bounded(t))
		must(t, err)
	})
}

// A lateConn gives nothing to read while its gate is shut.
type lateConn struct {
	net.Conn
	gate gate
}

func (c *lateConn) Read(b []byte) (int, error) {
	c.gate.pass()
	return c.Conn.Read(b)
}

func (c *lateConn) Close() error {
	defer c.gate.open()
	return c.Conn.Close()
}

func TestAClientGetsPastTwoFrozenNodesSoonAfterALongCut(t *testing.T) {
	for cut := 15 * time.Second; cut < 35*time.Second; cut += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f, mended := startInMemory(t, 5, 0), time.Now().Add(cut)
			f.nodes[3].frozen.shut()
			f.nodes[4].frozen.shut()
			log := f.dialWith(t, InOrder(), WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				if !sleep(ctx, time.Until(mended)) {
					return nil, ctx.Err()
				}
				return f.dialInMemory(ctx, endpoint)
			})).Log("log")
			takes(t, cut, cut+10*time.Second, func() { _, err := log.Tail(t.Context()); must(t, err) })
		})
	}
}

func TestAClientGetsPastEightFrozenNodesSoonAfterALongPauseOfAll(t *testing.T) {
	if knownbug.Open(t, "silent-endpoints-tried-in-turn", "and should take from") {
		return
	}
	for pause := 15 * time.Second; pause < 45*time.Second; pause += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f := startInMemory(t, 11, 0)
			for i, n := range f.nodes {
				if n.frozen.shut(); i < 3 {
					time.AfterFunc(pause, n.frozen.open)
				}
			}
			takes(t, pause, pause+10*time.Second, func() { _, err := f.dial(t).Log("log").Tail(t.Context()); must(t, err) })
		})
	}
}
