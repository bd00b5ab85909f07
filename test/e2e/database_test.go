package e2e

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
	"github.com/switchyard-log/switchyard/replica"
)

func TestNoAppendEndsADatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	log := c.createLog(t, "config", nil)
	run, authority := c.command(t), filepath.Dir(c.Manifest().CA)
	run.ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1")
	own, endpoint := c.issue(t, "db", "admin:config"), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	reader, writer, admin := c.issue(t, "app", "db-read:config"), c.issue(t, "app", "db-write:conf*"), c.issue(t, "app", "db-admin:config")
	args := []string{"db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--certs", filepath.Join(authority, "db1"), "--access-token", own.text}
	operator := []string{"--as-node", c.Node("n1").Certs}
	put := func(token accessToken) (revision int64, err error) {
		conn := dialTLS(t, endpoint, c.trust)
		defer conn.Close()
		resp, err := pb.NewKVClient(conn).Put(token.on(bounded(t)), &pb.PutRequest{Key: []byte("k"), Value: []byte("v")})
		return resp.GetHeader().GetRevision(), err
	}
	awaitPut := func() (revision int64) {
		await(t, "the database takes a write", func() bool {
			revision, _ = put(writer)
			return revision > 0
		})
		return revision
	}
	db := run.start(args...)
	revision := awaitPut()

	// The database's users can use it, and cannot touch its log.
	kv := pb.NewKVClient(dialTLS(t, endpoint, c.trust))
	require.Len(t, must(kv.Range(reader.on(bounded(t)), &pb.RangeRequest{Key: []byte("k")}))(t).Kvs, 1)
	_, err := put(reader)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = kv.Compact(writer.on(bounded(t)), &pb.CompactionRequest{Revision: 1})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	must(kv.Compact(admin.on(bounded(t)), &pb.CompactionRequest{Revision: 1}))(t)
	for _, token := range []accessToken{reader, writer, admin} {
		theirs := c.as(t, token.option()).Log("config")
		_, err := theirs.Append(bounded(t), []byte("entry"))
		requireError(t, api.Error_FORBIDDEN, err)
		_, err = theirs.NewWriter().Append(bounded(t), client.Batch{Fence: 1})
		requireError(t, api.Error_FORBIDDEN, err)
		requireError(t, api.Error_FORBIDDEN, theirs.SetCursor(bounded(t), "app", 0))
		for _, err := range theirs.Read(bounded(t)) {
			requireError(t, api.Error_FORBIDDEN, err)
		}
	}

	// Only its log's admin can stop it: with an entry of an unknown kind, or with an unknown operation.
	appender := c.as(t, c.issue(t, "app", "fence:conf*").option()).Log("config")
	for _, poison := range []string{"\xffSR\x09" + strings.Repeat("\x00", 16), "\xffSR\x01" + strings.Repeat("\x00", 16) + "\x7f"} {
		_, err := appender.Append(bounded(t), []byte(poison))
		requireError(t, api.Error_FORBIDDEN, err)
		_, err = appender.NewWriter().Append(bounded(t), client.Batch{Entries: [][]byte{[]byte(poison)}})
		requireError(t, api.Error_FORBIDDEN, err)

		position := must(log.Append(bounded(t), []byte(poison)))(t)
		require.Equal(t, 1, db.wait())
		advice := fmt.Sprintf("db skip config --from %d --to %d", position, position+1)
		require.Contains(t, db.stderr.String(), advice)
		require.Contains(t, run.ok(slices.Concat(strings.Fields(advice), operator)...), "nothing has changed")
		db = run.start(args...)
		require.Equal(t, 1, db.wait())
		require.Contains(t, db.stderr.String(), advice)

		run.ok(slices.Concat(strings.Fields(advice+" --yes"), operator)...)
		db = run.start(args...)
		before := revision
		revision = awaitPut()
		require.Greater(t, revision, before)
	}
	await(t, "an entry that the replica has applied is not skipped by a slip", func() bool {
		names, err := replica.AppliedBy(bounded(t), log, 0)
		return err == nil && len(names) > 0
	})
	require.Contains(t, run.fails(slices.Concat(strings.Fields("db skip config --from 0 --yes"), operator)...), "went on beyond position 0")
}

