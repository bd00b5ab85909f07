package configdb

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// gRPC encodes an answer whole, and keeps it until the caller has read it, however long after the call's end
// that is. So each large answer takes room from before it is encoded until gRPC frees it.

// smallAnswer is the most that needs no room, so that writes and small reads go on whatever is left unread.
const smallAnswer = 16 << 10

// errNoRoomForAnswer has the code on which etcd's clients repeat a read, and resume a watch, but leave a write's outcome open.
var errNoRoomForAnswer = status.Error(codes.Unavailable,
	"the replica holds too many answers that have not been read yet: try again, or raise its --quota; a write has been made all the same")

// hold takes room for an answer, or returns nil. One that is larger than a principal's share
// must get through too, and must leave room for others, so it counts as a quarter of the room.
func (r *room) hold(principal uint64, bytes int) (release func()) {
	bytes = min(bytes, r.quota.Size/4)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.quota.Take(principal, bytes) {
		return nil
	}
	return sync.OnceFunc(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.quota.Add(principal, -bytes)
	})
}

// An answer takes memory as it is built, before its size is known. So reads of many keys take turns.
const (
	// keyBytes is about what a key takes in an answer that has not been encoded. The value is the store's own.
	keyBytes = 256
	// fewKeys is the most that need no turn.
	fewKeys = 512
)

// inTurn makes a look at so many keys wait until they fit beside those of the looks under way. Two always do.
func inTurn[Response response](ctx context.Context, db *DB, keys int64, look func() (Response, error)) func() (Response, error) {
	return func() (resp Response, err error) {
		if keys > fewKeys {
			bytes := min(keys*keyBytes, int64(db.answerRoom.quota.Size/2))
			if err := db.building.Acquire(ctx, bytes); err != nil {
				return resp, etcdError(err)
			}
			defer db.building.Release(bytes)
		}
		return look()
	}
}

// A heldAnswer has room, which it gives back when its buffer is freed.
type heldAnswer struct {
	proto.Message
	size    int
	release func()
}

// An answerBuffer is an encoded answer. It is none of gRPC's own buffers, since those are recycled while an idle
// connection still points to them. An answer that gRPC dropped in such a one would never be collected.
type answerBuffer struct {
	mem.SliceBuffer
	pooled *[]byte
	answer *heldAnswer
	refs   atomic.Int32
}

func (b *answerBuffer) Ref() { b.refs.Add(1) }

func (b *answerBuffer) Free() {
	if b.refs.Add(-1) == 0 {
		b.SliceBuffer = nil
		mem.DefaultBufferPool().Put(b.pooled)
		b.answer.release()
	}
}

// Slice copies, since its result may outlive the buffer.
func (b *answerBuffer) Slice(start, end int) mem.Buffer {
	return slices.Clone(b.SliceBuffer[start:end])
}

type answerCodec struct{ encoding.CodecV2 }

func (c answerCodec) Marshal(message any) (mem.BufferSlice, error) {
	a, ok := message.(*heldAnswer)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	buffer := mem.DefaultBufferPool().Get(a.size)
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], a.Message)
	if *buffer, a.Message = encoded, nil; err != nil {
		a.release()
		return nil, err
	}
	b := &answerBuffer{SliceBuffer: encoded, pooled: buffer, answer: a}
	b.Ref()
	return mem.BufferSlice{b}, nil
}

// withRoom returns what to send for an answer, unless no room is found for it in time.
func (db *DB) withRoom(call context.Context, answer any, patience time.Duration) (any, error) {
	message := answer.(proto.Message)
	size := proto.Size(message)
	if size <= smallAnswer {
		return answer, nil
	}
	for began := time.Now(); ; {
		if release := db.answerRoom.hold(db.principalOf(call), size); release != nil {
			forget := context.AfterFunc(call.Value(connectionKey{}).(connectionLife), release)
			held := &heldAnswer{message, size, func() { forget(); release() }}
			// gRPC also drops a buffer without freeing it if the call is cancelled just as it is queued.
			runtime.AddCleanup(held, func(release func()) { release() }, held.release)
			return held, nil
		}
		waited := time.Since(began)
		if waited >= patience || !sleep.For(call, rand.N(10*time.Millisecond+waited/4)) {
			return nil, errNoRoomForAnswer
		}
	}
}

// boundUnary does not wait for room, since a whole answer takes memory before it is encoded too.
func (db *DB) boundUnary(call context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	answer, err := handle(call, request)
	if err != nil {
		return nil, err
	}
	return db.withRoom(call, answer, 0)
}

// streamPatience is how long a stream waits for room, as the watchers of one large value do for each other.
const streamPatience = 10 * time.Second

func (db *DB) boundStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(service, boundedStream{stream, db})
}

type boundedStream struct {
	grpc.ServerStream
	db *DB
}

func (s boundedStream) SendMsg(answer any) error {
	answer, err := s.db.withRoom(s.Context(), answer, streamPatience)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(answer)
}

// connectionLives tells each call when its connection ends, since gRPC then drops its buffers without freeing them.
type connectionLives struct{}

type connectionKey struct{}

type connectionLife struct {
	context.Context
	end context.CancelFunc
}

func (connectionLives) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	life, end := context.WithCancel(context.Background())
	return context.WithValue(ctx, connectionKey{}, connectionLife{life, end})
}

func (connectionLives) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		ctx.Value(connectionKey{}).(connectionLife).end()
	}
}

func (connectionLives) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (connectionLives) HandleRPC(context.Context, stats.RPCStats) {}

// boundHTTP holds room while the gateway writes an answer. It knows a caller only by its token.
func (db *DB) boundHTTP(gateway http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		gateway.ServeHTTP(&boundedWriter{ResponseWriter: w, room: &db.answerRoom, caller: maphash.String(principalSeed, req.Header.Get("Authorization"))}, req)
	})
}

type boundedWriter struct {
	http.ResponseWriter
	room   *room
	caller uint64
	begun  bool
}

func (w *boundedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *boundedWriter) Write(answer []byte) (int, error) {
	if len(answer) > smallAnswer {
		release := w.room.hold(w.caller, 2*len(answer)) // The gateway keeps the message too.
		if release == nil && w.begun {
			panic(http.ErrAbortHandler)
		} else if release == nil {
			w.Header().Del("Content-Length")
			writeJSON(w.ResponseWriter, http.StatusServiceUnavailable, status.Convert(errNoRoomForAnswer).Proto())
			return 0, errNoRoomForAnswer
		}
		defer release()
	}
	w.begun = true
	return w.ResponseWriter.Write(answer)
}
