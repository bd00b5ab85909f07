// Package kafka serves logs to Kafka's clients. A topic is a log with one partition, and an
// offset is a position. The gateway is an ordinary client of the cluster, and keeps only caches
// beyond a connection, so a Kafka client may go on at any other gateway.
//
// Start with connection.go. producer.go has how a retry lands once, entry.go how a record is
// stored, and group.go where a group's state is.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/lobby"
)

// Config describes a gateway.
type Config struct {
	// Dial returns a new client of the cluster, for one connection. The token is the caller's, or empty without TLS.
	Dial func(accessToken string) (*client.Client, error)
	// TLS, if set, gives the settings for a connection in either direction. Each caller must then show an access token.
	TLS func() *tls.Config
	// Advertise is the host:port at which clients reach this gateway, and Peers are those of the others.
	Advertise string
	Peers     []string
	// AppendTime has the topics whose records show the log's time and not the producer's. Each is a name, or a prefix and "*".
	AppendTime []string
	// HoldTrims makes each committed offset a cursor as well.
	HoldTrims bool
	Logger    *slog.Logger
}

// These bound a whole gateway.
const (
	maxConnections = 1024
	maxStrangers   = 256 // connections that have yet to show an access token
	maxFollowers   = 1024
	// maxHeldBytes applies to the large requests that are being read, and again to the decoded batches that are unanswered.
	maxHeldBytes = 256 << 20
)

type gateway struct {
	Config
	brokers *brokers
	names   topicNames
	anchors anchors

	connections, followers, waitingReads, requestBytes, batchBytes *semaphore.Weighted
	warnings                                                       *rate.Limiter

	mu        sync.Mutex
	strangers lobby.Lobby[net.Conn]
}

func newGateway(config Config) (*gateway, error) {
	brokers, err := newBrokers(config)
	if err != nil {
		return nil, err
	}
	return &gateway{
		Config: config, brokers: brokers, warnings: rate.NewLimiter(2, 20),
		connections: semaphore.NewWeighted(maxConnections), followers: semaphore.NewWeighted(maxFollowers), waitingReads: semaphore.NewWeighted(maxWaitingReads),
		requestBytes: semaphore.NewWeighted(maxHeldBytes), batchBytes: semaphore.NewWeighted(maxHeldBytes),
	}, nil
}

// Serve answers the listener's connections until ctx ends, and closes the listener.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	g, err := newGateway(config)
	if err != nil {
		return err
	}
	g.Logger.Info("serving", "listen", listener.Addr(), "advertise", g.Advertise)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
			g.warn("cannot accept a connection", "error", err)
			sleep.For(ctx, 100*time.Millisecond)
		case !g.connections.TryAcquire(1):
			g.warn("too many connections: run more gateways", "limit", maxConnections)
			socket.Close()
		default:
			serving.Go(func() {
				defer g.connections.Release(1)
				g.serve(ctx, socket)
			})
		}
	}
}

// warn logs what Kafka's error codes are too coarse to say. Callers cannot flood the log with it.
func (g *gateway) warn(message string, attributes ...any) {
	if g.warnings.Allow() {
		g.Logger.Warn(message, attributes...)
	}
}

func (g *gateway) showsAppendTime(topic string) bool {
	for _, pattern := range g.AppendTime {
		if prefix, wild := strings.CutSuffix(pattern, "*"); topic == pattern || wild && strings.HasPrefix(topic, prefix) {
			return true
		}
	}
	return false
}
