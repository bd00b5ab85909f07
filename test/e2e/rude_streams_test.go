package e2e

// Requests share pooled buffers, pollers and credit. These streams take every way out of that path while others stay on it.

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// A rudeEntry names an entry by its stream and its place there. Its bytes follow from that and its size.
type rudeEntry struct{ stream, index uint64 }

func (e rudeEntry) bytes(size int) []byte {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.stream), e.index)
	return bytes.Repeat(name, 1+size/len(name))
}

// rudeStreams is what the streams of one test were told.
type rudeStreams struct {
	*secureCluster
	streams atomic.Uint64

	mu           sync.Mutex
	acknowledged map[uint64]rudeEntry
	// forbidden entries were sent after every node had confirmed that their token was revoked.
	forbidden map[rudeEntry]bool
}

func (r *rudeStreams) answers() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.acknowledged)
}

// visit makes one append stream, and ends it in a random way.
func (r *rudeStreams) visit(t *testing.T, token accessToken, revoked *atomic.Bool) {
	raw, err := net.DialTimeout("tcp", r.Endpoints()[randtest.N(len(r.Endpoints()))], maxOutage)
	if err != nil {
		return
	}
	defer raw.Close()
	_ = raw.SetDeadline(time.Now().Add(maxOutage))
	_ = raw.(*net.TCPConn).SetLinger(0)
	trust := r.trust.Clone()
	trust.ServerName, trust.NextProtos = "127.0.0.1", []string{"h2"}
	conn, stream := tls.Client(raw, trust), r.streams.Add(1)
	call := api.Log_AppendStream_FullMethodName + "\x00authorization\x00Bearer " + token.text
	if _, err := conn.Write(slices.Concat([]byte(directPreface), directFrame(1, len(call), []byte(call)))); err != nil {
		return
	}
	heard := make(chan struct{})
	go func() { defer close(heard); r.listen(t, conn, stream) }()
	defer func() { <-heard }()

	for index, requests := uint64(0), 1+randtest.N(40); requests > 0; requests-- {
		request := &api.AppendStreamRequest{Log: "orders", Independent: true}
		for range []int{0, 1, 1, 1, 2, 30}[randtest.N(6)] {
			entry := rudeEntry{stream, index}
			request.Batches, index = append(request.Batches, &api.Batch{Entries: [][]byte{entry.bytes(randtest.N(16 << randtest.N(11)))}}), index+1
			if revoked.Load() {
				r.mu.Lock()
				r.forbidden[entry] = true
				r.mu.Unlock()
			}
		}
		message, _ := proto.Marshal(request)
		if randtest.N(8) == 0 {
			message = append(message, field(15, make([]byte, randtest.N(1<<20)))...)
		}
		frame := directFrame(2, len(message), message)
		switch randtest.N(100) {
		case 0, 1: // The connection is reset in the middle of a message.
			_, _ = conn.Write(frame[:randtest.N(len(frame))])
			raw.Close()
		case 2: // Good batches come before bytes that do not parse.
			frame = directFrame(2, len(message)+1, append(message, 0xff))
		case 3:
			frame[0] = 9
		case 4, 5, 6, 7, 8, 9:
			time.Sleep(randtest.N(100 * time.Millisecond))
		}
		if _, err := conn.Write(frame); err != nil {
			return
		}
	}
	if _, _ = conn.Write(directFrame(3, 0, nil)); randtest.N(4) == 0 {
		raw.Close()
	}
}

const directPreface = "switchyard direct 1\r\n\r\n\n"

// listen notes a stream's answers, until its status.
func (r *rudeStreams) listen(t *testing.T, conn net.Conn, stream uint64) {
	in, header, index := bufio.NewReader(conn), make([]byte, 5), uint64(0)
	_, _ = in.Discard(len(directPreface))
	for {
		if _, err := io.ReadFull(in, header); err != nil || header[0] != 2 {
			return
		}
		payload, response := make([]byte, binary.LittleEndian.Uint32(header[1:])), new(api.AppendStreamResponse)
		if _, err := io.ReadFull(in, payload); err != nil || !assert.NoError(t, proto.Unmarshal(payload, response)) {
			return
		}
		r.mu.Lock()
		for _, outcome := range response.Outcomes {
			if outcome.Error == nil {
				other, taken := r.acknowledged[outcome.Position]
				assert.False(t, taken, "position %d was given to %v and to %v", outcome.Position, other, rudeEntry{stream, index})
				r.acknowledged[outcome.Position] = rudeEntry{stream, index}
			}
			index++
		}
		r.mu.Unlock()
	}
}

