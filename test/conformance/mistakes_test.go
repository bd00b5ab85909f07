package conformance

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A mistake makes a wrong client of the Go one, by changing what that sends or hears.
type mistake struct {
	name     string
	option   func() client.Option
	caughtBy []string
	// hangs is set if the client gives no wrong answer, and is caught by never doing what it must.
	hangs bool
}

var mistakes = []mistake{
	{name: "none", option: onWire(func(proto.Message) {})},
	{
		name: "resends-with-a-new-token", caughtBy: []string{"resend/lost-answer", "resend/named-writer", "restore/old-answer"},
		option: onWriter(func(w *api.Writer, _ *api.TailResponse) { w.Name += rand.Text() }),
	},
	{
		name: "appends-by-the-name-alone", caughtBy: []string{"resend/next-log", "pipeline/next-log"},
		option: onWriter(func(w *api.Writer, now *api.TailResponse) { w.LogId, w.Epoch = 0, &now.Epoch }),
	},
	{
		name: "marks-no-pipeline", caughtBy: []string{"pipeline/stops", "fence/deposed"},
		option: onWire(func(r *api.AppendStreamRequest) { r.Independent = true }),
	},
	{
		name: "joins-without-the-condition", caughtBy: []string{"pipeline/chain"},
		option: onBatch(func(b *api.Batch) {
			if b.EntriesEach > 0 {
				b.ExpectTail = nil
			}
		}),
	},
	{name: "joins-without-the-bounds", caughtBy: []string{"basics/batches"}, option: onBatch(func(b *api.Batch) { b.EntriesEach = 0 })},
	{
		name: "retries-with-a-newer-epoch", caughtBy: []string{"expiry/unresolved"},
		option: onWriter(func(w *api.Writer, now *api.TailResponse) { w.Epoch = &now.Epoch }),
	},
	{name: "names-no-generation", caughtBy: []string{"fence/generations"}, option: onBatch(func(b *api.Batch) { b.Generation = nil })},
	{name: "sends-no-fence", caughtBy: []string{"fence/deposed", "restore/accepted-loss"}, option: onBatch(func(b *api.Batch) { b.Fence, b.Generation = 0, nil })},
	{name: "leads-with-the-next-fence", caughtBy: []string{"fence/lead"}, option: onBatch(func(b *api.Batch) { b.Fence = min(b.Fence, 8) })},
	{
		name: "drops-tags", caughtBy: []string{"tags/whole", "tags/quota"},
		option: onBatch(func(b *api.Batch) { b.Tags, b.EntriesEach = nil, b.EntriesEach&^api.HasTags }),
	},
	{name: "resumes-without-the-limit", caughtBy: []string{"read/limit"}, option: onWire(func(r *api.ReadRequest) { r.To = nil })},
	{
		name: "resumes-by-the-name-alone", caughtBy: []string{"read/next-log"},
		option: onWire(func(r *api.ReadRequest) { r.LogId, r.AfterSegmentId = 0, nil }),
	},
	{name: "resumes-without-the-segment", caughtBy: []string{"restore/fork"}, option: onWire(func(r *api.ReadRequest) { r.AfterSegmentId = new(uint64) })},
	{
		name: "trims-by-the-name-alone", caughtBy: []string{"trim/next-log"},
		option: intercept(func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) error {
			r, ok := request.(*api.TrimRequest)
			if !ok {
				return nil
			}
			now, err := api.NewLogClient(conn).GetRevision(ctx, &api.GetRevisionRequest{})
			r.LogId, r.Attempt = 0, &api.Attempt{Revision: now.GetRevision()}
			return err
		}),
	},
	{name: "watches-no-node", caughtBy: []string{"leave/frozen"}, hangs: true, option: onWire(func(r *api.WatchNodeRequest) { r.Node = "" })},
	{name: "keeps-to-one-node", caughtBy: []string{"leave/silent"}, hangs: true, option: oneNode},
}

func TestTheSuiteCatchesWrongClients(t *testing.T) {
	if *otherDriver != "" {
		t.Skip("this checks the suite, and not the driver")
	}
	t.Parallel()
	shared := startCluster(t, 3, false)
	for _, m := range mistakes {
		for _, c := range cases {
			// The client without a mistake shows that the interceptors do no harm by themselves.
			if control := m.caughtBy == nil; !slices.Contains(m.caughtBy, c.name) && (!control || c.ownNodes > 0) {
				continue
			}
			t.Run(m.name+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				s := newSession(t, c.cluster(t, shared), goDriver(m.option()))
				if m.hangs {
					s.stuckAfter = 10 * time.Second // A right client takes under 3 s.
				}
				v := s.judge(c)
				if m.caughtBy == nil {
					require.Nil(t, v)
					return
				}
				require.NotNil(t, v, "the wrong client passed")
				require.Equal(t, m.hangs, v.stuck, v.text)
				t.Log(v.text)
			})
		}
	}
}

// onWire changes each request of one type.
func onWire[M proto.Message](change func(M)) func() client.Option {
	return intercept(func(_ context.Context, _ *grpc.ClientConn, request proto.Message) error {
		if m, ok := request.(M); ok {
			change(m)
		}
		return nil
	})
}

func onBatch(change func(*api.Batch)) func() client.Option {
	return onWire(func(r *api.AppendStreamRequest) {
		for _, b := range r.Batches {
			change(b)
		}
	})
}

// onWriter changes the writer that each stream of appends names, knowing what a tail check says just then.
func onWriter(change func(*api.Writer, *api.TailResponse)) func() client.Option {
	return intercept(func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) error {
		r, ok := request.(*api.AppendStreamRequest)
		if !ok || r.Writer == nil {
			return nil
		}
		now, err := api.NewLogClient(conn).Tail(ctx, &api.TailRequest{Log: r.Log})
		if err == nil {
			change(r.Writer, now)
		}
		return err
	})
}

type edit func(context.Context, *grpc.ClientConn, proto.Message) error

func intercept(change edit) func() client.Option {
	unary := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		edited := proto.Clone(request.(proto.Message))
		if err := change(ctx, conn, edited); err != nil {
			return err
		}
		return invoke(ctx, method, edited, response, conn, opts...)
	}
	stream := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		s, err := open(ctx, desc, conn, method, opts...)
		if err != nil {
			return nil, err
		}
		return &editedStream{s, conn, change}, nil
	}
	return func() client.Option {
		return client.WithDialOptions(grpc.WithUnaryInterceptor(unary), grpc.WithStreamInterceptor(stream))
	}
}

type editedStream struct {
	grpc.ClientStream
	conn   *grpc.ClientConn
	change edit
}

func (s *editedStream) SendMsg(request any) error {
	var edited proto.Message = new(api.AppendStreamRequest)
	if encoded, ok := request.(mem.BufferSlice); !ok {
		edited = proto.Clone(request.(proto.Message))
	} else if err := proto.Unmarshal(encoded.Materialize(), edited); err != nil {
		return err
	}
	if err := s.change(s.Context(), s.conn, edited); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(edited)
}

// oneNode makes every connection to the endpoint of the first.
func oneNode() client.Option {
	var (
		once  sync.Once
		first string
	)
	return client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		once.Do(func() { first = endpoint })
		return new(net.Dialer).DialContext(ctx, "tcp", first)
	})
}
