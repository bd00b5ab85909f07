package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// A service has one connection, on which it watches one key and reads it now and
// then. A key's versions count from 1, so a missed event leaves a gap.
type service struct {
	*Worker
	key  int
	conn atomic.Pointer[grpc.ClientConn]
	// version is the last that the service has seen, and it has seen all up to revision.
	version  atomic.Int64
	revision int64
}

// startServices gives keys to services by Zipf's law: about one in eight watches
// the most popular.
func (w *Worker) startServices() error {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(len(w.keys)-1))
	var starts errgroup.Group
	starts.SetLimit(64)
	for i := range w.job.Services {
		s := &service{Worker: w, key: int(popularity.Uint64())}
		w.services = append(w.services, s)
		starts.Go(func() error {
			s.reread()
			stream, err := s.connect(w.job.Endpoints[i%len(w.job.Endpoints)])
			if err == nil {
				go s.run(stream)
			}
			return err
		})
	}
	return starts.Wait()
}

func (s *service) reread() {
	r := s.getAnywhere(s.key)
	s.version.Store(r.version)
	s.revision = r.revision
}

func (s *service) connect(endpoint string) (pb.Watch_WatchClient, error) {
	conn, err := dial(endpoint, grpc.WithReadBufferSize(4<<10), grpc.WithWriteBufferSize(1<<10))
	if err != nil {
		return nil, err
	}
	if old := s.conn.Swap(conn); old != nil {
		old.Close()
	}
	return watch(context.Background(), conn, &pb.WatchCreateRequest{Key: s.keys[s.key], StartRevision: s.revision + 1, ProgressNotify: true})
}

func (s *service) run(stream pb.Watch_WatchClient) {
	for {
		s.follow(stream)
		s.meter.add(Sample{Moves: 1})
		for err := errCanceled; err != nil; {
			if stream, err = s.connect(s.job.Endpoints[rand.N(len(s.job.Endpoints))]); err != nil {
				time.Sleep(retryPause)
			}
		}
	}
}

// follow checks a watch's events until it ends.
func (s *service) follow(stream pb.Watch_WatchClient) {
	for {
		resp, err := stream.Recv()
		if err != nil {
			return
		}
		if resp.Canceled {
			s.meter.add(Sample{Compacted: 1})
			s.reread()
			return
		}
		for _, event := range resp.Events {
			if last := s.version.Swap(event.Kv.Version); event.Kv.Version != last+1 {
				s.missed("got version %d after %d", event.Kv.Version, last)
			}
			s.saw(s.key, event.Kv.ModRevision)
			if value := event.Kv.Value; len(value) == valueBytes {
				s.meter.since(&s.meter.sample.EventLags, time.UnixMicro(int64(binary.LittleEndian.Uint64(value))), 1)
			}
		}
		s.revision = resp.Header.Revision
		s.meter.add(Sample{Events: int64(len(resp.Events))})
	}
}

func (s *service) missed(format string, args ...any) {
	s.meter.add(Sample{MissedEvents: 1, Violations: []string{fmt.Sprintf("a watch of %s ", s.keys[s.key]) + fmt.Sprintf(format, args...)}})
}

// Settle checks that every service comes to see its key's last version.
func (w *Worker) Settle(stepTimeout time.Duration, _ *bool) error {
	final, deadline := map[int]int64{}, time.Now().Add(stepTimeout)
	for _, s := range w.services {
		if _, known := final[s.key]; !known {
			final[s.key] = w.getAnywhere(s.key).version
		}
		for s.version.Load() < final[s.key] && time.Now().Before(deadline) {
			time.Sleep(retryPause)
		}
		if version := s.version.Load(); version < final[s.key] {
			s.missed("ended at version %d of %d", version, final[s.key])
		}
	}
	return nil
}