// readRudeEntries checks that each entry is whole, and returns their names.
func readRudeEntries(ctx context.Context, t *testing.T, log *client.Log, options ...client.ReadOption) (entries []rudeEntry) {
	for entry, err := range log.Read(ctx, options...) {
		if ctx.Err() != nil || !assert.NoError(t, err) || !assert.GreaterOrEqual(t, len(entry.Data), 16) {
			break
		}
		e := rudeEntry{binary.BigEndian.Uint64(entry.Data), binary.BigEndian.Uint64(entry.Data[8:])}
		if !assert.True(t, bytes.Equal(e.bytes(len(entry.Data)-1), entry.Data), "the entry at position %d has bytes of another", entry.Position) {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

func TestStreamsThatEndRudelyOrAreRevokedHarmNoOther(t *testing.T) {
	const visitors, rounds, stepEntries = 48, 4, 3000
	r := &rudeStreams{secureCluster: startSecure(t, localcluster.Config{Nodes: 5}), acknowledged: map[uint64]rudeEntry{}, forbidden: map[rudeEntry]bool{}}
	orders := r.createLog(t, "orders", &api.Layout{})

	var followers sync.WaitGroup
	defer followers.Wait()
	following, stopFollowing := context.WithCancel(t.Context())
	defer stopFollowing()
	followed, reader := make([][]rudeEntry, 3), r.issue(t, "reader", "read:orders")
	for i := range followed {
		log := r.as(t, reader.option()).Log("orders")
		followers.Go(func() { followed[i] = readRudeEntries(following, t, log, client.Follow()) })
	}

	for round := range rounds {
		func() {
			var (
				visiting      sync.WaitGroup
				over, revoked atomic.Bool
			)
			defer visiting.Wait()
			defer over.Store(true)
			steady, doomed := r.issue(t, "steady", "append:orders"), r.issue(t, fmt.Sprint("doomed", round), "append:orders")
			for i := range visitors {
				visiting.Go(func() {
					for !over.Load() {
						if i%4 == 0 {
							r.visit(t, doomed, &revoked)
						} else {
							r.visit(t, steady, new(atomic.Bool))
						}
					}
				})
			}
			appendMore := func() {
				goal := r.answers() + stepEntries
				await(t, "more entries are acknowledged", func() bool { return r.answers() > goal })
			}
			appendMore()
			await(t, "every node confirms a revocation", func() bool { return len(r.revoke(t, doomed)) == 0 })
			revoked.Store(true)
			swap(t, orders, []string{"striped", "quorum"}[round%2])
			appendMore()
			sequencer := r.Node(openSegment(t, orders).Sequencer)
			freeze(t, sequencer)
			appendMore()
			require.NoError(t, sequencer.Signal(syscall.SIGCONT))
		}()
	}

	last := rudeEntry{}.bytes(api.MaxBatchBytes - 1)
	for _, node := range r.Nodes() {
		require.True(t, node.Running(), node.Name)
		must(r.as(t, r.issue(t, "last", "append:orders").option(), node.Endpoint).Log("orders").Append(bounded(t), last))(t)
	}
	log := readRudeEntries(bounded(t), t, orders)
	stopFollowing()
	followers.Wait()
	for _, entries := range followed {
		require.NotEmpty(t, entries)
		n := min(len(entries), len(log))
		require.True(t, slices.Equal(log[:n], entries[:n]), "a follower got other entries than the log has")
	}
	require.NotEmpty(t, r.acknowledged)
	require.NotEmpty(t, r.forbidden)
	for position, want := range r.acknowledged {
		require.Less(t, position, uint64(len(log)))
		require.Equal(t, want, log[position], "at position %d", position)
	}
	next := map[uint64]uint64{}
	for position, e := range log {
		require.False(t, r.forbidden[e], "position %d was sent with a revoked token", position)
		if e.stream != 0 {
			require.Equal(t, next[e.stream], e.index, "stream %d, at position %d", e.stream, position)
			next[e.stream]++
		}
	}
	t.Logf("%d streams; %d entries, of which %d were acknowledged; %d sent too late", r.streams.Load(), len(log), len(r.acknowledged), len(r.forbidden))
}
