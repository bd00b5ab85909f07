package mvcc

import (
	"errors"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// One poll stops at the first whole revision past either limit. An event counts as at
// least leastEventBytes, so that a response has about a thousand, as etcd's do.
const (
	pollBytes       = 16 << 20
	pollVersions    = 4096
	leastEventBytes = pollBytes / 1000
)

// NoWatch is the ID in a response that is not about one watch.
const NoWatch = -1

// The reasons that etcd gives for refusing a watch.
var (
	errEmptyRange  = errors.New("mvcc: watcher range is empty")
	errDuplicateID = errors.New("mvcc: duplicate watch ID provided on the WatchStream")
)

// A Stream is the watches of one client, for one goroutine to use.
type Stream struct {
	store  *Store
	byID   map[int64]*watch
	nextID int64
	// awake has the watches that are not idle, in the order of their turns.
	awake []*watch
	ready chan struct{}
}

// NewStream returns a stream without watches, which must be closed.
func (s *Store) NewStream() *Stream {
	return &Stream{store: s, byID: map[int64]*watch{}, ready: make(chan struct{}, 1)}
}

// Ready receives when [Stream.Poll] has work to do.
func (st *Stream) Ready() <-chan struct{} { return st.ready }

func (st *Stream) signal() {
	select {
	case st.ready <- struct{}{}:
	default:
	}
}

func (st *Stream) lock() {
	st.store.mu.RLock()
	st.store.watches.mu.Lock()
}

func (st *Stream) unlock() {
	if len(st.awake) == 0 {
		delete(st.store.watches.busy, st)
	}
	st.store.watches.mu.Unlock()
	st.store.mu.RUnlock()
}

// Watch creates a watch, or refuses to, and returns what to tell the client.
func (st *Stream) Watch(req *pb.WatchCreateRequest) []*pb.WatchResponse {
	st.lock()
	defer st.unlock()
	s := st.store
	sp := spanOf(req.Key, req.RangeEnd)
	sp.key = max(sp.key, "\x00")

	var err error
	switch {
	case req.StartRevision < 0:
		err = rpctypes.ErrCompacted
	case !sp.single() && !sp.contains(sp.key):
		err = errEmptyRange
	case req.WatchId != 0 && st.byID[req.WatchId] != nil:
		err = errDuplicateID
	}
	if err != nil {
		return []*pb.WatchResponse{{Header: s.header(), WatchId: NoWatch, Created: true, Canceled: true, CancelReason: err.Error()}}
	}

	w := &watch{
		id:        req.WatchId,
		stream:    st,
		start:     req.StartRevision,
		noPut:     slices.Contains(req.Filters, pb.WatchCreateRequest_NOPUT),
		noDelete:  slices.Contains(req.Filters, pb.WatchCreateRequest_NODELETE),
		wantsPrev: req.PrevKv,
		compacted: s.compacted,
	}
	if w.id == 0 {
		for st.byID[st.nextID] != nil {
			st.nextID++
		}
		w.id = st.nextID
		st.nextID++
	}
	if w.start == 0 {
		w.start = s.revision + 1
	}
	created := &pb.WatchResponse{Header: s.header(), WatchId: w.id, Created: true}
	if w.start < s.compacted {
		return []*pb.WatchResponse{created, s.overtaken(w)}
	}
	st.byID[w.id] = w
	s.watches.join(w, sp)
	s.watches.rouse(w, w.start)
	return []*pb.WatchResponse{created}
}

// overtaken tells a watch that its events are gone.
func (s *state) overtaken(w *watch) *pb.WatchResponse {
	return &pb.WatchResponse{Header: s.header(), WatchId: w.id, Canceled: true, CompactRevision: s.compacted}
}

// Cancel ends a watch, and returns what to tell the client.
func (st *Stream) Cancel(id int64) []*pb.WatchResponse {
	st.lock()
	defer st.unlock()
	w := st.byID[id]
	if w == nil {
		return nil
	}
	st.awake = slices.DeleteFunc(st.awake, func(other *watch) bool { return other == w })
	st.remove(w)
	return []*pb.WatchResponse{{Header: st.store.header(), WatchId: id, Canceled: true}}
}

// Close ends every watch.
func (st *Stream) Close() {
	st.lock()
	defer st.unlock()
	st.awake = nil
	for _, w := range st.byID {
		st.remove(w)
	}
}

func (st *Stream) remove(w *watch) {
	delete(st.byID, w.id)
	st.store.watches.leave(w)
}

// Poll returns the next events. If that leaves no watch behind, it also returns
// the store's revision, and otherwise 0.
func (st *Stream) Poll() (responses []*pb.WatchResponse, revision int64) {
	st.lock()
	defer st.unlock()
	s := st.store
	left := allowance{pollBytes, pollVersions}
	for len(st.awake) > 0 && !left.spent() {
		w := st.awake[0]
		st.awake = dropFirst(st.awake)
		if w.unsent <= s.pruned || w.unsent < s.leapt {
			st.remove(w)
			responses = append(responses, s.overtaken(w))
			continue
		}
		events, reached := s.read(w, &left)
		if len(events) > 0 {
			responses = append(responses, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: reached}, WatchId: w.id, Events: events})
		}
		if reached == s.revision {
			w.rest()
		} else {
			w.unsent = reached + 1
			st.awake = append(st.awake, w)
		}
	}
	if len(st.awake) > 0 {
		st.signal()
		return responses, 0
	}
	return responses, s.revision
}

type allowance struct{ bytes, versions int64 }

func (a allowance) spent() bool { return a.bytes <= 0 || a.versions <= 0 }

// read returns w's events from w.unsent up to and including the revision reached.
func (s *state) read(w *watch, left *allowance) (events []*mvccpb.Event, reached int64) {
	for v := range s.changes(w.group.span, w.unsent) {
		if v.modified != reached && left.spent() {
			return events, reached
		}
		reached = v.modified
		left.versions--
		if !w.group.contains(v.record.key) || v.deletion() && w.noDelete || !v.deletion() && w.noPut {
			continue
		}
		event := &mvccpb.Event{Kv: v.keyValue()}
		left.bytes -= max(v.size(), leastEventBytes)
		if v.deletion() {
			event.Type = mvccpb.Event_DELETE
		}
		if w.wantsPrev && v.count != 1 && v.modified > w.compacted {
			previous := v.record.at(v.modified - 1)
			event.PrevKv = previous.keyValue()
			left.bytes -= previous.size()
		}
		events = append(events, event)
	}
	return events, s.revision
}

// changes yields, in order, at least the versions in a span from a revision on.
func (s *state) changes(sp span, from int64) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		if !sp.single() {
			s.history.from(s.history.index(from))(yield)
		} else if r := s.records[sp.key]; r != nil {
			slices.Values(r.versions[r.after(from-1):])(yield)
		}
	}
}
