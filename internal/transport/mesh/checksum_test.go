package mesh

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// transcript is what a connection carries, and where its hello ends.
func transcript(t *testing.T, frames []rpc.Frame) (sent []byte, greeting int) {
	var b bytes.Buffer
	require.NoError(t, writeHello(&b, hello{Cluster: "c", From: "a", To: "b", Stamped: true}))
	greeting = b.Len()
	var e encoder
	for _, f := range frames {
		e.add(f)
	}
	require.NoError(t, e.flush(&b))
	return b.Bytes(), greeting
}

var mixedFrames = []rpc.Frame{
	{Head: []byte("small")},
	{Head: []byte("large"), Blobs: [][]byte{bytes.Repeat([]byte("x"), minUncopied), nil, []byte("y")}},
	{Head: []byte("with blobs"), Blobs: [][]byte{[]byte("one"), []byte("two")}},
}

// The connection stays open, so a receiver that believed a wrong length would wait for ever.
func TestAFrameThatChangesOnItsWayEndsTheConnectionAndIsNotDelivered(t *testing.T) {
	t.Parallel()
	sent, greeting := transcript(t, mixedFrames)
	var received []rpc.Frame
	m := New(Config{
		Cluster: "c", Name: "b", Listener: listenNowhere{}, Logger: slog.New(slog.DiscardHandler),
		Broken: func(string) {}, Receive: func(_ string, f rpc.Frame) { received = append(received, f) },
	})
	defer m.Close()
	for at := greeting - stampSize; at < len(sent); at++ {
		changed := slices.Clone(sent)
		changed[at] ^= 0x10
		ours, theirs := net.Pipe()
		go theirs.Write(changed)
		received = nil
		m.receive(ours)
		theirs.Close()
		require.Less(t, len(received), len(mixedFrames), "byte %d", at)
		require.True(t, slices.EqualFunc(received, mixedFrames[:len(received)], equal), "byte %d", at)
	}
}

func TestAHelloThatChangesOnItsWayIsRefused(t *testing.T) {
	sent, _ := transcript(t, nil)
	_, err := readHello(bufio.NewReader(bytes.NewReader(bytes.Replace(sent, []byte(`"from":"a"`), []byte(`"from":"c"`), 1))))
	require.ErrorIs(t, err, errChanged)
}

func TestABuildWithoutStampsTakesThemForFramesOfNoKind(t *testing.T) {
	sent, _ := transcript(t, mixedFrames)
	r := bufio.NewReader(bytes.NewReader(sent[len(magic):]))
	var frames []rpc.Frame
	for {
		f, err := readFrame(r, maxFrameBytes, nil)
		if err == io.EOF {
			break
		}
		require.NoError(t, err)
		if kind, _, _, _ := f.Parse(); len(f.Head) == stampSize-8 {
			require.Zero(t, kind)
		} else {
			frames = append(frames, f)
		}
	}
	require.True(t, slices.EqualFunc(frames[1:], mixedFrames, equal))
}
