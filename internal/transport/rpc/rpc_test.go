package rpc_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

type message struct {
	Text string
	rpc.Payload
}

var echo = rpc.Method[message, message]{Name: "echo", Lane: rpc.Bulk}

// scenario runs a test with nodes a and b. Both echo, or fail if they are told to.
func scenario(t *testing.T, body func(task *loop.Task, network *rpctest.Network, a *rpc.Endpoint)) {
	looptest.Run(t, func(task *loop.Task) {
		network := rpctest.New(task.Loop)
		a := network.Join("a")
		for _, e := range []*rpc.Endpoint{a, network.Join("b")} {
			echo.Handle(e, func(from string, m *message, reply func(*message, error)) {
				if m.Text == "fail" {
					reply(nil, errors.New("as you wish"))
				} else {
					reply(&message{from + " said " + m.Text, m.Payload}, nil)
					m.Refs.Release()
				}
			})
		}
		body(task, network, a)
	})
}

func TestACallIsTheSameOnThisNodeAndOnAnother(t *testing.T) {
	scenario(t, func(task *loop.Task, _ *rpctest.Network, a *rpc.Endpoint) {
		for _, to := range []string{"a", "b"} {
			blob := []byte("blob")
			reply, err := echo.Call(task, a, to, &message{"hello", rpc.Payload{Blobs: [][]byte{blob}}}, time.Second)
			if err != nil || reply.Text != "a said hello" || len(reply.Blobs) != 1 || string(reply.Blobs[0]) != "blob" {
				t.Errorf("%s answered %+v, %v", to, reply, err)
			}
			var failure error
			echo.Go(a, to, &message{Text: "fail"}, time.Second, func(_ *message, err error) { failure = err })
			if failure != nil {
				t.Errorf("%s answered from inside the call", to)
			}
			if task.Sleep(time.Minute); failure == nil || failure.Error() != "echo on "+to+": as you wish" {
				t.Errorf("%s failed with %v", to, failure)
			}
		}
	})
}

func TestABufferLastsUntilSenderAndReceiverHaveBothReleasedIt(t *testing.T) {
	scenario(t, func(task *loop.Task, _ *rpctest.Network, a *rpc.Endpoint) {
		for _, to := range []string{"a", "b"} {
			b := buffer.Copy([]byte("blob"))
			sent := b.B
			reply, err := loop.Await(task, func(done func(*message, error)) {
				echo.Go(a, to, &message{"hello", rpc.Payload{Blobs: [][]byte{sent}, Refs: b.Refs()}}, time.Second, done)
				b.Release()
			})
			if err != nil || string(reply.Blobs[0]) != "blob" {
				t.Errorf("%s answered %+v, %v", to, reply, err)
				continue
			}
			if reply.Refs.Release(); sent[0] != buffer.Poison || reply.Blobs[0][0] != buffer.Poison {
				t.Errorf("a call to %s kept a reference", to)
			}
		}
	})
}

func TestOnlyBlobsLeaveTheControlLane(t *testing.T) {
	scenario(t, func(task *loop.Task, network *rpctest.Network, a *rpc.Endpoint) {
		var frames [rpc.Lanes]int
		network.Intercept = func(_, _ string, f rpc.Frame, deliver func()) {
			frames[f.Lane]++
			deliver()
		}
		_, _ = echo.Call(task, a, "b", &message{}, time.Second)
		_, _ = echo.Call(task, a, "b", &message{"fail", rpc.Payload{Blobs: [][]byte{{1}}}}, time.Second)
		if frames != [rpc.Lanes]int{rpc.Control: 3, rpc.Bulk: 1} {
			t.Errorf("the lanes carried %v frames", frames)
		}
	})
}

func TestDoneIsCalledOnceWhateverTheNetworkDoes(t *testing.T) {
	for name, c := range map[string]struct {
		delays []time.Duration
		broken string
		want   error
	}{
		"repeated":                   {[]time.Duration{0, 0, 5 * time.Second}, "", nil},
		"lost":                       {nil, "", loop.ErrTimeout},
		"late":                       {[]time.Duration{5 * time.Second}, "", loop.ErrTimeout},
		"broken, and then delivered": {[]time.Duration{0}, "b", rpc.ErrBroken},
		"another node is broken":     {[]time.Duration{0}, "c", nil},
	} {
		scenario(t, func(task *loop.Task, network *rpctest.Network, a *rpc.Endpoint) {
			network.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) {
				for _, delay := range c.delays {
					task.After(delay, deliver)
				}
			}
			var outcomes []error
			echo.Go(a, "b", &message{}, time.Second, func(_ *message, err error) { outcomes = append(outcomes, err) })
			a.Broken(c.broken)
			if task.Sleep(time.Minute); len(outcomes) != 1 || !errors.Is(outcomes[0], c.want) {
				t.Errorf("%s: the outcomes were %v, want one %v", name, outcomes, c.want)
			}
		})
	}
}

func TestAReplyCountsOnlyFromTheNodeAskedAndForTheRunThatAsked(t *testing.T) {
	scenario(t, func(task *loop.Task, network *rpctest.Network, a *rpc.Endpoint) {
		var reply rpc.Frame
		network.Intercept = func(from, _ string, f rpc.Frame, deliver func()) {
			if from == "a" {
				deliver()
			} else if reply.Head == nil {
				reply = f
			}
		}
		task.After(time.Second, func() { a.Receive("c", reply) })
		if _, err := echo.Call(task, a, "b", &message{}, time.Minute); !errors.Is(err, loop.ErrTimeout) {
			t.Errorf("a reply from another node ended the call with %v", err)
		}
		a = network.Join("a")
		task.After(time.Second, func() { a.Receive("b", reply) })
		if _, err := echo.Call(task, a, "b", &message{}, time.Minute); !errors.Is(err, loop.ErrTimeout) {
			t.Errorf("a reply to the last incarnation ended the call with %v", err)
		}
	})
}

func TestANewerVersionMayAddFieldsAndIsToldOfMissingMethods(t *testing.T) {
	type newer struct {
		Extra []int
		Text  string
	}
	scenario(t, func(task *loop.Task, _ *rpctest.Network, a *rpc.Endpoint) {
		reply, err := rpc.Method[newer, newer]{Name: "echo"}.Call(task, a, "b", &newer{[]int{1}, "hello"}, time.Second)
		if err != nil || reply.Text != "a said hello" {
			t.Errorf("got %+v, %v", reply, err)
		}
		_, err = rpc.Method[newer, newer]{Name: "shout"}.Call(task, a, "b", &newer{}, time.Second)
		if err == nil || !strings.Contains(err.Error(), `no method "shout"`) {
			t.Errorf("an unknown method returned %v", err)
		}
	})
}
