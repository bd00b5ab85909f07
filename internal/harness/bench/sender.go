package bench

import (
	"context"
	"net"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A Sender is what a load needs of a [client.Writer], with the same meaning.
type Sender interface {
	Send(ctx context.Context, b client.Batch, done func(position uint64, err error)) error
	TrySend(b client.Batch, done func(position uint64, err error)) error
	Flush(ctx context.Context) error
	Close() error
}

// A Caller describes one of a load's clients to [Config.Substitute].
type Caller struct {
	Index int
	Log   string
	// Bounds are from a tail check that has ended before the first append.
	Bounds *api.TailResponse
	// AccessToken is empty unless each client has its own.
	AccessToken string
	BufferBytes int
	// Dial makes a TCP connection, which the load counts.
	Dial func(ctx context.Context, endpoint string) (net.Conn, error)
}

// newSender returns a client's writer, which has yet to connect.
func (l *Load) newSender(caller Caller) (Sender, error) {
	c := l.config
	if c.Substitute != nil {
		if s := c.Substitute(caller); s != nil {
			return s, nil
		}
	}
	opts := []client.Option{client.WithDialer(caller.Dial)}
	if c.TokenEach {
		opts = append(opts, client.WithAccessToken(caller.AccessToken))
	}
	own, err := l.dial(opts...)
	if err != nil {
		return nil, err
	}
	kind := []client.WriterOption{client.BufferBytes(caller.BufferBytes)}
	if c.Named {
		kind = append(kind, client.Named(l.nameOf(caller.Index), 0))
	}
	return own.Log(caller.Log).NewWriter(kind...), nil
}

// open sends an empty batch, which opens a writer's stream and takes no position.
func open(ctx context.Context, s Sender) error {
	answer := make(chan error, 1)
	if err := s.Send(ctx, client.Batch{}, func(_ uint64, err error) { answer <- err }); err != nil {
		return err
	}
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
