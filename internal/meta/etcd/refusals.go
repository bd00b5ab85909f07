package etcd

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// refusalPause slows down callers that repeat a refused request until it succeeds.
const refusalPause = 50 * time.Millisecond

// turnedDown reports whether etcd will go on refusing a request until an operator acts.
// A revision that has been compacted, or a member that is busy, needs no operator.
func turnedDown(err error) bool {
	return Refused(err) && status.Code(err) != codes.OutOfRange && rpctypes.Error(err) != rpctypes.ErrTooManyRequests
}

// explain returns a [metastore.Refusal] for a request that etcd has turned down, and remembers it. It returns any other error as it is.
func (kv *KV) explain(t *loop.Task, err error) error {
	if !turnedDown(err) {
		return err
	}
	refusal := &metastore.Refusal{At: t.Now(), Cause: err, Reason: status.Convert(err).Message(), Full: rpctypes.Error(err) == rpctypes.ErrNoSpace}
	kv.refusal.Store(refusal)
	t.Sleep(refusalPause)
	return refusal
}

// LastRefusal implements [metastore.Refuser].
func (kv *KV) LastRefusal() *metastore.Refusal { return kv.refusal.Load() }
