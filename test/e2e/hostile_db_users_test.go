//go:build !race

package e2e

// What a user of the config database can make a replica do is bounded: by a transaction with a db-write token, by
// watches with a db-read token, and, without --certs, by a web page that reaches the JSON gateway.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// startGuardedReplica starts a replica of the database on the log "config", and waits until it serves the token.
func startGuardedReplica(t *testing.T, c *secureCluster, name string, token accessToken, flags ...string) (*localcluster.Process, pb.KVClient) {
	authority := filepath.Dir(c.Manifest().CA)
	c.command(t).ok("certs", "--dir", authority, "--server-only", name+"=127.0.0.1")
	p := localcluster.Database(name, c.Dir(), localtest.Ports(t))
	p.Command = append([]string{
		localtest.PlainBinary(t), "db", "--log", "config", "--dir", p.Dir, "--listen", p.Endpoint, "--endpoints", strings.Join(c.Endpoints(), ","),
		"--certs", filepath.Join(authority, name), "--access-token", c.issue(t, "db", "admin:config").text,
	}, flags...)
	require.NoError(t, p.Start())
	t.Cleanup(p.Kill)
	await(t, name+" listens", func() bool {
		conn := dialTLS(t, p.Endpoint, c.trust)
		defer conn.Close()
		_, err := pb.NewKVClient(conn).Range(token.on(bounded(t)), &pb.RangeRequest{Key: []byte("k")})
		return err == nil
	})
	return p, pb.NewKVClient(dialTLS(t, p.Endpoint, c.trust))
}

func TestOneTransactionOfAUserDoesNotStopEveryReplicaOfTheDatabase(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	writer, reader := c.issue(t, "app", "db-write:config"), c.issue(t, "router", "db-read:config")
	_, first := startGuardedReplica(t, c, "db1", writer)
	_, second := startGuardedReplica(t, c, "db2", reader)
	for key := 0; key < 200_000; {
		fill := new(pb.TxnRequest)
		for ; len(fill.Success) < 128; key++ {
			fill.Success = append(fill.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "route/", key)}}})
		}
		must(first.Txn(writer.on(bounded(t)), fill))(t)
	}

	// Each list is within the limit of 128, and there are 42 × 42 × 42 comparisons of all the keys. It changes nothing.
	txn := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte{0}, RangeEnd: []byte{0}, Result: pb.Compare_GREATER}}, 42)}
	for range 2 {
		txn = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}, 42)}
	}
	sending, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := first.Txn(writer.on(sending), txn) // To refuse it is fine.
	t.Logf("the transaction has %d bytes, and gave: %v", proto.Size(txn), err)

	reading, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	_, err = second.Range(reader.on(reading), &pb.RangeRequest{Key: []byte("route/7"), Serializable: true})
	require.NoError(t, err, "a serializable read of one key, by another user at another replica")
}

func TestAReaderOfTheDatabaseCannotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	reader := c.issue(t, "router", "db-read:config")
	replica, _ := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")

	// The database is empty. Each watch keeps its key, and a stream may have any number of them.
	watch := must(pb.NewWatchClient(dialTLS(t, replica.Endpoint, c.trust)).Watch(reader.on(bounded(t))))(t)
	key := make([]byte, 1<<20)
	for i := range 1500 {
		copy(key, fmt.Sprint(i, "/"))
		if watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}) != nil {
			break
		} else if _, err := watch.Recv(); err != nil { // To refuse it is fine.
			break
		}
	}
	_, ever := localcluster.Memory([]int{replica.PID()})
	require.Less(t, ever>>20, uint64(1024), "MiB resident, where the documents ask for 1.5 times the quota plus history")
}

func TestAPageOfAnotherSiteCannotUseADatabaseOnLoopback(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "config", nil)
	endpoint := fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	c.command(t).start("db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint)
	post := func(path, host string, headers map[string]string) int {
		key := base64.StdEncoding.EncodeToString([]byte("k"))
		request := must(http.NewRequestWithContext(bounded(t), "POST", "http://"+endpoint+path, strings.NewReader(`{"key": "`+key+`"}`)))(t)
		request.Host = host
		request.Header.Set("Content-Type", "text/plain") // A browser sends that across origins without asking first.
		for name, value := range headers {
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	await(t, "the database listens", func() bool { return post("/v3/kv/range", endpoint, nil) == http.StatusOK })

	// A node's HTTP port refuses both.
	assert.NotEqual(t, http.StatusOK, post("/v3/kv/put", endpoint, map[string]string{"Origin": "https://evil.example", "Sec-Fetch-Site": "cross-site"}),
		"a write from a page of another site")
	assert.NotEqual(t, http.StatusOK, post("/v3/kv/range", "evil.example:2379", map[string]string{"Origin": "http://evil.example:2379", "Sec-Fetch-Site": "same-origin"}),
		"a read by a name that has been pointed at loopback")
}

// See stranger_refusals_test.go.
func TestRefusalsThatAStrangerNeverReadsDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	replica, _ := startGuardedReplica(t, c, "db1", c.issue(t, "router", "db-read:config"), "--quota", "64MiB", "--history", "16MiB")
	sendBadHeadersUnread(t, replica, 12)
	giveTimeToGrow(replica)
	_, ever := localcluster.Memory([]int{replica.PID()})
	require.Less(t, ever>>20, uint64(1024), "MiB resident, where the documents ask for 1.5 times the quota plus history")
}

func TestAnswersThatAReaderNeverTakesDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	writer, reader := c.issue(t, "app", "db-write:config"), c.issue(t, "router", "db-read:config")
	replica, kv := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")
	for key := range 32 {
		must(kv.Put(writer.on(bounded(t)), &pb.PutRequest{Key: fmt.Append(nil, key), Value: make([]byte, 1<<20)}))(t)
	}

	// Each call asks for all 32 MiB, and takes only what fits its window.
	conn := dialTLS(t, replica.Endpoint, c.trust, grpc.WithStaticStreamWindowSize(64<<10))
	for range 50 {
		if stream, err := conn.NewStream(reader.on(t.Context()), &grpc.StreamDesc{}, pb.KV_Range_FullMethodName); err == nil { // To refuse it is fine.
			_ = stream.SendMsg(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true})
		}
	}
	giveTimeToGrow(replica)
	requireBoundedMemory(t, replica)
}

