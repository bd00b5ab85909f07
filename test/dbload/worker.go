package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/rpc"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	valueBytes = 1000
	retryPause = 20 * time.Millisecond
	// runLength is how many requests in a row go to one replica, and so share system calls.
	runLength = 32
)

// A Job is what one worker is for.
type Job struct {
	Endpoints []string
	Keys      int
	// Batch is how many puts go in one request, which is a transaction if there are several.
	Batch int
	// Services is how many services to run, each with its own connection.
	Services int
	// Probe makes the puts probes, which measure how soon one is visible on every replica.
	Probe bool
}

// A Load is requests to all the endpoints in turn. Puts choose keys evenly, and so
// do reads, unless they are a service's.
type Load struct {
	// Puts and reads a second. The loop is open: a wait counts from when a request was due.
	PutRate, ReadRate float64
	// Callers that each make one request after another.
	Putters, Readers int
}

// A Worker is a process that makes load. The director calls its exported methods.
type Worker struct {
	job      Job
	meter    meter
	keys     [][]byte
	value    []byte
	conns    []*grpc.ClientConn
	turn     atomic.Uint64
	services []*service

	// The newest revision that this process has seen from any replica, of the
	// database and of each key. A linearizable read that starts later is no older.
	revision atomic.Int64
	modified []atomic.Int64

	puts, reads *pacer
	stopCallers context.CancelFunc
	callers     sync.WaitGroup
}

type pipes struct {
	io.ReadCloser
	io.Writer
}

func serveWorker() error {
	debug.SetGCPercent(300) // The load's own pauses would count as the database's.
	runtime.GOMAXPROCS(min(runtime.NumCPU(), coresPerProcess))
	if err := rpc.Register(&Worker{stopCallers: func() {}}); err != nil {
		return err
	}
	rpc.ServeConn(pipes{os.Stdin, os.Stdout})
	return nil
}

func dial(endpoint string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, append(opts,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(4<<20), grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1}, MinConnectTimeout: time.Minute}),
	)...)
}

// keyOf scatters consecutive numbers over the keys.
func keyOf(i int) []byte { return fmt.Appendf(nil, "/config/%08x", uint32(i)*2654435761) }

func randomValue() []byte {
	value := make([]byte, valueBytes)
	rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

// Start returns once every service is watching.
func (w *Worker) Start(job Job, _ *bool) error {
	w.job, w.value, w.modified = job, randomValue(), make([]atomic.Int64, job.Keys)
	for i := range job.Keys {
		w.keys = append(w.keys, keyOf(i))
	}
	for _, endpoint := range job.Endpoints {
		conn, err := dial(endpoint)
		if err != nil {
			return err
		}
		conn.Connect()
		w.conns = append(w.conns, conn)
	}
	put := w.put
	if job.Probe {
		put = w.startProber().probe
	}
	w.puts, w.reads = startPacer(&w.meter, job.Batch, put), startPacer(&w.meter, 1, w.read)
	return w.startServices()
}

// Set replaces the load. It returns once the callers of the last one have finished.
func (w *Worker) Set(load Load, _ *bool) error {
	w.stopCallers()
	w.callers.Wait()
	w.puts.set(load.PutRate / float64(w.job.Batch))
	w.reads.set(load.ReadRate)
	var ctx context.Context
	ctx, w.stopCallers = context.WithCancel(context.Background())
	for i := range load.Putters + load.Readers {
		request := w.read
		if i < load.Putters {
			request = w.put
		}
		w.callers.Go(func() {
			for ctx.Err() == nil {
				request(time.Now())
			}
		})
	}
	return nil
}

// Drain stops the load, and waits until all of it is answered.
func (w *Worker) Drain(bool, *bool) error {
	err := w.Set(Load{}, nil)
	w.puts.drain()
	w.reads.drain()
	return err
}

// Take returns what has happened since the last call.
func (w *Worker) Take(_ bool, sample *Sample) error {
	*sample = w.meter.take()
	return nil
}

// persist makes a request of one replica after another until it succeeds.
func (w *Worker) persist(request func(*grpc.ClientConn) error) {
	next := int(w.turn.Add(1)/runLength) % len(w.conns)
	for failures := 1; request(w.conns[next]) != nil; failures++ {
		if next = rand.N(len(w.conns)); failures > len(w.conns) {
			time.Sleep(retryPause)
		}
	}
}

func (w *Worker) put(due time.Time) {
	first := rand.N(len(w.keys) - w.job.Batch + 1)
	value := slices.Clone(w.value) // It begins with the time, for the watches.
	binary.LittleEndian.PutUint64(value, uint64(time.Now().UnixMicro()))
	var ops []*pb.RequestOp
	for _, key := range w.keys[first:][:w.job.Batch] {
		ops = append(ops, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}})
	}
	var resp interface{ GetHeader() *pb.ResponseHeader }
	w.persist(func(conn *grpc.ClientConn) (err error) {
		if kv := pb.NewKVClient(conn); len(ops) == 1 {
			resp, err = kv.Put(context.Background(), ops[0].GetRequestPut())
		} else {
			resp, err = kv.Txn(context.Background(), &pb.TxnRequest{Success: ops})
		}
		return err
	})
	for i := range ops {
		w.saw(first+i, resp.GetHeader().Revision)
	}
	w.meter.since(&w.meter.sample.Puts, due, len(ops))
}

