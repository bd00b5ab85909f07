package etcd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// An operator's own etcd may hold other programs' keys, and compaction drops their history too. So Switchyard neither
// compacts nor defragments it. It checks the settings that it depends on, and watches the size. See journal/own-etcd.md.

// neededRequestBytes is twice the size at which the store splits a long list of writes.
const neededRequestBytes = 1 << 20

// neededTxnOps is etcd's default limit on the operations in a transaction.
const neededTxnOps = 128

// ErrUnsuitable means that an operator's own etcd is set up in a way that Switchyard cannot work with.
var ErrUnsuitable = errors.New("the etcd at --metadata does not suit Switchyard")

// CheckSettings asks for the most that the store ever does, in transactions whose condition is false, so that nothing
// is written. It fails with [ErrUnsuitable] if etcd turns one down. After any other error it is worth calling again.
func (kv *KV) CheckSettings(ctx context.Context) error {
	key := kv.prefix + "check"
	for _, demand := range []struct {
		need string
		ops  []*pb.RequestOp
	}{
		{"the node's certificate must be allowed to read and write the keys under " + kv.prefix, []*pb.RequestOp{CountPrefix(kv.prefix), Delete(key)}},
		{"its --max-txn-ops must be at least 128, the default", slices.Repeat([]*pb.RequestOp{Delete(key)}, neededTxnOps)},
		{"its --max-request-bytes must be over 1 MiB, as the default is", []*pb.RequestOp{Delete(key + strings.Repeat("-", neededRequestBytes))}},
	} {
		if o := kv.client.probe(ctx, kv.client.routes()); o.err != nil && !Refused(o.err) {
			return o.err
		}
		_, err := kv.client.Write(ctx, &pb.TxnRequest{Compare: []*pb.Compare{Absent(key), Present(key)}, Success: demand.ops})
		if turnedDown(err) && rpctypes.Error(err) != rpctypes.ErrNoSpace {
			return fmt.Errorf("%w: %s (%w)", ErrUnsuitable, demand.need, rpctypes.Error(err))
		} else if err != nil {
			return rpctypes.Error(err)
		}
	}
	return nil
}

// A Fullness is what one member says about its space.
type Fullness struct {
	Endpoint string
	// Bytes is the size of its database, and Quota the size at which the cluster refuses writes.
	Bytes, Quota uint64
	// Full is set while the cluster's NOSPACE alarm is raised. That outlasts its cause, until an operator disarms it.
	Full bool
	// Err says why a member that answers has not given both sizes.
	Err error
}

// Fullness asks the member at each endpoint. It leaves out those that do not answer, and blocks for a second or two at most.
func (c *Client) Fullness(ctx context.Context) []Fullness {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	routes := slices.DeleteFunc(c.routes(), func(r *route) bool { return r.conn == nil })
	found := make([]Fullness, len(routes))
	var asking sync.WaitGroup
	for i, r := range routes {
		asking.Go(func() {
			status, err := pb.NewMaintenanceClient(r.conn).Status(ctx, &pb.StatusRequest{})
			if err != nil && !Refused(err) {
				return
			}
			f := Fullness{Endpoint: r.endpoint, Bytes: uint64(status.GetDbSize()), Quota: uint64(max(status.GetDbSizeQuota(), 0)), Err: rpctypes.Error(err)}
			f.Full = strings.Contains(strings.Join(status.GetErrors(), " "), pb.AlarmType_NOSPACE.String())
			if err == nil && f.Quota == 0 {
				f.Quota, f.Err = r.quotaInMetrics(ctx)
			}
			found[i] = f
		})
	}
	asking.Wait()
	slices.SortFunc(found, func(a, b Fullness) int { return strings.Compare(a.Endpoint, b.Endpoint) })
	return slices.DeleteFunc(found, func(f Fullness) bool { return f.Endpoint == "" })
}

// quotaInMetrics is for an etcd before 3.6, whose status lacks the quota.
func (r *route) quotaInMetrics(ctx context.Context) (uint64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+hostOf(r.endpoint)+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	// TLS, if there is any, comes with the connection, and has then agreed on HTTP/2.
	transport := http.Transport{DisableKeepAlives: true, Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(r.secure)
	transport.Protocols.SetHTTP1(!r.secure)
	transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) { return r.dial(ctx, address) }
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, ok := strings.CutPrefix(lines.Text(), "etcd_server_quota_backend_bytes "); ok {
			quota, err := strconv.ParseFloat(text, 64)
			return uint64(max(quota, 0)), err // A negative one turns the quota off.
		}
	}
	return 0, errors.New("its quota is neither in its status nor at /metrics")
}