func TestADatabaseStartsAgainAfterARestore(t *testing.T) {
	t.Parallel()
	t.Run("with a key", func(t *testing.T) { startADatabaseAfterARestore(t, false) })
	t.Run("empty", func(t *testing.T) { startADatabaseAfterARestore(t, true) })
}

func startADatabaseAfterARestore(t *testing.T, empty bool) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	cmd, file, snapshots := c.command(t), filepath.Join(t.TempDir(), "backup"), blob.Directory(t.TempDir())
	c.createLog(t, "config", on("n1", "n2", "n3"))
	start := func() *configdb.DB {
		config := replica.Config{Log: dial(t, c.Endpoints()).Log("config"), Snapshots: snapshots, SingleReplica: true, SnapshotBytes: 1}
		db := must(configdb.Start(bounded(t), configdb.Config{Replica: config}))(t)
		t.Cleanup(func() { db.Close() })
		return db
	}
	start().Close()
	log := c.client.Log("config")
	must(log.Append(bounded(t), []byte("an entry")))(t)
	if !empty {
		must(replica.Submit(bounded(t), log, []byte("\x01\x0a\x01k")))(t) // This puts a key.
	}

	cmd.ok("metadata", "backup", file)
	c.restore(t, c.Nodes()[:3], file) // Without n4 and n5 the log cannot go on by itself.
	cmd.acceptLoss("config")
	cmd.ok("log", "confirm", "config")
	cmd.ok("node", "retire", "n5")
	cmd.finishes("node", "retire", "n4", "--wait")
	c.awaitHealthy(t)
	resumed := must(log.Tail(bounded(t)))(t)
	require.Greater(t, resumed, uint64(1<<32), "the log has a gap")
	if empty { // The replica asks whether the gap held an import, and starts only once that is answered.
		var operator sync.WaitGroup
		defer operator.Wait()
		operator.Go(func() { cmd.eventually("db", "bump-revision", "config", "--imported", "0", "--yes") })
	}
	var db *configdb.DB
	cmd.whileVouching("config", 1, func() { db = start() })

	await(t, "the log can be trimmed past the gap", func() bool { return must(log.Trim(bounded(t), resumed))(t) == resumed })
	db.Close()
	start()
}

func TestNoFenceEndsADatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	log, run := c.createLog(t, "config", nil), c.command(t)
	snapshots := blob.Directory(t.TempDir())
	startReplica := func() (put func() error) {
		db := must(configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log, Snapshots: snapshots}}))(t)
		server, listener := db.NewServer(), must(tcp.Listen("127.0.0.1:0"))(t)
		go server.Serve(listener)
		conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() {
			conn.Close()
			server.Stop()
			db.Close()
		})
		return func() error {
			_, err := pb.NewKVClient(conn).Put(bounded(t), &pb.PutRequest{Key: []byte("k"), Value: []byte("v")})
			return err
		}
	}
	running := []func() error{startReplica(), startReplica()}

	app := c.as(t, c.issue(t, "app", "read:config", "append:config").option()).Log("config")
	_, err := app.NewWriter().Append(bounded(t), client.Batch{Fence: 1})
	require.ErrorIs(t, err, client.ErrForbidden)
	for _, put := range running {
		require.NoError(t, put())
	}

	must(log.NewWriter().Append(bounded(t), client.Batch{Fence: api.StopFence - 1}))(t) // An admin meant another log.
	for _, put := range running {
		require.ErrorContains(t, put(), "fence")
	}
	reset := []string{"log", "reset-fence", "config", "--as-node", c.Node("n1").Certs}
	require.Contains(t, run.fails(reset...), "--yes")
	run.ok(append(reset, "--yes")...)
	swap(t, log, "striped")
	for _, put := range append(running, startReplica()) {
		require.NoError(t, put())
	}
}