// read reads on behalf of a service, if the worker has any.
func (w *Worker) read(due time.Time) {
	key := rand.N(len(w.keys))
	if len(w.services) > 0 {
		s := w.services[rand.N(len(w.services))]
		key = s.key
		if _, err := w.get(s.conn.Load(), key); err == nil {
			w.meter.since(&w.meter.sample.Reads, due, 1)
			return
		}
	}
	w.getAnywhere(key)
	w.meter.since(&w.meter.sample.Reads, due, 1)
}

// A reading is a key as it was at a revision.
type reading struct{ revision, version int64 }

func (w *Worker) getAnywhere(key int) (r reading) {
	w.persist(func(conn *grpc.ClientConn) (err error) {
		r, err = w.get(conn, key)
		return err
	})
	return r
}

// get makes a linearizable read, and checks it.
func (w *Worker) get(conn *grpc.ClientConn, key int) (reading, error) {
	seen, seenOfKey := w.revision.Load(), w.modified[key].Load()
	resp, err := pb.NewKVClient(conn).Range(context.Background(), &pb.RangeRequest{Key: w.keys[key]})
	if err != nil {
		return reading{}, err
	}
	r, modified := reading{revision: resp.Header.Revision}, int64(0)
	if len(resp.Kvs) > 0 {
		r.version, modified = resp.Kvs[0].Version, resp.Kvs[0].ModRevision
	}
	if r.revision < seen || modified < seenOfKey {
		w.meter.add(Sample{StaleReads: 1, Violations: []string{fmt.Sprintf(
			"%s read %s as of %d at revision %d, after %d and %d had been seen", conn.Target(), w.keys[key], modified, r.revision, seenOfKey, seen)}})
	}
	w.saw(key, modified)
	raise(&w.revision, r.revision)
	return r, nil
}

func (w *Worker) saw(key int, modified int64) {
	raise(&w.modified[key], modified)
	raise(&w.revision, modified)
}

func raise(mark *atomic.Int64, to int64) {
	for old := mark.Load(); old < to && !mark.CompareAndSwap(old, to); old = mark.Load() {
	}
}

var errCanceled = errors.New("the watch was canceled")

// watch returns once the replica has created the watch.
func watch(ctx context.Context, conn *grpc.ClientConn, req *pb.WatchCreateRequest) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: req}}); err != nil {
		return nil, err
	}
	created, err := stream.Recv()
	if created.GetCanceled() {
		err = errCanceled
	}
	return stream, err
}
