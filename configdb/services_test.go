package configdb_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestReplicasJoinAndLeaveTheListOfMembers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		c := connect(t, serve(t, log, configdb.Config{ClientURL: "http://a:2379", LogTimeout: time.Second}))
		b, _ := serveDB(t, log, configdb.Config{ClientURL: "http://b:2379"})
		await := func(want ...string) (ids map[string]uint64) {
			require.Eventually(t, func() bool {
				ids = map[string]uint64{}
				list, err := c.MemberList(ctx)
				for i := 0; err == nil && i < len(list.Members); i++ {
					ids[list.Members[i].ClientURLs[0]] = list.Members[i].ID
				}
				return len(ids) == len(want) && ids[want[0]] != 0
			}, testTimeout, 10*time.Millisecond)
			return ids
		}
		ids := await("http://b:2379", "http://a:2379")
		require.Equal(t, min(ids["http://a:2379"], ids["http://b:2379"]), must(c.Status(ctx, c.Endpoints()[0]))(t).Leader)
		require.Len(t, must(c.MemberRemove(ctx, ids["http://a:2379"]))(t).Members, 1)
		await("http://a:2379", "http://b:2379") // It is alive, so it comes back.
		b.Close()
		await("http://a:2379")
	})
}

func TestTheLockAndElectionServices(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		a, b := connect(t, serve(t, log, configdb.Config{})), connect(t, serve(t, log, configdb.Config{}))
		lease := func(c *clientv3.Client) int64 { return int64(must(c.Grant(ctx, 600))(t).ID) }
		first, second := lease(a), lease(b)

		lockA, lockB := v3lockpb.NewLockClient(a.ActiveConnection()), v3lockpb.NewLockClient(b.ActiveConnection())
		held := must(lockA.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("door"), Lease: first}))(t)
		taken := make(chan error, 1)
		awaitKeys := func(lease, want int64) {
			require.Eventually(t, func() bool {
				return must(a.Get(ctx, fmt.Sprintf("door/%x#", lease), clientv3.WithPrefix()))(t).Count == want
			}, testTimeout, time.Millisecond)
		}
		wait := func(ctx context.Context, lease int64) {
			go func() {
				_, err := lockB.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("door"), Lease: lease})
				taken <- err
			}()
			awaitKeys(lease, 1)
		}
		attempt, giveUp := context.WithCancel(ctx)
		defer giveUp()
		impatient := lease(b)
		wait(attempt, impatient)
		time.Sleep(200 * time.Millisecond)
		giveUp()
		require.Error(t, <-taken)
		awaitKeys(impatient, 0)
		wait(ctx, second)
		must(lockA.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))(t)
		require.NoError(t, <-taken)

		electA, electB := v3electionpb.NewElectionClient(a.ActiveConnection()), v3electionpb.NewElectionClient(b.ActiveConnection())
		won := must(electA.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chair"), Lease: first, Value: []byte("a")}))(t)
		news := must(electB.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("chair")}))(t)
		require.Equal(t, "a", string(must(news.Recv())(t).Kv.Value))
		must(electA.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader}))(t)
		must(electB.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chair"), Lease: second, Value: []byte("b")}))(t)
		require.Equal(t, "b", string(must(news.Recv())(t).Kv.Value))
	})
}

func TestHTTP(t *testing.T) {
	t.Parallel()
	cluster, link := switchyardtest.Start(t), new(cable)
	log := newLog(t, cluster.Client(link.option()))
	db, _ := serveDB(t, log, configdb.Config{LogTimeout: testTimeout, ClientURL: "http://a:2379"})
	server := httptest.NewServer(must(db.NewHandler())(t))
	defer server.Close()
	open := func(path, body string) *http.Response {
		method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
		return must(http.DefaultClient.Do(must(http.NewRequestWithContext(testContext(t), method, server.URL+path, strings.NewReader(body)))(t)))(t)
	}
	call := func(path, body string) string {
		resp := open(path, body)
		defer resp.Body.Close()
		return fmt.Sprint(resp.StatusCode, " ", strings.Join(strings.Fields(string(must(io.ReadAll(resp.Body))(t))), ""))
	}
	await := func(path, want string) {
		require.Eventually(t, func() bool { return strings.HasPrefix(call(path, ""), want) }, testTimeout, 10*time.Millisecond)
	}

	require.Contains(t, call("/version", ""), `"etcdcluster":"3.7.0"`)
	require.Contains(t, call("/v3/cluster/member/list", "{}"), `"clientURLs":["http://a:2379"]`)
	watch := open("/v3/watch", `{"create_request": {"key": "aw=="}}`)
	events := bufio.NewScanner(watch.Body)
	require.True(t, events.Scan())
	require.Contains(t, call("/v3/lease/grant", `{"ID": 7, "TTL": 60}`), `"ID":"7"`)
	require.Contains(t, call("/v3/lease/keepalive", `{"ID": 7}`), `"TTL":"60"`)
	require.Contains(t, call("/v3/kv/put", `{"key": "aw==", "value": "dg==", "lease": 7}`), `"revision":"2"`)
	require.Contains(t, call("/v3/kv/range", `{"key": "aw=="}`), `"mod_revision":"2"`)
	require.Contains(t, call("/v3/kv/put", `{"key": "aw==", "lease": 8}`), "requestedleasenotfound")
	require.True(t, events.Scan())
	require.Contains(t, events.Text(), "dg==")
	metrics := call("/metrics", "")
	require.Contains(t, metrics, "etcd_debugging_mvcc_keys_total1")
	require.Contains(t, metrics, "etcd_debugging_mvcc_watcher_total1")
	require.Contains(t, metrics, `grpc_server_handled_total{grpc_code="NotFound",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}1`)
	watch.Body.Close()
	await("/health", `200 {"health":"true"`)
	await("/readyz", "200")

	// A replica with a timeout this short would fail the calls above whenever the machine stalled.
	db, _ = serveDB(t, log, configdb.Config{LogTimeout: time.Second})
	server = httptest.NewServer(must(db.NewHandler())(t))
	defer server.Close()
	await("/health", `200 {"health":"true"`)
	await("/readyz", "200")
	link.Lock()
	defer link.Unlock()
	await("/health", `503 {"health":"false"`)
	await("/readyz", "503")
	await("/livez", "200")
	require.Contains(t, call("/metrics", ""), "etcd_server_has_leader0")
}
