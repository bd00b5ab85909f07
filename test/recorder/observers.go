//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func (r *rig) startObservers() {
	observe := r.observers.Go
	for i := range r.logs {
		log := uint8(i)
		observe(func() { r.tailChecker(Call{Log: log, Kind: Checker, Node: anyNode}) })
		observe(func() { r.auditor(log) })
		observe(func() { r.chainWatcher(log) })
		r.follow(Call{Log: log, Kind: Follower, Node: anyNode}, nil)
		if log != mainLog || !r.fewReaders {
			r.follow(Call{Log: log, Kind: Follower, Node: anyNode, GRPC: true}, nil)
		}
		for n := range nodes {
			observe(func() { r.tailChecker(Call{Log: log, Kind: Checker, Node: int8(n), GRPC: true}) })
		}
		r.writers.Go(func() { r.swapper(log) })
		if log != sideLog {
			observe(func() { r.trimmer(log) })
		}
	}
	for n := range nodes {
		observe(func() { r.tailChecker(Call{Log: mainLog, Kind: Checker, Node: int8(n)}) })
		observe(func() { r.statusWatcher(n) })
		log := uint8(mainLog)
		if r.fewReaders {
			log = briefLog
		}
		r.follow(Call{Log: log, Kind: Follower, Node: int8(n), GRPC: n%2 == 1}, nil)
	}
	r.follow(Call{Log: sideLog, Kind: HTTP}, nil)
	r.startShards()
	if !r.fewReaders {
		r.follow(Call{Log: mainLog, Kind: Sleeper, Node: anyNode}, func(ctx context.Context) {
			if rand.N(2000) == 0 {
				pause(r.load, rand.N(15*time.Second))
			}
		})
	}
	for i := range r.ranged {
		r.writers.Go(func() { r.rangedReader(i) })
	}
}

func (r *rig) keepTail(ctx context.Context, t Tail, bounds *api.TailResponse, err error) *api.TailResponse {
	r.end(ctx, &t.Call, err)
	t.Tail, t.TrimPoint, t.Fence = bounds.GetTail(), bounds.GetTrimPoint(), bounds.GetFence()
	keep(r, &r.rec.Tails, t)
	if err != nil {
		return nil
	}
	if tail := &r.logs[t.Log].tail; t.Tail > tail.Load() {
		tail.Store(t.Tail)
	}
	return bounds
}

func (r *rig) checkTail(ctx context.Context, c *client.Client, like Call) *api.TailResponse {
	t := Tail{Call: r.begin(like)}
	bounds, err := r.log(c, like.Log).Bounds(ctx)
	return r.keepTail(ctx, t, bounds, err)
}

