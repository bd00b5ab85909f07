package kafka

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	mechanism = "PLAIN"
	// A stranger has strangerTimeout in all to show its token, in requests of up to maxStrangerBytes.
	strangerTimeout  = 10 * time.Second
	maxStrangerBytes = 4 << 10
	recheckEvery     = 5 * time.Second
)

// authenticate takes the caller's access token, which is its SASL password, and dials the cluster
// with that. So the cluster checks every call, and the gateway needs no credential of its own.
func (c *connection) authenticate(raw net.Conn) error {
	leave, seated := c.seat(raw)
	if !seated {
		return errors.New("too many callers have yet to show an access token")
	}
	defer leave()
	defer time.AfterFunc(strangerTimeout, func() { c.hangUp(errors.New("it showed no access token in time")) }).Stop()
	for chosen := false; ; {
		r, release, err := c.read(strangerTimeout, maxStrangerBytes)
		if err != nil {
			return err
		}
		release() // A small request stays valid until the next.
		switch body := r.body.(type) {
		case *kmsg.ApiVersionsRequest:
			c.respond(r.id, listVersions(body))
		case *kmsg.SASLHandshakeRequest:
			out := &kmsg.SASLHandshakeResponse{Version: body.Version, SupportedMechanisms: []string{mechanism}}
			if chosen = body.Mechanism == mechanism && body.Version > 0; !chosen {
				out.ErrorCode = kerr.UnsupportedSaslMechanism.Code
			}
			c.respond(r.id, out)
		case *kmsg.SASLAuthenticateRequest:
			if !chosen {
				return errors.New("it skipped the SASL handshake")
			}
			out := &kmsg.SASLAuthenticateResponse{Version: body.Version}
			err := c.dialAs(string(body.SASLAuthBytes))
			if errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrInvalid) {
				out.ErrorCode, out.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new(err.Error())
			} else if err != nil {
				return err // Clients give up after a failed authentication, but not after a closed connection.
			}
			c.respond(r.id, out)
			return err
		default:
			return fmt.Errorf("it sent %s without an access token: use SASL_SSL and PLAIN, with the token as the password", kmsg.NameForKey(body.Key()))
		}
	}
}

// dialAs takes a PLAIN message, which has two names and then the password.
func (c *connection) dialAs(message string) (err error) {
	parts := strings.Split(message, "\x00")
	if len(parts) != 3 || parts[2] == "" {
		return api.Errorf(api.Error_UNAUTHENTICATED, "give an access token as the password")
	}
	if c.cluster, err = c.Dial(parts[2]); err != nil {
		return err
	}
	if err := c.checkToken(); err != nil {
		return err
	}
	c.background.Go(func() { // The cluster refuses a lapsed token at once, but a caller may ask it nothing and keep its connection.
		for sleep.For(c.ctx, recheckEvery) {
			if err := c.checkToken(); errors.Is(err, client.ErrUnauthenticated) {
				c.hangUp(err)
			}
		}
	})
	return nil
}

// checkToken makes a call that any valid token may, and that needs no metadata store.
func (c *connection) checkToken() error {
	ctx, cancel := context.WithTimeout(c.ctx, strangerTimeout)
	defer cancel()
	return c.cluster.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) error {
		watch, err := api.NewLogClient(to).WatchNode(ctx)
		if err != nil {
			return err
		}
		_ = watch.Send(new(api.WatchNodeRequest)) // If this fails, Recv says why.
		_, err = watch.Recv()
		return err
	})
}

// seat makes room for a stranger, if need be by closing another.
func (g *gateway) seat(socket net.Conn) (leave func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.strangers.Len() >= maxStrangers {
		oldest, ok := g.strangers.Expel(socket.RemoteAddr())
		if !ok {
			return nil, false
		}
		oldest.Close()
	}
	seat := g.strangers.Enter(socket, socket.RemoteAddr())
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.strangers.Leave(seat)
	}, true
}
