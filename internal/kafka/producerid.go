package kafka

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Suppose that a producer's first batch lands, its answer is lost, and a loss is accepted. The log
// has then forgotten the producer without a trace, and the retry looks like a new producer's first
// batch. The two can differ only in the producer's ID. So an ID begins with a digest of the lapses,
// which are the events at which logs have forgotten all their writers, as they were when it was
// issued. If they are still the same, the producer began after the last one.

const (
	// The other bits are random. Two producers of one topic with the same ID get errors.
	lapseBits  = 20
	randomBits = 63 - lapseBits

	// lapsesPatience bounds a new producer's wait for the metadata store, which appends do not need.
	lapsesPatience = 10 * time.Second
)

func (c *connection) initProducer(ctx context.Context, r *kmsg.InitProducerIDRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.InitProducerIDResponse)
	if r.TransactionalID != nil {
		out.ErrorCode = kindOf(errTransactions).Code
		return out
	}
	ctx, cancel := context.WithTimeout(ctx, lapsesPatience)
	defer cancel()
	lapses, err := lapsesOf(ctx, c.cluster)
	if err != nil {
		c.warn("a new producer cannot write to logs that have had a loss or are copies", "why", err)
	}
	out.ProducerID, out.ProducerEpoch = lapses<<randomBits|rand.Int64N(1<<randomBits), 0
	return out
}

// lapsesOf returns a digest of lapseBits, or zero if the cluster gives none.
func lapsesOf(ctx context.Context, cluster *client.Client) (digest int64, err error) {
	err = cluster.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) error {
		response, err := api.NewLogClient(to).GetRevision(ctx, &api.GetRevisionRequest{WithLapses: true})
		if err == nil && response.Lapses != nil {
			digest = int64(1 + *response.Lapses%(1<<lapseBits-1))
		}
		return err
	})
	return digest, err
}

// issuedAfter reports whether a producer got its ID after all of these lapses.
func issuedAfter(producer, lapses int64) bool { return lapses != 0 && producer>>randomBits == lapses }
