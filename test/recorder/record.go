//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A Time is the time since the run began, on the recorder's monotonic clock.
type Time = time.Duration

// A Record is all that the checks know of a run.
type Record struct {
	Scenario string
	Seed     uint64
	Began    time.Time
	// The load ends at LoadEnd. What is still waiting at Abandoned, if that is set, was never answered.
	LoadEnd, Abandoned, End Time
	// Late is the longest that the recorder itself was kept from running.
	Late Time

	Logs     []Log
	Appends  []Append
	Tails    []Tail
	Reads    []Read
	Trims    []Change
	Cursors  []Change
	Swaps    []Swap
	Chains   []Chain
	Statuses []Status
	Silences []Call // on a stream that was owed an answer
	Waits    []Wait
	Faults   []Fault
	States   []State
	Exits    []Exit
	Restores []Time // when a new metadata store took the place of the last
	Messages []string
}

// A Log is one log, as it was read late in the run and before it was trimmed.
type Log struct {
	Name    string
	Window  time.Duration
	Entries []Entry
}

// An Entry is what one reader got at one position.
type Entry struct {
	ID                   uint32 // of the batch that its bytes name, or zero if it could not be read
	Index                uint16
	Intact               bool
	Time                 int64 // in microseconds since 1970
	Fence, Generation    uint64
	BatchStart, BatchEnd uint64
	Digest               uint64
}

// A Kind is a kind of client.
type Kind uint8

const (
	Heavy    Kind = iota // a pipelined writer of the main log's load
	Steady               // a slow pipelined writer of one log
	Pinned               // the same, with one endpoint
	Light                // a client of one log, with one call at a time
	Several              // the same, of several logs
	Hasty                // the same, with short deadlines
	Crowd                // one of thousands that send whether or not they have been answered
	Retrier              // sends each token through several nodes, by bare gRPC
	HTTP                 // the same, with idempotency keys
	Late                 // sends a token again after a pause, with an epoch
	LateBare             // the same, without one
	LateKey              // the same, as an idempotency key
	LateGo               // the same, as the Go client's Named writer
	Leader               // raises the fence, and pipelines expected tails
	Racer                // appends at the tail that it has just checked
	Stream               // a bare stream with one request at a time
	Checker              // checks the tail
	Follower
	Sleeper // a follower with a cursor, which sleeps at times
	Laggard // a follower with a cursor, which starts far behind
	Ranged
	Auditor
	Operator
)

func (k Kind) String() string {
	return [...]string{
		"heavy writer", "steady writer", "pinned writer", "light client", "client of several logs", "hasty client",
		"crowd client", "retrier", "HTTP client", "named writer with an epoch", "named writer without an epoch", "idempotency key",
		"Go client's Named writer", "leader", "racer", "bare stream", "tail checker", "follower", "sleeping follower", "laggard",
		"ranged reader", "auditor", "operator",
	}[k]
}

// anyNode is the Node of a client that has every endpoint.
const anyNode = -1

// A Call is what all calls have in common. Start is taken before it is made, and End after its answer.
type Call struct {
	Start, End Time
	Value      uint64
	Code       api.Error_Code
	Message    uint16
	Log        uint8
	Kind       Kind
	Node       int8
	GRPC       bool
	Far        bool // it is on the second client machine, which can be cut off alone
	GaveUp     bool // the caller's own deadline ended it
}

func (c *Call) ok() bool { return c.Code == 0 }

// An Append is one attempt to append a batch. Attempts with the same token and bytes have the same ID, which is the first one's index + 1.
type Append struct {
	Call
	Position   uint64
	ExpectTail int64 // or none
	Fence      uint64
	ID         uint32
	Rival      uint32 // the batch whose token this one uses again, with other bytes
	Writer     uint32 // zero if it has no order
	Pipeline   uint32 // zero if it is in none
	Size       uint32 // of each entry
	Count      uint16
	Answers    uint8
}

const none = -1

// A Tail is one tail check.
type Tail struct {
	Call
	Tail, TrimPoint, Fence uint64
}

// A Read is one read, with the digests of its entries from First on.
type Read struct {
	Call
	From, To, Last, Limit int64 // or none
	Since                 int64 // or zero
	Follow                bool
	Cursor                string
	First                 uint64
	Digests               []uint64
	Jumped                int64 // the position that came out of turn, or none
	Marks                 []Mark
	// Unfinished is set if it had not got to its end, or to the tail, a minute after the faults and the load had ended.
	Unfinished bool
}

func (r *Read) next() uint64 { return r.First + uint64(len(r.Digests)) }

