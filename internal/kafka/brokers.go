package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A peer that does not answer within probeTimeout is taken for dead, and what a probe finds is good for probeLife.
const probeTimeout, probeLife = time.Second, 50 * time.Millisecond

// brokers are the gateways, as Kafka's clients see them. Any gateway serves any topic, so its
// leader is only advice. But the gateways should give the same: a producer that is not idempotent
// may reorder its records when it moves. So each picks by a hash, among those that answer it.
type brokers struct {
	self kmsg.MetadataResponseBroker
	all  []kmsg.MetadataResponseBroker
	tls  func() *tls.Config

	mu       sync.Mutex
	probed   time.Time
	answered []int32
}

func newBrokers(config Config) (*brokers, error) {
	b := &brokers{tls: config.TLS}
	for _, address := range append([]string{config.Advertise}, config.Peers...) {
		host, digits, err := net.SplitHostPort(address)
		port, _ := strconv.ParseUint(digits, 10, 32)
		if err != nil || host == "" || net.ParseIP(host).IsUnspecified() || port == 0 || port > 65535 {
			return nil, fmt.Errorf("%q is not a host:port at which clients can reach a gateway", address)
		}
		id := int32(xxhash.Sum64String(address) % 1e9)
		if !slices.ContainsFunc(b.all, func(other kmsg.MetadataResponseBroker) bool { return other.NodeID == id }) {
			b.all = append(b.all, kmsg.MetadataResponseBroker{NodeID: id, Host: host, Port: int32(port)})
		}
	}
	b.self = b.all[0]
	return b, nil
}

// live returns the IDs of this gateway and of the peers that answer.
func (b *brokers) live() []int32 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.probed) < probeLife {
		return b.answered
	}
	up := make([]bool, len(b.all))
	var probes sync.WaitGroup
	for i, peer := range b.all {
		probes.Go(func() { up[i] = i == 0 || b.probe(net.JoinHostPort(peer.Host, fmt.Sprint(peer.Port))) == nil })
	}
	probes.Wait()
	b.probed, b.answered = time.Now(), nil
	for i, peer := range b.all {
		if up[i] {
			b.answered = append(b.answered, peer.NodeID)
		}
	}
	return b.answered
}

// probe makes the one call that needs no access token, since a frozen process still accepts connections.
func (b *brokers) probe(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if b.tls != nil {
		dial = (&tls.Dialer{Config: b.tls()}).DialContext
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	deadline, _ := ctx.Deadline()
	socket.SetDeadline(deadline)
	if _, err = socket.Write(kmsg.NewRequestFormatter().AppendRequest(nil, new(kmsg.ApiVersionsRequest), 0)); err == nil {
		_, err = io.ReadFull(socket, make([]byte, 1))
	}
	return err
}

func leaderOf(topic string, live []int32) int32 {
	rank := func(id int32) uint64 { return xxhash.Sum64String(fmt.Sprint(id, "/", topic)) }
	return slices.MaxFunc(live, func(a, b int32) int { return cmp.Compare(rank(a), rank(b)) })
}