func (r *rig) bareTail(conns *bare, like Call) *api.TailResponse {
	// It waits out most freezes, since the answer that a node gives as it wakes is the likeliest to be stale.
	timeout := 6 * time.Second
	if like.Kind != Checker {
		timeout = 300 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(r.watch, timeout)
	defer cancel()
	t := Tail{Call: r.begin(like)}
	bounds, err := api.NewLogClient(conns.to(int(like.Node))).Tail(ctx, &api.TailRequest{Log: r.rec.Logs[like.Log].Name})
	conns.after(int(like.Node), &Call{Code: api.AsError(err).GetCode()})
	return r.keepTail(ctx, t, bounds, err)
}

func (r *rig) tailChecker(like Call) {
	var conns bare
	defer conns.close()
	c := r.dial(like)
	defer c.Close()
	every := 100 * time.Millisecond
	if like.Log == mainLog {
		every = 20 * time.Millisecond
	}
	for pause(r.watch, about(every)) {
		if like.Node == anyNode {
			r.checkTail(r.watch, c, like)
		} else if like.GRPC {
			r.bareTail(&conns, like)
		} else { // Short deadlines put fresh checks before a node that is frozen or cut off.
			ctx, cancel := context.WithTimeout(r.watch, 700*time.Millisecond)
			r.checkTail(ctx, c, like)
			cancel()
		}
	}
}

func newRead(like Call) *Read {
	return &Read{Call: like, From: none, To: none, Last: none, Limit: none, Jumped: none}
}

// take notes an entry, and reports whether it came in its turn.
func (read *Read) take(position uint64, e *Entry, data []byte) bool {
	if read.Tags != nil {
		read.Positions = append(read.Positions, position)
	} else if len(read.Digests) == 0 {
		read.First = position
	} else if position != read.next() {
		read.Jumped = int64(position)
		return false
	}
	e.digest(data)
	read.Digests = append(read.Digests, e.Digest)
	return true
}

// mark notes a reader's progress, at most twenty times a second.
func (read *Read) mark(asked, at Time) {
	if n := len(read.Marks); n > 0 && at-read.Marks[n-1].Asked < 50*time.Millisecond {
		read.Marks[n-1].At, read.Marks[n-1].Next = at, read.next()
	} else {
		read.Marks = append(read.Marks, Mark{asked, at, read.next()})
	}
}

// read makes a read with the Go client. It gives each entry to got, and then calls it with nil after each chunk.
func (r *rig) read(ctx context.Context, c *client.Client, read *Read, got func(e *Entry, data []byte)) {
	options := []client.ReadOption{client.Borrow()}
	for _, o := range []struct {
		value  int64
		option func(uint64) client.ReadOption
	}{{read.From, client.From}, {read.To, client.To}, {read.Last, client.Last}, {read.Limit, client.Limit}} {
		if o.value != none {
			options = append(options, o.option(uint64(o.value)))
		}
	}
	if read.Since != 0 {
		options = append(options, client.Since(time.UnixMicro(read.Since)))
	}
	if read.Follow {
		options = append(options, client.Follow())
	}
	if read.Tags != nil {
		options, read.First = append(options, client.WithTags(read.Tags...)), uint64(read.From)
	}
	read.Start = r.now()
	asked := read.Start
	log := r.log(c, read.Log)
	if read.Kind == CopyReader {
		log = c.Log(r.copyOf(read.Log))
	}
	var failed error
chunks:
	for chunk, err := range log.ReadChunks(ctx, options...) {
		if failed = err; err != nil {
			break
		}
		at := r.now()
		for in := range chunk.All() {
			e := Entry{Time: in.Time.UnixMicro(), Fence: in.Fence, Generation: in.Generation, BatchStart: in.BatchStart, BatchEnd: in.BatchEnd, Tag: in.Tag}
			if !read.take(in.Position, &e, in.Data) {
				break chunks
			} else if got != nil {
				got(&e, in.Data)
			}
		}
		if read.Tags != nil {
			read.Passed = chunk.Next() - read.First
		}
		read.mark(asked, at)
		if got != nil {
			got(nil, nil)
		}
		asked = r.now()
	}
	r.end(ctx, &read.Call, failed)
	read.Marks = append(read.Marks, Mark{asked, read.End, read.next()})
}

// httpRead is read over HTTP, at one node.
func (r *rig) httpRead(ctx context.Context, read *Read, got func(e *Entry, data []byte)) {
	query := url.Values{"follow": {strconv.FormatBool(read.Follow)}}
	for name, value := range map[string]int64{"from": read.From, "to": read.To, "last": read.Last, "limit": read.Limit} {
		if value != none {
			query.Set(name, fmt.Sprint(value))
		}
	}
	if read.Since != 0 {
		query.Set("since", time.UnixMicro(read.Since).UTC().Format(time.RFC3339Nano))
	}
	read.Start = r.now()
	body, err := r.request(ctx, read.Call, "GET", "entries?"+query.Encode(), "", nil)
	if err == nil {
		defer body.Close()
	}
	for lines := json.NewDecoder(body); err == nil; {
		var line struct {
			failure
			Position, Fence, Generation uint64
			Text                        string
			Base64                      []byte
			Time                        time.Time
			BatchStart                  uint64 `json:"batch_start"`
			BatchEnd                    uint64 `json:"batch_end"`
		}
		if err = lines.Decode(&line); err == nil {
			err = line.err()
		}
		e := Entry{Time: line.Time.UnixMicro(), Fence: line.Fence, Generation: line.Generation, BatchStart: line.BatchStart, BatchEnd: line.BatchEnd}
		if err != nil || !read.take(line.Position, &e, append(line.Base64, line.Text...)) {
			break
		}
		read.mark(r.now(), r.now())
		if got != nil {
			got(nil, nil)
		}
	}
	if err == io.EOF { // A body that is cut gives another error.
		err = nil
	}
	r.end(ctx, &read.Call, err)
}

type follower struct {
	like    Call
	next    atomic.Uint64
	overdue atomic.Bool
}

// follow starts a follower at position 0. If it has naps, which it is offered after each chunk, it has a cursor too.
func (r *rig) follow(like Call, nap func(context.Context), tags ...uint64) {
	f := &follower{like: like}
	keep(r, &r.followers, f)
	c, cursor := r.dial(like), ""
	if nap != nil {
		cursor = fmt.Sprint("reader-", r.writerCount.Add(1))
		if !r.setCursor(c, like.Log, cursor, 0) {
			void("the first cursor could not be set")
		}
		r.observers.Go(func() {
			for pause(r.watch, time.Second) {
				r.setCursor(c, like.Log, cursor, f.next.Load())
			}
		})
	}
	r.observers.Go(func() {
		defer c.Close()
		for more := true; more; more = pause(r.watch, 50*time.Millisecond) {
			read := newRead(like)
			read.From, read.Follow, read.Cursor, read.Tags = int64(f.next.Load()), true, cursor, tags
			got := func(e *Entry, _ []byte) {
				if e == nil {
					f.next.Store(read.next())
					if nap != nil {
						nap(r.watch)
					}
				}
			}
			if like.Kind == HTTP {
				read.Node = int8(rand.N(nodes))
				ctx, cancel := context.WithTimeout(r.watch, about(3*time.Second))
				r.httpRead(ctx, read, got)
				cancel()
			} else {
				r.read(r.watch, c, read, got)
			}
			if read.Code == api.Error_TRIMMED || read.Code == api.Error_LOST {
				f.next.Store(read.Value)
			} else if read.Jumped != none {
				f.next.Store(uint64(read.Jumped))
			}
			read.Unfinished = f.overdue.Load()
			keep(r, &r.rec.Reads, *read)
		}
	})
}

// awaitFollowers waits until every follower has reached the tail, or marks those that do not.
func (r *rig) awaitFollowers() {
	var tails []uint64
	for i, l := range r.logs {
		_, _ = briefly(func(ctx context.Context) (any, error) {
			return r.checkTail(ctx, r.admin, Call{Log: uint8(i), Kind: Operator, Node: anyNode}), nil
		})
		tails = append(tails, l.tail.Load())
	}
	deadline := r.now() + patience
	for _, f := range r.followers {
		for f.next.Load() < tails[f.like.Log] && !f.overdue.Load() && (f.like.Node == anyNode || f.like.Kind == HTTP || !r.gone.has(int(f.like.Node))) {
			f.overdue.Store(r.now() > deadline)
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// rangedReader reads ranges near the tail, the trim point and anywhere between, the last entries, and those since a time.
func (r *rig) rangedReader(i int) {
	like := Call{Kind: Ranged, Node: anyNode, GRPC: i%6 == 1}
	c := r.dial(like)
	defer c.Close()
	for r.rest(60 * time.Millisecond) {
		like.Log = uint8(rand.N(len(r.logs)))
		read, l := newRead(like), r.logs[like.Log]
		trimmed, tail := int64(l.trimmed.Load()), int64(l.tail.Load())
		length := int64(1) << rand.N(9)
		from := max(0, []int64{trimmed - 20, tail - 30, trimmed + rand.N(max(tail-trimmed, 1))}[rand.N(3)]+rand.N[int64](40))
		switch rand.N(5) {
		case 0:
			read.From, read.Limit = from, length
		case 1:
			read.Last = length
		case 2:
			read.Since, read.Limit = time.Now().Add(-rand.N(time.Second<<rand.N(7))).UnixMicro(), length
		case 3:
			read.From = max(tail-length, 0)
		default:
			read.From, read.To = from, from+length
		}
		if i < r.ranged-3 {
			r.read(r.drain, c, read, nil)
			read.Unfinished = read.GaveUp
		} else {
			ctx, cancel := context.WithTimeout(r.watch, 2*time.Second)
			read.Kind, read.Node = HTTP, int8(rand.N(nodes))
			r.httpRead(ctx, read, nil)
			cancel()
		}
		keep(r, &r.rec.Reads, *read)
	}
}

// audit reads a log on, up to a position or to its tail. What it gets is the log that all else is compared with.
func (r *rig) audit(ctx context.Context, c *client.Client, log uint8, to int64) {
	l := &r.rec.Logs[log]
	for {
		read := newRead(Call{Log: log, Kind: Auditor, Node: anyNode})
		read.From, read.To, read.Follow = int64(len(l.Entries)), to, to != none
		r.read(ctx, c, read, func(e *Entry, data []byte) {
			if e != nil {
				e.Intact = intact(e, data, max(r.sizeOf(e.ID), header))
				l.Entries = append(l.Entries, *e)
			} else {
				r.logs[log].audited.Store(uint64(len(l.Entries)))
			}
		})
		read.Unfinished = read.GaveUp && to == none
		keep(r, &r.rec.Reads, *read)
		resume := int(read.Jumped)
		if read.Code == api.Error_TRIMMED || read.Code == api.Error_LOST {
			resume = int(read.Value)
		}
		if resume <= len(l.Entries) || resume > len(l.Entries)+1<<22 {
			return
		}
		l.Entries = append(l.Entries, make([]Entry, resume-len(l.Entries))...)
	}
}

func (r *rig) auditor(log uint8) {
	c := r.dial(Call{Node: anyNode})
	defer c.Close()
	type sighting struct {
		at   Time
		tail uint64
	}
	var seen []sighting
	for log != sideLog && pause(r.watch, time.Second/2) {
		seen = append(seen, sighting{r.now(), r.logs[log].tail.Load()})
		var to uint64
		for len(seen) > 0 && r.now()-seen[0].at >= r.auditAfter {
			to, seen = seen[0].tail, seen[1:]
		}
		if to > r.logs[log].audited.Load() {
			r.audit(r.watch, c, log, int64(to))
		}
	}
}

// trimmer trims what the auditor has read.
func (r *rig) trimmer(log uint8) {
	c := r.dial(Call{Node: anyNode})
	defer c.Close()
	for l := r.logs[log]; pause(r.watch, about(2*time.Second)); {
		if before := l.audited.Load(); before > l.trimmed.Load() && !r.keepAll.Load() {
			l.trimmed.Store(before)
			ctx, cancel := context.WithTimeout(r.watch, 5*time.Second)
			trim := Change{Call: r.begin(Call{Log: log, Kind: Operator, Node: anyNode}), Position: before}
			var err error
			trim.TrimPoint, err = r.log(c, log).Trim(ctx, before)
			r.end(ctx, &trim.Call, err)
			cancel()
			keep(r, &r.rec.Trims, trim)
		}
	}
}

func (r *rig) setCursor(c *client.Client, log uint8, name string, position uint64) bool {
	set := Change{Call: r.begin(Call{Log: log, Kind: Operator, Node: anyNode}), Name: name, Position: position}
	r.end(r.watch, &set.Call, r.log(c, log).SetCursor(r.watch, name, position))
	keep(r, &r.rec.Cursors, set)
	return set.ok()
}

func (r *rig) swap(c *client.Client, log uint8, layout *api.Layout, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(r.load, timeout)
	defer cancel()
	s := Swap{Call: r.begin(Call{Log: log, Kind: Operator, Node: anyNode}), Asked: layout.Protocol}
	segment, err := r.log(c, log).Swap(ctx, layout, client.Confirmed)
	r.end(ctx, &s.Call, err)
	s.Got = segment.GetProtocol()
	keep(r, &r.rec.Swaps, s)
	return err == nil
}

// commitRule gives the logs the two commit rules by turns, and the seed says which comes first. The empty one is the default.
func (r *rig) commitRule(log int) string {
	if (r.rec.Seed+uint64(log))%2 == 0 {
		return api.CommitWitnessed
	}
	return ""
}

// codec gives two of three numbers compression, once the cluster may have it. A scenario that is about full links, full disks or a reader's backlog has none, which would ease it.
// Nor has "quotas": a quota of space counts stored bytes, and the record has only the plain ones.
func (r *rig) codec(n uint64) string {
	if !r.latest() || r.name == "quotas" || r.linkMbit > 0 || r.smallDisks || r.untrimmed || n%3 == 2 {
		return api.CompressNone
	}
	return api.CompressZstd
}

// swapper swaps a log among the protocols, mostly to other nodes, and sometimes leaves before it has its answer.
func (r *rig) swapper(log uint8) {
	c := r.dial(Call{Node: anyNode})
	defer c.Close()
	random := rand.New(rand.NewPCG(r.rec.Seed, uint64(log)+1))
	for pause(r.load, about(r.swapEvery)) {
		layout := &api.Layout{Protocol: r.protocols[random.IntN(len(r.protocols))], Replicas: r.replicas, Compress: r.codec(random.Uint64())}
		if layout.Protocol == "striped" {
			layout.Stripes = 2 + random.Uint32N(2)
		}
		for _, n := range random.Perm(nodes)[:[]int{0, 1, 3, 3}[random.IntN(4)]] {
			if !r.retired[n].Load() {
				layout.Nodes = append(layout.Nodes, name(n))
			}
		}
		timeout := 3 * time.Second
		if random.IntN(10) == 0 {
			timeout = 10 * time.Millisecond
		}
		r.swapping.RLock()
		r.swap(c, log, layout, timeout)
		r.swapping.RUnlock()
	}
}

func (r *rig) chainWatcher(log uint8) {
	var conns bare
	defer conns.close()
	for pause(r.watch, about(300*time.Millisecond)) {
		n := rand.N(nodes)
		ctx, cancel := context.WithTimeout(r.watch, time.Second)
		chain := Chain{Call: r.begin(Call{Log: log, Kind: Operator, Node: int8(n)})}
		got, err := api.NewAdminClient(conns.to(n)).GetChain(ctx, &api.GetChainRequest{Log: r.rec.Logs[log].Name})
		r.end(ctx, &chain.Call, err)
		cancel()
		if conns.after(n, &chain.Call); err != nil {
			continue
		}
		r.logs[log].chain.Store(got)
		chain.Version, chain.TrimPoint = got.Version, got.TrimPoint
		for _, s := range got.Segments {
			end := int64(none)
			if s.End != nil {
				end = int64(*s.End)
			}
			chain.Segments = append(chain.Segments, Segment{s.Number, s.Start, end, s.Provisional})
		}
		keep(r, &r.rec.Chains, chain)
	}
}

func (r *rig) statusWatcher(n int) {
	var conns bare
	defer conns.close()
	for pause(r.watch, about(time.Second)) {
		ctx, cancel := context.WithTimeout(r.watch, 6*time.Second)
		s := Status{Call: r.begin(Call{Kind: Operator, Node: int8(n)})}
		got, err := api.NewAdminClient(conns.to(n)).Status(ctx, &api.StatusRequest{})
		r.end(ctx, &s.Call, err)
		cancel()
		conns.after(n, &s.Call)
		s.Healthy, s.Lines = got.GetHealthy(), append(got.GetProblems(), got.GetConsequences()...)
		keep(r, &r.rec.Statuses, s)
		if leader := got.GetMetadataLeader(); leader != "" {
			r.metaLeader.Store(int32(numberOf(leader)))
		}
	}
}

// pendingSwaps says which logs have a swap that is not finished.
func (r *rig) pendingSwaps() string {
	logs, err := briefly(r.admin.ListLogs)
	var pending []string
	for _, l := range logs {
		if l.SwappingTo != "" {
			pending = append(pending, fmt.Sprintf("%s is still swapping to %s", l.Name, l.SwappingTo))
		}
	}
	if err != nil {
		return err.Error()
	}
	return strings.Join(pending, ", ")
}
