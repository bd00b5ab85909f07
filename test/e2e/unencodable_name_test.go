//go:build !race

// A name that is not UTF-8 cannot be encoded, and the Go client takes that for a failure of the node. The call gets
// UNKNOWN at its deadline instead of INVALID. After an append the log's shared writer tries for ever, and each
// try makes the whole client leave a healthy node, long after the caller has gone.

package e2e

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/client"
)

func TestANameThatIsNotTextIsInvalidAndHarmsNoOtherCall(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	var dials atomic.Int64
	user := must(client.Dial(c.Endpoints(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	})))(t)
	defer user.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := user.Log("caf\xe9").Append(ctx, []byte("entry"))
	assert.ErrorIs(t, err, client.ErrInvalid)

	before := dials.Load()
	time.Sleep(5 * time.Second)
	assert.LessOrEqual(t, dials.Load()-before, int64(2), "connections that the client made with no call under way")
}
