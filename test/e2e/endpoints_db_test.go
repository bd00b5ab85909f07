package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func testDatabaseEndpoint(t *testing.T, c *secureCluster, strangers map[string]accessToken) {
	c.createLog(t, "config", nil)
	run, authority := c.command(t), filepath.Dir(c.Manifest().CA)
	run.ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1")
	own, endpoint := c.issue(t, "db", "admin:config"), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	reader, appender := c.issue(t, "app", "read:config"), c.issue(t, "app", "append:config")
	writer, neighbour := c.issue(t, "app", "read:conf*", "append:conf*"), c.issue(t, "app", "admin:other")
	db := run.start("db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--certs", filepath.Join(authority, "db1"), "--access-token", own.text)
	await(t, "the database listens", func() bool {
		conn := dialTLS(t, endpoint, c.trust)
		defer conn.Close()
		_, err := pb.NewKVClient(conn).Range(reader.on(bounded(t)), &pb.RangeRequest{Key: []byte("k")})
		return err == nil
	})

	conn := dialTLS(t, endpoint, c.trust)
	reads := strings.Fields("Range RangeStream Watch LeaseTimeToLive LeaseLeases Status Alarm Hash HashKV Check MemberList Leader Observe")
	for _, method := range methods(t, new(configdb.DB).NewServer()) {
		for reason, token := range strangers {
			assert.ErrorContains(t, knock(token.on(bounded(t)), conn, method), reason, method.FullName())
		}
		assert.Equal(t, codes.Unauthenticated, status.Code(knock(neighbour.on(bounded(t)), conn, method)), method.FullName())
		if method.Parent().Name() != "Health" {
			assert.Equal(t, codes.PermissionDenied, status.Code(knock(appender.on(bounded(t)), conn, method)), method.FullName())
		}
		if !slices.Contains(reads, string(method.Name())) {
			assert.Equal(t, codes.PermissionDenied, status.Code(knock(reader.on(bounded(t)), conn, method)), method.FullName())
		}
	}

	binary := localtest.Tool(t, "etcd", "etcdctl")
	etcdctl := func(token accessToken, args ...string) string {
		args = append(args, "--endpoints", endpoint, "--cacert", c.Manifest().CA, "--auth-jwt-token", token.text, "--command-timeout=1m", "--dial-timeout=1m")
		output, _ := exec.CommandContext(bounded(t), binary, args...).CombinedOutput()
		return string(output)
	}
	assert.Equal(t, "OK\n", etcdctl(writer, "put", "k", "v"))
	assert.Equal(t, "k\nv\n", etcdctl(reader, "get", "k"))
	assert.Contains(t, etcdctl(reader, "put", "k", "w"), "grants db-write:config")
	assert.Contains(t, etcdctl(writer, "compact", "1"), "grants db-admin:config")

	watch := must(pb.NewWatchClient(conn).Watch(reader.on(bounded(t))))(t)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
	must(watch.Recv())(t)
	c.revoke(t, reader)
	_, err := watch.Recv()
	assert.Contains(t, []codes.Code{codes.Unavailable, codes.Canceled}, status.Code(err), "the watch is cut off: %v", err)
	assert.Contains(t, etcdctl(reader, "get", "k"), "revoked")

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.trust.Clone(), DisableKeepAlives: true}}
	c.revoke(t, own)
	await(t, "a replica that cannot hear of revocations takes no token", func() bool {
		_, err := pb.NewKVClient(conn).Range(writer.on(bounded(t)), &pb.RangeRequest{Key: []byte("k"), Serializable: true})
		return status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "has not yet heard of the access token")
	})
	await(t, "nor does it answer anyone else", func() bool {
		return !strings.Contains(string(must(io.ReadAll(must(web.Get("https://"+endpoint+"/health"))(t).Body))(t)), `"true"`)
	})
	assert.Zero(t, db.interrupt(), "it has kept its state")
	assert.Contains(t, db.stderr.String(), "revoked")
}

func TestADatabaseFollowsTheAccessTokensThroughARestore(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "config", nil)
	run, authority, backup := c.command(t), filepath.Dir(c.Manifest().CA), filepath.Join(t.TempDir(), "backup")
	run.ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1")
	own, endpoint := c.issue(t, "db", "admin:config"), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	early, withdrawn := c.issue(t, "app", "read:config"), c.issue(t, "app", "read:config")
	run.ok("metadata", "backup", backup, "--as-node", c.Node("n1").Certs)
	c.revoke(t, withdrawn)
	var late accessToken
	for range 30 { // The restored store's revisions will be below these.
		late = c.issue(t, "app", "read:config")
	}
	run.start("db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--certs", filepath.Join(authority, "db1"), "--access-token", own.text)
	awaitAnswer := func(what string, token accessToken, want codes.Code, words ...string) {
		await(t, what, func() bool {
			conn := dialTLS(t, endpoint, c.trust)
			defer conn.Close()
			_, err := pb.NewKVClient(conn).Range(token.on(bounded(t)), &pb.RangeRequest{Key: []byte("k"), Serializable: true})
			return status.Code(err) == want && strings.Contains(fmt.Sprint(err), strings.Join(words, " "))
		})
	}
	awaitAnswer("the database listens", late, codes.OK)

	c.restore(t, c.Nodes(), backup)
	asNode := func(args ...string) string { return run.ok(append(args, "--as-node", c.Node("n1").Certs)...) }
	for token, refusal := range map[accessToken]string{early: "is disabled", withdrawn: "has been revoked"} {
		var body string
		await(t, "n1 has read the access tokens", func() bool {
			_, body = c.fetch(t, c.Node("n1"), token, "GET /v1/logs/config/tail", "")
			return !strings.Contains(body, "has not yet heard")
		})
		require.Contains(t, body, refusal)
	}
	asNode("access", "confirm", own.id)
	awaitAnswer("a token that the backup lacks, and nobody can revoke, is refused", late, codes.Unauthenticated)
	awaitAnswer("one that it has is disabled", early, codes.Unavailable, "is disabled")
	confirmTheRest(asNode)
	awaitAnswer("one that is confirmed is good again", early, codes.OK)
	awaitAnswer("one that was revoked after the backup is not", withdrawn, codes.Unauthenticated)
	c.revoke(t, early)
	awaitAnswer("its revocation is heard", early, codes.Unauthenticated)
	awaitAnswer("a new one is good", c.issue(t, "app", "read:config"), codes.OK)
}