func TestGatewayAnswersThatAReaderNeverTakesDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	writer, reader := c.issue(t, "app", "db-write:config"), c.issue(t, "router", "db-read:config")
	replica, kv := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")
	for key := range 16 {
		must(kv.Put(writer.on(bounded(t)), &pb.PutRequest{Key: fmt.Append(nil, key), Value: make([]byte, 1<<20)}))(t)
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.trust}}
	for i := range 60 {
		request := must(http.NewRequestWithContext(t.Context(), "POST", "https://"+replica.Endpoint+"/v3/kv/range", strings.NewReader(`{"key": "AA==", "range_end": "AA=="}`)))(t)
		request.Header.Set("Authorization", "Bearer "+reader.text)
		response := must(web.Do(request))(t)
		defer response.Body.Close()
		if i == 0 || response.StatusCode != http.StatusServiceUnavailable {
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
	}
	requireBoundedMemory(t, replica)
}

func TestManySmallAnswersThatAReaderNeverTakesDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	writer, reader := c.issue(t, "app", "db-write:config"), c.issue(t, "router", "db-read:config")
	replica, kv := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")
	must(kv.Put(writer.on(bounded(t)), &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 15<<10)}))(t)

	conn := must(tls.Dial("tcp", replica.Endpoint, &tls.Config{RootCAs: c.trust.RootCAs, NextProtos: []string{"h2"}}))(t)
	defer conn.Close()
	go io.Copy(io.Discard, conn)
	must(io.WriteString(conn, http2.ClientPreface))(t)
	framer := http2.NewFramer(conn, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})) // No answer fits.
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	request := must(proto.Marshal(&pb.RangeRequest{Key: []byte("k"), Serializable: true}))(t)
	for i := range uint32(80_000) {
		headers.Reset()
		for field := range slices.Chunk([]string{
			":method", "POST", ":scheme", "https", ":path", pb.KV_Range_FullMethodName, ":authority", "db1", "content-type", "application/grpc", "authorization", "Bearer " + reader.text,
		}, 2) {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		if framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: headers.Bytes(), EndHeaders: true}) != nil ||
			framer.WriteData(2*i+1, true, append([]byte{0, 0, 0, 0, byte(len(request))}, request...)) != nil {
			break // To refuse it is fine.
		}
	}
	time.Sleep(3 * time.Second)
	requireBoundedMemory(t, replica)
}

func TestRequestsThatAReaderNeverFinishesDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	reader := c.issue(t, "router", "db-read:config")
	replica, kv := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")

	spaces := bytes.Repeat([]byte(" "), 4<<20)
	for range 300 {
		conn := must(tls.Dial("tcp", replica.Endpoint, &tls.Config{RootCAs: c.trust.RootCAs}))(t)
		defer conn.Close()
		fmt.Fprintf(conn, "POST /v3/kv/range HTTP/1.1\r\nHost: db1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{\"key\": \"", reader.text, 5<<20)
		_, _ = conn.Write(spaces) // To refuse it is fine.
	}
	requireBoundedMemory(t, replica)
	must(kv.Range(reader.on(bounded(t)), &pb.RangeRequest{Key: []byte("k")}))(t)
}

func TestManyReadsOfManyKeysAtOnceDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	writer, reader := c.issue(t, "app", "db-write:config"), c.issue(t, "router", "db-read:config")
	replica, kv := startGuardedReplica(t, c, "db1", reader, "--quota", "64MiB", "--history", "16MiB")
	for key := 0; key < 150_000; {
		fill := new(pb.TxnRequest)
		for ; len(fill.Success) < 128; key++ {
			fill.Success = append(fill.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, key)}}})
		}
		must(kv.Txn(writer.on(bounded(t)), fill))(t)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var readers sync.WaitGroup
	for range 1000 {
		readers.Go(func() { _, _ = kv.Range(reader.on(ctx), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}) })
	}
	readers.Wait()
	requireBoundedMemory(t, replica)
}
