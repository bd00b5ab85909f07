package configdb_test

// Each replica times leases by itself. They must still end on time while the replicas lag, and not
// while the log keeps their holders from renewing.

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// leaseAKey puts a key with a lease, and returns a channel that gives the time at which it vanished.
func leaseAKey(t *testing.T, c *clientv3.Client, lease clientv3.LeaseID) <-chan time.Time {
	ctx := testContext(t)
	put := must(c.Put(ctx, "leased", "v", clientv3.WithLease(lease)))(t)
	events, gone := c.Watch(ctx, "leased", clientv3.WithRev(put.Header.Revision+1)), make(chan time.Time, 1)
	go func() {
		if resp := <-events; len(resp.Events) > 0 {
			gone <- time.Now()
		}
	}()
	return gone
}

// etcd asks its leader, which is also the one that ends the lease. So a lease lasts at least as long as TimeToLive says.
func TestALeaseLastsAsLongAsTimeToLiveSays(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		const ttl = 15
		c := connect(t, serve(t, log, configdb.Config{}))
		lease := must(c.Grant(ctx, ttl))(t).ID
		gone := leaseAKey(t, c, lease)
		time.Sleep((ttl - 4) * time.Second)

		restarted := connect(t, serve(t, log, configdb.Config{}))
		asked := time.Now()
		said := time.Duration(must(restarted.TimeToLive(ctx, lease))(t).TTL) * time.Second
		lasted := max(0, (<-gone).Sub(asked))
		require.GreaterOrEqual(t, lasted, said, "TimeToLive said %v, and the lease ended %v later", said, lasted)
	})
}

// A laggingConn delivers all that it reads, in order, a fixed time late.
type laggingConn struct {
	net.Conn
	delivered net.Conn
}

func (c laggingConn) Read(p []byte) (int, error) { return c.delivered.Read(p) }

func (c laggingConn) Close() error {
	c.delivered.Close()
	return c.Conn.Close()
}

func lagBy(lag func() time.Duration) client.Option {
	return client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := bubbletest.Dial(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		type packet struct {
			data []byte
			due  time.Time
		}
		packets := make(chan packet, 1024)
		in, out := net.Pipe()
		go func() {
			defer close(packets)
			for {
				data := make([]byte, 32<<10)
				n, err := conn.Read(data)
				if err != nil {
					return
				}
				packets <- packet{data[:n], time.Now().Add(lag())}
			}
		}()
		go func() {
			defer in.Close()
			for p := range packets {
				time.Sleep(time.Until(p.due))
				in.Write(p.data)
			}
		}()
		return laggingConn{conn, out}, nil
	})
}

// journal/configdb.md has all twelve replicas 0.4 to 0.9 s behind at peak, on separate machines.
func TestALeaseEndsWhileEveryReplicaLagsByHalfASecond(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t)
		name, lagFrom := newLog(t, cluster.Client()).Name(), time.Now().Add(5*time.Second)
		lag := func() time.Duration {
			if time.Now().After(lagFrom) {
				return 550 * time.Millisecond
			}
			return 0
		}
		var c *clientv3.Client
		for range 3 {
			c = connect(t, serve(t, cluster.Client(lagBy(lag)).Log(name), configdb.Config{}))
		}
		time.Sleep(time.Until(lagFrom))
		gone := leaseAKey(t, c, must(c.Grant(testContext(t), 3))(t).ID)

		for began := time.Now(); time.Since(began) < 30*time.Second; {
			must(c.Put(testContext(t), "other", "the database takes writes, so a holder could renew"))(t)
			select {
			case <-gone:
				return
			default:
			}
		}
		t.Fatal("a lease of 3 s, which nobody has renewed, still has its key after 30 s")
	})
}

// docs/configdb.md: "if it falls due while the log is out of reach for half a second or more, its holder gets two seconds to renew once the log is back."
func TestALeaseThatFallsDueLateInAnOutageGetsItsGrace(t *testing.T) {
	t.Parallel()
	cluster, link := switchyardtest.Start(t), new(cable)
	c := connect(t, serve(t, newLog(t, cluster.Client(client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := bubbletest.Dial(ctx, endpoint)
		return cableConn{conn, link}, err
	}))), configdb.Config{LogTimeout: testTimeout}))
	const ttl = 10
	lease := must(c.Grant(testContext(t), ttl))(t).ID
	granted := time.Now()
	gone := leaseAKey(t, c, lease)

	link.Lock()
	time.Sleep(time.Until(granted.Add(ttl*time.Second + 100*time.Millisecond)))
	back := time.Now()
	link.Unlock()
	require.GreaterOrEqual(t, (<-gone).Sub(back), 2*time.Second, "the time that the holder had to renew, after an outage that ended just after the lease fell due")
}

// Full disks hold appends up, and leave tail checks alone.
func TestALeaseThatFallsDueWhileOnlyAppendsAreBlockedGetsItsGrace(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var appends gate
		hold := grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, opts...)
			if err == nil && strings.Contains(method, "Append") {
				stream = heldStream{stream, &appends}
			}
			return stream, err
		})
		c := connect(t, serve(t, newLog(t, bubbletest.Start(t).Client(client.WithDialOptions(hold))), configdb.Config{}))
		const ttl = 10
		lease := must(c.Grant(testContext(t), ttl))(t).ID
		gone := leaseAKey(t, c, lease)

		appends.Lock()
		_, err := c.Get(testContext(t), "leased")
		time.Sleep((ttl + 1) * time.Second)
		back := time.Now()
		appends.Unlock()
		require.NoError(t, err, "a linearizable read")
		require.GreaterOrEqual(t, (<-gone).Sub(back), 2*time.Second, "the time that the holder had to renew")
	})
}

type heldStream struct {
	grpc.ClientStream
	gate *gate
}

func (s heldStream) SendMsg(m any) error {
	s.gate.pass()
	return s.ClientStream.SendMsg(m)
}

func TestALeaseOutlastsItsReplicasReconnectionAfterAnOutage(t *testing.T) {
	t.Parallel()
	cluster, links := switchyardtest.Start(t), [2]cable{}
	name := newLog(t, cluster.Client()).Name()
	var replicas []*clientv3.Client
	for i := range links {
		replicas = append(replicas, connect(t, serve(t, cluster.Client(client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
			conn, err := bubbletest.Dial(ctx, endpoint)
			return cableConn{conn, &links[i]}, err
		})).Log(name), configdb.Config{})))
	}
	const ttl = 8
	lease := must(replicas[0].Grant(testContext(t), ttl))(t).ID
	gone := leaseAKey(t, replicas[0], lease)
	links[0].Lock()
	links[1].Lock()
	defer links[1].Unlock()
	time.Sleep((ttl + 1) * time.Second)
	back := time.Now()
	links[0].Unlock()
	require.GreaterOrEqual(t, (<-gone).Sub(back), 10*time.Second, "the time that the other replica had to connect again")
}
