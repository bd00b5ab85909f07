// Package stamps notes when a sample of appends passes each stage of its way, across the processes of one machine.
//
// A profile says where the cores go, but not where an append waits. So a benchmark maps one file, the board, into every node
// and load process. The load marks a sample of its entries with the number of a row on the board. Each stage looks for marks
// in whatever bytes it handles, and writes the time into their rows. A stage therefore needs to know no format, and no
// message has to carry anything more.
//
// Stamps are off unless a benchmark names a board, and then each stage costs one load and a branch. They gain no speed, and while
// they are on, each stage reads every entry once more. Turn them on to find where appends wait. See journal/measuring-stages.md.
package stamps

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// A Stage is a point on an append's way.
type Stage int

// The stages are in the order in which an append passes them.
const (
	Due       Stage = iota // The load should send the append.
	Offered                // The load gives it to the client.
	Sent                   // The client writes it to its socket.
	Received               // The gateway has read it.
	Forwarded              // The gateway sends it to the sequencer.
	Submitted              // The sequencer has it in its inbox.
	Cut                    // The sequencer has put it into a batch.
	Committed              // The batch has committed.
	Answered               // The gateway has the answer.
	Done                   // The load has the answer.
	Stages
)

func (s Stage) String() string {
	return [...]string{"due", "offered", "sent", "received", "forwarded", "submitted", "cut", "committed", "answered", "done"}[s]
}

const (
	// sampleEvery leaves the rows enough for 50 seconds of 150,000 appends a second. After that the oldest are used again.
	sampleEvery = 29
	// A mark is the magic, and then a row's number in four bytes.
	magic = "\xf7stamp\x9c\x01"
	// MarkBytes is the room that a mark takes in an entry.
	MarkBytes = len(magic) + 4
	// longestJoin bounds how many appends may share one answer.
	longestJoin = 8192
)

// A Board is the content of the shared file. Its times are nanoseconds on the wall clock, which all the processes share.
type Board struct {
	used atomic.Uint32
	rows [1 << 18][Stages]atomic.Int64
	// An answer has none of its entry's bytes, so its time is kept under its position until the load has it.
	answers [1 << 18]struct {
		position atomic.Uint64
		at       atomic.Int64
	}
}

// board is set before the process has started any other goroutine, or never.
var (
	board *Board
	seen  atomic.Uint32
)

// In notes that the marked entries in some bytes are passing a stage. If an append is sent again, its last attempt counts.
func In(stage Stage, data []byte) {
	if board != nil {
		board.in(stage, data)
	}
}

func (b *Board) in(stage Stage, data []byte) {
	for {
		_, rest, found := bytes.Cut(data, []byte(magic))
		if !found || len(rest) < 4 {
			return
		}
		if row := &b.rows[binary.LittleEndian.Uint32(rest)%uint32(len(b.rows))]; row[Done].Load() == 0 {
			row[stage].Store(time.Now().UnixNano())
		}
		data = rest
	}
}

// Answer notes that the gateway has the answer that gives a position.
func Answer(position uint64) {
	if board != nil {
		board.answer(position)
	}
}

func (b *Board) answer(position uint64) {
	a := &b.answers[position%uint64(len(b.answers))]
	a.at.Store(time.Now().UnixNano())
	a.position.Store(position)
}

// A Sample is an append that is being followed. The zero value is one that is not.
type Sample uint32

// Begin is called by a load for each append. If it takes the append into the sample, it writes a mark into some of the entry's bytes.
func Begin(payload []byte, due time.Time) Sample {
	if board == nil || len(payload) < MarkBytes || seen.Add(1)%sampleEvery != 0 {
		return 0
	}
	number := 1 + board.used.Add(1)%uint32(len(board.rows)-1)
	row := &board.rows[number]
	for stage := range row {
		row[stage].Store(0)
	}
	row[Due].Store(due.UnixNano())
	row[Offered].Store(time.Now().UnixNano())
	binary.LittleEndian.PutUint32(payload[copy(payload, magic):], number)
	return Sample(number)
}

// End notes that the load has been told the append's position.
func (s Sample) End(position uint64) {
	if s == 0 {
		return
	}
	row := &board.rows[s]
	row[Done].Store(time.Now().UnixNano())
	// A client may have joined the append to earlier ones, and then the answer gave the position of the first.
	for back := range min(position+1, longestJoin) {
		if a := &board.answers[(position-back)%uint64(len(board.answers))]; a.position.Load() == position-back {
			row[Answered].Store(a.at.Load())
			return
		}
	}
}

// A Trip is the times at which one append passed each stage. A stage that noted nothing has zero.
type Trip [Stages]int64

// Trips returns the sampled appends that were answered between two times.
func (b *Board) Trips(from, to time.Time) (trips []Trip) {
	for i := range b.rows {
		var trip Trip
		for stage := range trip {
			trip[stage] = b.rows[i][stage].Load()
		}
		if trip[Done] >= from.UnixNano() && trip[Done] < to.UnixNano() {
			trips = append(trips, trip)
		}
	}
	return trips
}