// kube-apiserver and Patroni cannot send an access token. The first speaks gRPC, and the second JSON.
func TestAClientCertificateOpensOnlyTheDatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "config", nil)
	run, authority, endpoint := c.command(t), filepath.Dir(c.Manifest().CA), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	run.ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1")
	run.ok("certs", "--dir", authority, "--client", "writer", "reader", "stranger")
	foreign := t.TempDir()
	run.ok("certs", "--dir", foreign, "--client", "writer")
	run.start("db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--certs", filepath.Join(authority, "db1"),
		"--access-token", c.issue(t, "db", "admin:config").text, "--client-grant", "writer=db-write,reader=db-read")
	showing := func(dir, name string) *tls.Config {
		config := &tls.Config{RootCAs: must(certs.ReadAuthorities(c.Manifest().CA))(t)}
		if name != "" {
			pair := must(tls.LoadX509KeyPair(filepath.Join(dir, name, "tls.crt"), filepath.Join(dir, name, "tls.key")))(t)
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		}
		return config
	}
	request := func(config *tls.Config, path string, headers ...string) int {
		method := map[bool]string{true: http.MethodPost, false: http.MethodGet}[strings.HasPrefix(path, "/v3/")]
		req := must(http.NewRequestWithContext(bounded(t), method, "https://"+endpoint+path, strings.NewReader(`{"key": "aw=="}`)))(t)
		for pair := range slices.Chunk(headers, 2) {
			req.Header.Add(pair[0], pair[1])
		}
		resp, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true, ForceAttemptHTTP2: true}).RoundTrip(req)
		if err != nil {
			return 0
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	await(t, "the database is ready, which anyone may ask", func() bool { return request(showing("", ""), "/readyz") == http.StatusOK })

	forged := base64.StdEncoding.EncodeToString(must(showing(authority, "writer").GetClientCertificate(nil))(t).Certificate[0])
	for _, caller := range []struct {
		dir, name string
		get, put  codes.Code
	}{
		{authority, "writer", codes.OK, codes.OK},
		{authority, "reader", codes.OK, codes.PermissionDenied},
		{authority, "stranger", codes.Unauthenticated, codes.Unauthenticated},
		{"", "", codes.Unauthenticated, codes.Unauthenticated},
		{foreign, "writer", codes.Unavailable, codes.Unavailable},
	} {
		ctx := metadata.AppendToOutgoingContext(bounded(t), "switchyard-certificate", forged)
		kv := pb.NewKVClient(dialTLS(t, endpoint, showing(caller.dir, caller.name)))
		_, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("k")})
		require.Equal(t, caller.get, status.Code(err), "%s: %v", caller.name, err)
		_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte("k")})
		require.Equal(t, caller.put, status.Code(err), "%s: %v", caller.name, err)

		inHTTP := map[codes.Code]int{codes.OK: 200, codes.Unauthenticated: 401, codes.PermissionDenied: 403}
		for path, want := range map[string]codes.Code{"/v3/kv/range": caller.get, "/metrics": caller.get, "/v3/kv/put": caller.put} {
			require.Equal(t, inHTTP[want], request(showing(caller.dir, caller.name), path, "Grpc-Metadata-Switchyard-Certificate", forged), "%s at %s", caller.name, path)
		}
	}
	token := c.issue(t, "app", "db-read:config")
	await(t, "a token works in JSON too", func() bool {
		return request(showing("", ""), "/v3/kv/range", "Authorization", token.text) == http.StatusOK
	})
	require.Equal(t, http.StatusForbidden, request(showing("", ""), "/v3/kv/put", "Authorization", token.text, "Grpc-Metadata-Switchyard-Certificate", forged))

	_, err := api.NewLogClient(dialTLS(t, c.Endpoints()[0], showing(authority, "writer"))).Tail(bounded(t), &api.TailRequest{Log: "config"})
	require.Equal(t, codes.Unauthenticated, status.Code(err))
}