// A Mark says that a reader was waiting from Asked, and had all below Next at At.
type Mark struct {
	Asked, At Time
	Next      uint64
}

// A Change is a trim, or the move of a cursor.
type Change struct {
	Call
	Name                string
	Position, TrimPoint uint64
}

// A Swap is one call of Swap.
type Swap struct {
	Call
	Asked, Got string
}

// A Chain is one answer of GetChain.
type Chain struct {
	Call
	Version, TrimPoint uint64
	Segments           []Segment
}

// A Segment is part of a Chain. Its End is none while it is open.
type Segment struct {
	Number, Start uint64
	End           int64
	Provisional   bool
}

// A Status is one answer of Status.
type Status struct {
	Call
	Healthy bool
	Lines   []string // the problems and their consequences
}

// A Wait is for something that a promise says will happen.
type Wait struct {
	Promise, What string
	Start, End    Time
	Failure       string
}

// A Fault is one step of a scenario.
type Fault struct {
	Start, End Time
	What       string
	// Also are the promises that are about just this fault.
	Also []string
}

// A Set is a set of nodes, or of logs.
type Set uint8

const everyLog = ^Set(0)

func (s Set) has(i int) bool { return s>>i&1 == 1 }

// A State is what is wrong with the cluster, from At until the next one. It is recorded before a fault is made, and after it is mended.
type State struct {
	At Time
	// Worse is set if a fault begins here, which restarts the clock for a wait.
	Worse bool
	// Down are dead, frozen or stopping, and Retired have been asked to leave. Cut[a] are the nodes that get none of a's packets.
	Down, Retired Set
	Cut           [nodes]Set
	// Limping lose some of their packets, or keep stopping and starting.
	Limping Set
	// Unreached get nothing from clients, and Unheard send them nothing.
	Unreached, Unheard Set
	// FarCut cuts the second client machine off, and FarDeaf only keeps answers from it.
	FarCut, FarDeaf  bool
	MetaCut, EtcdCut bool
	// Spared are the logs whose open segments keep their majorities, although more than one node is at fault.
	// If that is everyLog, so do all their segments.
	Spared Set
	// Doubtful is set while a disk that was wiped or put back is out of reach together with another fault.
	Doubtful bool
	// NoRoom is set while the disks have been filled from outside, and Overload while more is offered than the links carry.
	NoRoom, Overload bool
}

// An Exit is the end of a node's process that nobody asked for.
type Exit struct {
	At   Time
	Node int
	How  string
}

// An entry is a header of 0xff, its batch's ID and its index in the batch, and then random bytes that follow from those.
const header = 8

var noise = func() []byte {
	b := make([]byte, 2*api.MaxBatchBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func body(id uint32, index uint16, size int) []byte {
	at := (uint64(id)<<16 | uint64(index)) * 0x9e3779b97f4a7c15 >> 44
	return noise[at : at+uint64(size-header)]
}

func payload(a *Append) [][]byte {
	entries := make([][]byte, a.Count)
	for i := range entries {
		e := make([]byte, header, a.Size)
		e[0] = 0xff
		binary.LittleEndian.PutUint16(e[2:], uint16(i))
		binary.LittleEndian.PutUint32(e[4:], a.ID)
		entries[i] = append(e, body(a.ID, uint16(i), int(a.Size))...)
	}
	return entries
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digest completes an entry that has its time, fence and bounds, from its bytes.
func (e *Entry) digest(data []byte) {
	if len(data) >= header {
		e.Index, e.ID = binary.LittleEndian.Uint16(data[2:]), binary.LittleEndian.Uint32(data[4:])
	}
	h := uint64(crc32.Checksum(data, castagnoli))
	for _, v := range [...]uint64{uint64(len(data)), uint64(e.Time), e.Fence, e.Generation, e.BatchStart, e.BatchEnd} {
		h = (h ^ v) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	e.Digest = uint64(e.ID)<<32 | h>>32
}

// intact reports whether data is exactly the entry that was sent.
func intact(e *Entry, data []byte, size uint32) bool {
	return len(data) == int(size) && data[0] == 0xff && data[1] == 0 && bytes.Equal(data[header:], body(e.ID, e.Index, len(data)))
}

func (r *Record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	w := bufio.NewWriter(f)
	if err := gob.NewEncoder(w).Encode(r); err != nil {
		return err
	}
	return w.Flush()
}

func load(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := new(Record)
	return r, gob.NewDecoder(bufio.NewReader(f)).Decode(r)
}
