package kafka

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"github.com/switchyard-log/switchyard/client"
)

// These bound one connection.
const (
	maxPipelined = 64   // requests, which have up to maxPartitions in all
	maxLogs      = 4096 // that it ever names, since its client keeps a handle for each

	idleTimeout     = 10 * time.Minute // as in Kafka
	transferTimeout = 30 * time.Second // for one request or response to cross the network
	callTimeout     = 20 * time.Second // which is within the time that Kafka's clients wait
)

// A connection has one goroutine that reads and handles requests, and one that waits for the
// answers to appends. Appends are pipelined. Any other request waits until all are answered.
type connection struct {
	*gateway
	ctx    context.Context
	hangUp context.CancelCauseFunc

	socket net.Conn
	in     *bufio.Reader
	small  []byte // holds each request that is not large
	out    []byte

	cluster    *client.Client
	logs       map[string]*client.Log
	producers  map[string]*producer // by topic
	strays     map[string]int       // by topic: how many batches have had errStray since the last that was a producer's first
	following  map[string]*follower // by topic
	histories  map[string]int32     // by topic: the leader epoch in which it last got or committed a group's offset
	fetchable  signal               // a follower has more
	background sync.WaitGroup       // the followers, and the check of the access token

	mayRenumber atomic.Bool // see [mayRenumber]
}

func (g *gateway) newConnection(ctx context.Context, socket net.Conn) *connection {
	c := &connection{
		gateway: g, socket: socket, fetchable: make(signal, 1),
		logs: map[string]*client.Log{}, producers: map[string]*producer{}, strays: map[string]int{}, following: map[string]*follower{},
		histories: map[string]int32{},
	}
	c.ctx, c.hangUp = context.WithCancelCause(ctx)
	return c
}

func (g *gateway) serve(ctx context.Context, socket net.Conn) {
	c := g.newConnection(ctx, socket)
	context.AfterFunc(c.ctx, func() { socket.Close() })
	if g.TLS != nil {
		c.socket = tls.Server(socket, g.TLS())
	}
	c.in = bufio.NewReader(c.socket)

	var err error
	if g.TLS != nil {
		err = c.authenticate(socket)
	} else {
		c.cluster, err = g.Dial("")
	}
	if err == nil {
		err = c.handleAll()
	}
	c.hangUp(err)
	if c.cluster != nil {
		c.cluster.Close()
	}
	for topic := range c.following {
		c.unfollow(topic)
	}
	c.background.Wait()

	err = context.Cause(c.ctx)
	if _, network := errors.AsType[*net.OpError](err); !network && !errors.Is(err, io.EOF) && ctx.Err() == nil {
		g.warn("closed a connection", "from", socket.RemoteAddr(), "why", err)
	}
}

// handleAll returns once the requests have ended, and every append among them is answered or has timed out.
func (c *connection) handleAll() error {
	var unanswered sync.WaitGroup
	replies, room := make(chan func(), maxPipelined), semaphore.NewWeighted(maxPartitions)
	go func() {
		for reply := range replies {
			reply()
			unanswered.Done()
		}
	}()
	defer unanswered.Wait()
	defer close(replies)
	defer func() {
		for _, p := range c.producers {
			p.abandon()
		}
	}()
	for c.ctx.Err() == nil {
		r, release, err := c.read(idleTimeout, maxProduceBytes)
		if err != nil {
			return err
		}
		if produce, ok := r.body.(*kmsg.ProduceRequest); ok {
			partitions := partitionsIn(produce)
			_ = room.Acquire(context.WithoutCancel(c.ctx), partitions) // The earlier requests end with the connection.
			await, id := c.produce(produce), r.id
			unanswered.Add(1)
			replies <- func() {
				c.respond(id, await())
				room.Release(partitions)
			}
		} else {
			unanswered.Wait()
			c.respond(r.id, c.handle(r.body))
		}
		release()
	}
	return nil
}

func (c *connection) handle(request kmsg.Request) kmsg.Response {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	switch r := request.(type) {
	case *kmsg.ApiVersionsRequest:
		c.mayRenumber.Store(mayRenumber(r.ClientSoftwareName))
		return listVersions(r)
	case *kmsg.MetadataRequest:
		return c.metadata(ctx, r)
	case *kmsg.CreateTopicsRequest:
		return c.createTopics(ctx, r)
	case *kmsg.InitProducerIDRequest:
		return c.initProducer(ctx, r)
	case *kmsg.FetchRequest:
		return c.fetch(ctx, r)
	case *kmsg.ListOffsetsRequest:
		return c.listOffsets(ctx, r)
	case *kmsg.OffsetForLeaderEpochRequest:
		return c.endOfEpoch(ctx, r)
	case *kmsg.DeleteRecordsRequest:
		return c.deleteRecords(ctx, r)
	case *kmsg.FindCoordinatorRequest:
		return c.findCoordinator(r)
	case *kmsg.JoinGroupRequest:
		return c.join(r)
	case *kmsg.SyncGroupRequest:
		return c.sync(ctx, r)
	case *kmsg.HeartbeatRequest:
		return c.heartbeat(ctx, r)
	case *kmsg.LeaveGroupRequest:
		return c.leave(ctx, r)
	case *kmsg.OffsetCommitRequest:
		return c.commit(ctx, r)
	case *kmsg.OffsetFetchRequest:
		return c.committed(ctx, r)
	case *kmsg.SASLHandshakeRequest:
		return &kmsg.SASLHandshakeResponse{Version: r.Version, ErrorCode: kerr.IllegalSaslState.Code}
	}
	c.hangUp(fmt.Errorf("%s is out of place", kmsg.NameForKey(request.Key())))
	return nil
}

// read returns the next request, which is valid until release is called.
func (c *connection) read(patience time.Duration, most int) (r request, release func(), err error) {
	var prefix [4]byte
	c.socket.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.ReadFull(c.in, prefix[:]); err != nil {
		return r, nil, err
	}
	size := int64(binary.BigEndian.Uint32(prefix[:]))
	var frame []byte
	switch {
	case size > int64(most):
		return r, nil, fmt.Errorf("a request of %d bytes is over the limit of %d, or the caller does not speak Kafka's protocol as this port does", size, most)
	case size > maxSmallBytes:
		if err := c.requestBytes.Acquire(c.ctx, size); err != nil {
			return r, nil, err
		}
		frame, release = make([]byte, size), func() { c.requestBytes.Release(size) }
	default:
		c.small = append(c.small[:0], make([]byte, size)...)
		frame, release = c.small, func() {}
	}
	c.socket.SetReadDeadline(time.Now().Add(transferTimeout))
	if _, err = io.ReadFull(c.in, frame); err == nil {
		r, err = decodeRequest(frame)
	}
	if err != nil {
		release()
	}
	return r, release, err
}

// respond sends a response, unless it is nil.
func (c *connection) respond(id int32, response kmsg.Response) {
	if response == nil || c.ctx.Err() != nil {
		return
	}
	c.out = appendResponse(c.out[:0], id, response)
	c.socket.SetWriteDeadline(time.Now().Add(transferTimeout))
	if _, err := c.socket.Write(c.out); err != nil {
		c.hangUp(err)
	}
}

// log returns the handle on a log. The goroutine that reads requests is the only caller.
func (c *connection) log(name string) *client.Log {
	if c.logs[name] == nil {
		if c.logs[name] = c.cluster.Log(name); len(c.logs) > maxLogs {
			c.hangUp(fmt.Errorf("it has named over %d topics and groups", maxLogs))
		}
	}
	return c.logs[name]
}
