package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

// tokenLife is how long the clients' own access tokens outlast the load's planned end, or its start if it has none.
const tokenLife = 24 * time.Hour

// tailClients is how many connections the tail checks are spread over. Checks
// that share a connection share requests too.
const tailClients = 12

// connect makes the logs and every connection, so that the load pays for none of it.
func (l *Load) connect(ctx context.Context) error {
	c := l.config
	admin, err := l.dial()
	if err != nil {
		return err
	}
	l.logs = make([]*loadedLog, c.Logs)
	err = l.each(ctx, c.Logs, func(ctx context.Context, i int) (err error) {
		l.logs[i], err = l.openLog(ctx, admin, c.logName(i))
		return err
	})
	if err != nil {
		return err
	}

	tokens, err := l.makeTokens(ctx, admin)
	if err != nil {
		return err
	}
	for i, share := range shares(c.Clients, c.Skew) {
		log := l.logs[i%c.Logs]
		sender, err := l.newSender(Caller{
			Index: i, Log: log.Name(), Bounds: log.opened, AccessToken: tokens[i], BufferBytes: c.bufferBytes(share), Dial: l.dialerOf(i),
		})
		if err != nil {
			return err
		}
		w := &writer{Sender: sender, load: l, log: log, index: i, number: uint32(len(log.told[0])), share: share}
		if l.writers, w.appends = append(l.writers, w), w.only[:]; c.shards() > 1 {
			w.appends = make([]appends, c.shards())
		}
		for shard := range w.appends {
			log.told[shard] = append(log.told[shard], &w.appends[shard].told)
		}
	}
	err = l.each(ctx, c.Clients, func(ctx context.Context, i int) error {
		if err := open(ctx, l.writers[i]); err != nil {
			return fmt.Errorf("connect client %d: %w", i, err)
		}
		return nil
	})
	if err != nil {
		return err
	}

	// Connecting many clients takes long enough for another load to have trimmed the log.
	err = l.each(ctx, c.Logs, func(ctx context.Context, i int) error { return l.logs[i].begin(ctx, c.Cursor) })
	if err != nil {
		return err
	}
	readClients, err := l.dialReady(ctx, max(c.Readers, 1))
	if err != nil {
		return err
	}
	for _, log := range l.logs {
		for i, through := range readClients {
			shard := i % c.shards()
			r := &reader{config: &l.config, log: through.Log(log.Name()), filter: c.filterOf(shard), checker: newChecker(log.Name(), l.id, log.told[shard], &l.found)}
			r.next.Store(log.start)
			log.readers = append(log.readers, r)
		}
	}
	if c.LookupRate > 0 {
		if err := l.connectLookups(ctx); err != nil {
			return err
		}
	}
	if c.TailRate > 0 {
		l.tailClients, err = l.dialReady(ctx, tailClients)
	}
	return err
}

func (l *Load) openLog(ctx context.Context, admin *client.Client, name string) (*loadedLog, error) {
	log := admin.Log(name)
	bounds, err := log.Bounds(ctx)
	if errors.Is(err, client.ErrNoSuchLog) {
		if err = admin.CreateLog(ctx, name, l.config.Layout); err == nil || errors.Is(err, client.ErrLogExists) {
			bounds, err = log.Bounds(ctx)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", name, err)
	}
	return &loadedLog{Log: log, opened: bounds, told: make([][]*answers, l.config.shards())}, nil
}

// dial returns a client that the load closes when it ends.
func (l *Load) dial(opts ...client.Option) (*client.Client, error) {
	c, err := client.Dial(l.config.Endpoints, slices.Concat(l.config.Options, opts)...)
	if err == nil {
		l.clients = append(l.clients, c)
	}
	return c, err
}

// dialReady returns n clients that are already connected.
func (l *Load) dialReady(ctx context.Context, n int) (clients []*client.Client, err error) {
	clients = make([]*client.Client, n)
	for i := range clients {
		if clients[i], err = l.dial(); err != nil {
			return nil, err
		}
	}
	return clients, l.each(ctx, n, func(ctx context.Context, i int) error {
		_, err := clients[i].Log(l.logs[0].Name()).Tail(ctx)
		return err
	})
}

func (l *Load) nameOf(writer int) string { return fmt.Sprintf("bench-%x-%d", l.id, writer) }

// makeTokens returns an access token for each client, if they are to have their own. Each has its own principal.
func (l *Load) makeTokens(ctx context.Context, admin *client.Client) ([]string, error) {
	c := l.config
	tokens := make([]string, c.Clients)
	if !c.TokenEach {
		return tokens, nil
	}
	return tokens, l.each(ctx, c.Clients, func(ctx context.Context, i int) error {
		request := &api.CreateAccessTokenRequest{
			Principal: l.nameOf(i), Grants: []string{"append:" + c.logName(i%c.Logs)}, Ttl: durationpb.New(c.Warmup + c.Duration + tokenLife),
		}
		return admin.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			response, err := api.NewAccessClient(conn).CreateAccessToken(ctx, request)
			tokens[i] = response.GetText()
			return err
		})
	})
}

// dialerOf returns what makes a writer's connections.
func (l *Load) dialerOf(writer int) dialFunc {
	dial := dial.TCP
	if sources := l.config.Sources; len(sources) > 0 {
		dial = from(sources[writer%len(sources)])
	}
	return l.steering.track(writer, dial)
}

func from(source netip.Addr) dialFunc {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), Control: deferPortChoice}
	return func(ctx context.Context, endpoint string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", endpoint)
	}
}

// each calls f for 0 to n, some at a time, and returns the first error.
func (l *Load) each(ctx context.Context, n int, f func(context.Context, int) error) error {
	var done atomic.Uint64
	ctx, cancel := whileProgress(ctx, l.config.Timeout, done.Load)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for i := range n {
		group.Go(func() error {
			defer done.Add(1)
			return f(ctx, i)
		})
	}
	return group.Wait()
}
