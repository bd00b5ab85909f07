package checker

import (
	"math"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A Log is the record of one log. Record the beginning of a call before making
// it, and its end after it returns. It is safe for concurrent use.
//
// An append costs 32 bytes and a position 16, however many readers there are.
type Log struct {
	name string
	salt uint32

	mu      sync.Mutex
	appends list[sending]
	chunks  list[chunk]
	// firstSeen is what the first reader of each position got. What a later one
	// got is kept, in Strays, only if it differs.
	firstSeen list[entryID]
	// times has the time that the first reader of each position was told, or never.
	times list[time.Duration]
	sparse
}

// sparse is the part of the record that is small enough to save in one piece.
type sparse struct {
	EntriesSent uint64
	Conditions  map[AppendID]condition
	Retries     []retry
	Tails       []tailCheck
	Reads       []read
	Strays      []sighting
	Trims       []trim
	Segments    []segment
	Restores    []restore
	// Losses are the positions from which an operator has given entries up.
	Losses []uint64
	// If Tagged is set, the appends have tags from that one on.
	Tagged     bool
	TaggedFrom AppendID
	// Misdescribed are the cases in which a reader was told something untrue of an entry.
	Misdescribed []Violation
	// Epoch is the date at which the history's clock showed zero, and a node's right clock may be Skew ahead.
	Epoch time.Time
	Skew  time.Duration
}

// The numbers by which the end of a call names its beginning.
type (
	AppendID uint64
	TailID   int
	ReadID   int
)

// A Batch describes an append.
type Batch struct {
	// Writer numbers the append's writer, or is 0 for an append that stands
	// alone. A writer's appends are recorded in the order of their sequence
	// numbers, none left out.
	Writer     uint32
	Entries    int
	ExpectTail *uint64
	Fence      uint64
	// Pipelined is set if the append was sent before its writer had learned what became of
	// the one before it, and must therefore be stopped if that one fails or is stopped.
	Pipelined bool
}

// A code is an api.Error_Code in one byte.
type code uint8

const (
	ok            code = math.MaxUint8
	trimmed            = code(api.Error_TRIMMED)
	pastTail           = code(api.Error_PAST_TAIL)
	wrongTail          = code(api.Error_WRONG_TAIL)
	fenced             = code(api.Error_FENCED)
	tokenReused        = code(api.Error_TOKEN_REUSED)
	outOfSequence      = code(api.Error_OUT_OF_SEQUENCE)
	alreadyLanded      = code(api.Error_ALREADY_LANDED)
	expired            = code(api.Error_EXPIRED)
	stopped            = code(api.Error_STOPPED)
	refused            = code(api.Error_REFUSED)
	unknown            = code(api.Error_UNKNOWN)
)

func (c code) String() string {
	if c == ok {
		return "OK"
	}
	return api.Error_Code(c).String()
}

// result reduces an answer to its code and the one number that goes with it.
func result(value uint64, err error) (code, uint64) {
	if err == nil {
		return ok, value
	}
	e := api.AsError(err)
	return code(e.GetCode()), e.GetValue()
}

// A sending is one attempt at an append, and its answer.
type sending struct {
	Began, Ended time.Duration
	Value        uint64
	Writer       uint32
	Entries      uint16
	Code         code
	Pipelined    bool
}

type condition struct {
	Expects     bool
	Tail, Fence uint64
}

type retry struct {
	Of      AppendID
	Altered bool
	Sending sending
}

type tailCheck struct {
	Began, Ended           time.Duration
	Code                   code
	Tail, TrimPoint, Fence uint64
}

type read struct {
	Began, Ended time.Duration
	HasFrom      bool
	From, To     uint64
	// Started is set once a read without HasFrom has an entry. From is then the position of the first.
	Started           bool
	HasSince          bool
	Since             time.Duration
	HasLast, HasLimit bool
	Last, Limit       uint64
	Follow            bool
	Code              code
	Value             uint64
	// A read that names Tags got the entries at Positions. Its To is lowered once it has had its limit.
	Tags, Positions []uint64
}

// end returns the position before which the read must stop. With a limit and no From, that is known once it has an entry.
func (r read) end() uint64 {
	if r.HasLimit && (r.Tags == nil || r.Limit == 0) && (r.HasFrom || r.Started) && r.From < r.To {
		return r.From + min(r.Limit, r.To-r.From)
	}
	return r.To
}

type chunk struct {
	Read            ReadID
	At              time.Duration
	Position, Count uint64
}

type sighting struct {
	At       time.Duration
	Position uint64
	Entry    entryID
}

type trim struct {
	Began  time.Duration
	Before uint64
}

// A segment is one as some call for the chain showed it.
type segment struct {
	Began, Ended       time.Duration
	Number, Start, End uint64
	Sealed             bool
	// Unconfirmed is set if a successor may have taken over already. Its start holds all the same.
	Unconfirmed bool
}

// BeginAppend records an append, whose entries must be those from Entries.
func (l *Log) BeginAppend(now time.Duration, b Batch) AppendID {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := AppendID(l.appends.add(sending{Began: now, Ended: never, Code: unknown, Writer: b.Writer, Entries: uint16(b.Entries), Pipelined: b.Pipelined}))
	l.EntriesSent += uint64(b.Entries)
	if b.ExpectTail != nil {
		l.Conditions[id] = condition{Expects: true, Tail: *b.ExpectTail, Fence: b.Fence}
	} else if b.Fence > 0 {
		l.Conditions[id] = condition{Fence: b.Fence}
	}
	return id
}

// EndAppend records an append's answer.
func (l *Log) EndAppend(id AppendID, now time.Duration, position uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.appends.at(uint64(id))
	a.Ended = now
	a.Code, a.Value = result(position, err)
}

// Retried records that an append was sent again with its token, and the answer.
func (l *Log) Retried(id AppendID, began, ended time.Duration, position uint64, err error) {
	l.addRetry(retry{Of: id}, began, ended, position, err)
}

// Reused records that the token of an append that has had its answer was sent
// with other bytes, which must not come from Entries.
func (l *Log) Reused(id AppendID, began, ended time.Duration, position uint64, err error) {
	l.addRetry(retry{Of: id, Altered: true}, began, ended, position, err)
}

func (l *Log) addRetry(r retry, began, ended time.Duration, position uint64, err error) {
	r.Sending = sending{Began: began, Ended: ended}
	r.Sending.Code, r.Sending.Value = result(position, err)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Retries = append(l.Retries, r)
}

// BeginTail records a tail check.
func (l *Log) BeginTail(now time.Duration) TailID {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Tails = append(l.Tails, tailCheck{Began: now, Ended: never, Code: unknown})
	return TailID(len(l.Tails) - 1)
}

// EndTail records a tail check's answer.
func (l *Log) EndTail(id TailID, now time.Duration, answer *api.TailResponse, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := &l.Tails[id]
	t.Ended, t.TrimPoint, t.Fence = now, answer.GetTrimPoint(), answer.GetFence()
	t.Code, t.Tail = result(answer.GetTail(), err)
}

// BeginRead records a read.
func (l *Log) BeginRead(now time.Duration, request *api.ReadRequest) ReadID {
	r := read{Began: now, Ended: never, Code: unknown, HasFrom: request.From != nil, From: request.GetFrom(), To: math.MaxUint64, Follow: request.GetFollow()}
	if request.To != nil {
		r.To = request.GetTo()
	}
	r.Tags = request.Tags
	r.HasSince, r.Since = request.Since != nil, request.Since.AsTime().Sub(l.Epoch)
	r.HasLast, r.Last, r.HasLimit, r.Limit = request.Last != nil, request.GetLast(), request.Limit != nil, request.GetLimit()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Reads = append(l.Reads, r)
	return ReadID(len(l.Reads) - 1)
}

// Got records that a read returned entries, the first of them at position.
func (l *Log) Got(id ReadID, now time.Duration, position uint64, entries [][]byte, spans []Span) {
	if len(entries) == 0 {
		return
	}
	ids := make([]entryID, len(entries))
	for i, e := range entries {
		ids[i] = l.identify(e)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := &l.Reads[id]; !r.Started && !r.HasFrom {
		r.Started, r.From = true, position
	}
	l.chunks.add(chunk{Read: id, At: now, Position: position, Count: uint64(len(ids))})
	for i, e := range ids {
		l.saw(sighting{At: now, Position: position + uint64(i), Entry: e})
	}
	l.described(now, func(i int) uint64 { return position + uint64(i) }, ids, spans)
}

// room bounds the positions that are tracked, so that an absurd one costs no
// memory. It leaves space for duplicates, so that they are named as such.
func (l *Log) room() uint64 { return l.EntriesSent + min(l.EntriesSent, 1<<20) }

func (l *Log) saw(s sighting) {
	if s.Position >= l.room() {
		l.Strays = append(l.Strays, s)
		return
	}
	for l.firstSeen.len() <= s.Position {
		l.firstSeen.add(noEntry)
	}
	if first := l.firstSeen.at(s.Position); *first == noEntry {
		*first = s.Entry
	} else if *first != s.Entry {
		l.Strays = append(l.Strays, s)
	}
}

// EndRead records the end of a read: err is nil if it reached its end.
func (l *Log) EndRead(id ReadID, now time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &l.Reads[id]
	r.Ended = now
	r.Code, r.Value = result(0, err)
}

// BeginTrim records a trim. It has no end, since one that failed may still take effect.
func (l *Log) BeginTrim(now time.Duration, before uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Trims = append(l.Trims, trim{Began: now, Before: before})
}

// SawChain records the answer to a call for the chain.
func (l *Log) SawChain(began, ended time.Duration, segments []*api.Segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range segments {
		l.Segments = append(l.Segments, segment{
			Began: began, Ended: ended, Number: s.GetNumber(), Start: s.GetStart(), End: s.GetEnd(), Sealed: s.End != nil, Unconfirmed: s.Unconfirmed,
		})
	}
}
