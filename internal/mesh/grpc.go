package mesh

import (
	"bufio"
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/internal/rpc"
)

// Each lane is one gRPC stream on a connection of its own, and each frame one
// message. The codec copies nothing on the way out and once on the way in.

var laneStream = grpc.StreamDesc{StreamName: "Lane", ClientStreams: true}

type frameCodec struct{}

func (frameCodec) Name() string { return "frame" }

func (frameCodec) Marshal(v any) (mem.BufferSlice, error) {
	var e encoder
	e.add(v.(rpc.Frame))
	var pieces mem.BufferSlice
	for _, part := range append(e.parts, e.scratch[e.mark:]) {
		pieces = append(pieces, mem.SliceBuffer(part))
	}
	return pieces, nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, v any) (err error) {
	r := data.Reader()
	defer r.Close()
	*v.(*rpc.Frame), err = readFrame(bufio.NewReaderSize(r, 16), maxFrameBytes)
	return err
}

func (m *Mesh) serveGRPC() {
	server := grpc.NewServer(grpc.ForceServerCodecV2(frameCodec{}), grpc.MaxRecvMsgSize(maxFrameBytes),
		grpc.StaticStreamWindowSize(64<<20), grpc.StaticConnWindowSize(64<<20), grpc.ReadBufferSize(256<<10))
	lane := laneStream
	lane.Handler = func(_ any, stream grpc.ServerStream) error {
		var f rpc.Frame
		if err := stream.RecvMsg(&f); err != nil || len(f.Blobs) != 2 || string(f.Head) != m.config.Cluster {
			return err
		}
		from, address := string(f.Blobs[0]), string(f.Blobs[1])
		p := m.peer(from)
		p.address.CompareAndSwap(nil, &address)
		for stream.RecvMsg(&f) == nil {
			p.unanswered.Store(0)
			m.config.Receive(from, f)
		}
		m.config.Broken(from)
		return nil
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Mesh", Streams: []grpc.StreamDesc{lane}}, nil)
	context.AfterFunc(m.ctx, server.Stop)
	_ = server.Serve(m.config.Listener)
}

func (l *link) streamOver(ctx context.Context, conn net.Conn) {
	config := &l.mesh.config
	cc, err := grpc.NewClient("passthrough:///peer", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return conn, nil }),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(frameCodec{})), grpc.WithWriteBufferSize(256<<10), grpc.WithDisableRetry())
	if err != nil {
		return
	}
	defer cc.Close()
	stream, err := cc.NewStream(ctx, &laneStream, "/Mesh/Lane")
	if err != nil {
		return
	}
	frames := []rpc.Frame{{Head: []byte(config.Cluster), Blobs: [][]byte{[]byte(config.Name), []byte(config.Address)}}}
	for ok := true; ok; ok = l.await(ctx) {
		l.mu.Lock()
		frames, l.queue, l.queued = append(frames, l.queue...), nil, 0
		l.mu.Unlock()
		for _, f := range frames {
			if stream.SendMsg(f) != nil {
				return
			}
		}
		frames = nil
	}
}
