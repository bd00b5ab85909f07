package main

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// probeRate is how many probes to make a second.
const probeRate = 200

var probeKey = []byte("/probe")

// A prober times a put from when it is sent until a watch on every replica that is
// up has reported it. Its worker's pacer makes the puts.
type prober struct {
	*Worker
	mu      sync.Mutex
	changed sync.Cond
	reached map[*grpc.ClientConn]int64
}

func (w *Worker) startProber() *prober {
	p := &prober{Worker: w, reached: map[*grpc.ClientConn]int64{}}
	p.changed.L = &p.mu
	for _, conn := range w.conns {
		go func() {
			for {
				p.follow(conn)
				time.Sleep(retryPause)
			}
		}()
	}
	return p
}

func (p *prober) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.changed.Broadcast()
}

func (p *prober) follow(conn *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := watch(ctx, conn, &pb.WatchCreateRequest{Key: probeKey})
	if err != nil {
		return
	}
	defer p.update(func() { delete(p.reached, conn) })
	for {
		resp, err := stream.Recv()
		if err != nil || resp.Canceled {
			return
		}
		p.update(func() { p.reached[conn] = resp.Header.Revision })
	}
}

func (p *prober) probe(time.Time) {
	sent := time.Now()
	var resp *pb.PutResponse
	p.persist(func(conn *grpc.ClientConn) (err error) {
		resp, err = pb.NewKVClient(conn).Put(context.Background(), &pb.PutRequest{Key: probeKey, Value: p.value})
		return err
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.reached) > 0 && slices.Min(slices.Collect(maps.Values(p.reached))) < resp.Header.Revision {
		p.changed.Wait()
	}
	p.meter.since(&p.meter.sample.Probes, sent, 1)
}
