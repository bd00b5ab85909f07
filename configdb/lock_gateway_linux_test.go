package configdb_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/configdb"
)

// A slowNetwork delivers the requests that ask for it only once it is released, and never the news that their callers have gone.
type slowNetwork struct {
	net.Listener
	held, released chan struct{}
}

type slowConn struct {
	net.Conn
	network *slowNetwork
	slow    bool
}

func (n *slowNetwork) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	return &slowConn{Conn: conn, network: n}, err
}

func (c *slowConn) NetConn() net.Conn { return c.Conn }

func (c *slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], []byte("Slow: yes")) {
		c.slow = true
		c.network.held <- struct{}{}
		<-c.network.released
	} else if c.slow && err != nil {
		c.slow = false
		<-c.network.held
	}
	return n, err
}

func TestAnUnlockInJSONThatTheNetworkHoldsUpSparesTheNextLock(t *testing.T) {
	t.Parallel()
	db, endpoint := serveDB(t, newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout})
	handler, handled := must(db.NewHandler())(t), make(chan struct{}, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if handler.ServeHTTP(w, req); req.Header.Get("Slow") != "" {
			handled <- struct{}{}
		}
	}))
	network := &slowNetwork{server.Listener, make(chan struct{}), make(chan struct{})}
	server.Listener = configdb.HTTPListener(network)
	server.Start()
	defer server.Close()
	defer close(network.held)

	s := newSession(t, endpoint)
	for path, take := range map[string]locker{"/v3/lock/unlock": byLockService, "/v3/kv/deleterange": byMutexRecipe} {
		key, _ := take(t, s)
		body := fmt.Sprintf(`{"key": %q}`, base64.StdEncoding.EncodeToString([]byte(key)))
		caller := must(net.Dial("tcp", server.Listener.Addr().String()))(t)
		must(fmt.Fprintf(caller, "POST %s HTTP/1.1\r\nHost: db\r\nSlow: yes\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body))(t)
		<-network.held
		caller.Close()
		take(t, s)
		network.released <- struct{}{}
		<-handled
		require.True(t, holds(t, s, key), "the lock is free, though its holder has not unlocked it")
		network.held <- struct{}{}

		// A caller that waits sees an ordinary response, and can use its connection again.
		resp := must(server.Client().Post(server.URL+path, "application/json", strings.NewReader(body)))(t)
		answer := must(io.ReadAll(resp.Body))(t)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusOK, resp.StatusCode, "%s", answer)
		require.False(t, holds(t, s, key))
	}
}

// The callers make each other's puts void, and each is asked again before it tries again.
func TestLockCallsInJSONWithOneLeaseAreAllGranted(t *testing.T) {
	t.Parallel()
	db, endpoint := serveDB(t, newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout})
	server := httptest.NewUnstartedServer(must(db.NewHandler())(t))
	server.Listener = configdb.HTTPListener(server.Listener)
	server.Start()
	defer server.Close()

	body := fmt.Sprintf(`{"name": "bG9jaw==", "lease": "%d"}`, must(connect(t, endpoint).Grant(t.Context(), 600))(t).ID)
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			if resp, err := server.Client().Post(server.URL+"/v3/lock/lock", "application/json", strings.NewReader(body)); assert.NoError(t, err) {
				defer resp.Body.Close()
				answer, _ := io.ReadAll(resp.Body)
				assert.Equal(t, http.StatusOK, resp.StatusCode, "%s", answer)
			}
		})
	}
	callers.Wait()
}

// Such a caller takes no 100 Continue, like Node's fetch, so it can be asked only seven times.
func TestLockCallsInHTTP10WithOneLeaseAreAllGranted(t *testing.T) {
	t.Parallel()
	log, config := newLog(t, startCluster(t)), configdb.Config{LogTimeout: testTimeout}
	var addresses []string
	for range 2 {
		db, _ := serveDB(t, log, config)
		server := httptest.NewUnstartedServer(must(db.NewHandler())(t))
		server.Listener = configdb.HTTPListener(server.Listener)
		server.Start()
		defer server.Close()
		addresses = append(addresses, server.Listener.Addr().String())
	}
	c := connect(t, serve(t, log, config))
	for _, path := range []string{"/v3/lock/lock", "/v3/election/campaign"} {
		for _, held := range []bool{false, true} {
			ctx := testContext(t)
			rival, lease := must(c.Grant(ctx, 600))(t).ID, must(c.Grant(ctx, 600))(t).ID
			if held {
				must(c.Put(ctx, fmt.Sprintf("lock/%x", rival), "", clientv3.WithLease(rival)))(t)
			}
			queued := c.Watch(ctx, fmt.Sprintf("lock/%x", lease), clientv3.WithPrefix(), clientv3.WithRev(1))
			var callers sync.WaitGroup
			for i := range 48 {
				callers.Go(func() {
					caller, err := net.Dial("tcp", addresses[i%2])
					if !assert.NoError(t, err) {
						return
					}
					defer caller.Close()
					body := fmt.Sprintf(`{"name": "bG9jaw==", "lease": "%d", "value": "%04d"}`, lease, i)
					fmt.Fprintf(caller, "POST %s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
					answer, _ := io.ReadAll(caller)
					assert.Contains(t, string(answer), " 200 OK")
				})
			}
			<-queued
			must(c.Revoke(ctx, rival))(t)
			callers.Wait()
			require.EqualValues(t, 1, must(c.Get(ctx, "lock/", clientv3.WithPrefix()))(t).Count)
			must(c.Revoke(ctx, lease))(t)
		}
	}
}
