package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestAccess(t *testing.T) {
	t.Parallel()
	archives := t.TempDir() // It must outlive the nodes, which write to it.
	c := startSecure(t, small)
	n1 := c.Node("n1")

	t.Run("a writer belongs to its principal, whatever the token", func(t *testing.T) {
		c.createLog(t, "shared", nil)
		appendAs := func(token accessToken) uint64 {
			w := c.as(t, token.option()).Log("shared").NewWriter(client.Named("w", 0))
			return must(w.Append(bounded(t), client.Batch{Entries: [][]byte{[]byte("same")}}))(t)
		}
		assert.EqualValues(t, 0, appendAs(c.issue(t, "mallory", "append:shared")))
		assert.EqualValues(t, 1, appendAs(c.issue(t, "alice", "append:shared")), "another's append does not stand in for hers")
		rotated := c.issue(t, "alice", "append:*")
		assert.EqualValues(t, 1, appendAs(rotated), "her retry with a new token lands once")
		_, body := c.fetch(t, n1, rotated, "POST /v1/logs/shared/entries", `{"entries": ["same"], "writer": "w", "sequence": 0}`)
		assert.JSONEq(t, `{"position": 1}`, body)
	})

	t.Run("a caller sees only its own logs", func(t *testing.T) {
		c.createLog(t, "secret", nil, "x")
		token := c.issue(t, "team", "admin:team.*")
		team := c.as(t, token.option())
		require.NoError(t, team.CreateLog(bounded(t), "team.a", nil))
		assert.Regexp(t, "^team@", chain(t, team.Log("team.a"))[0].By)
		for _, line := range []string{"GET /v1/logs", "GET /v1/status", "GET /v1/logs/team.a/activity"} {
			code, body := c.fetch(t, n1, token, line, "")
			assert.Equal(t, http.StatusOK, code, line)
			assert.NotContains(t, body, "secret", line)
		}
		assert.Len(t, must(team.ListLogs(bounded(t)))(t), 1)
		assert.Len(t, must(team.Status(bounded(t)))(t).Logs, 1)
		for _, name := range []string{"secret", "missing"} {
			_, err := team.Log(name).Tail(bounded(t))
			requireError(t, api.Error_FORBIDDEN, err)
		}
	})

	t.Run("a stream stays on the log that it was let into", func(t *testing.T) {
		mine, theirs := c.createLog(t, "mine", nil), c.createLog(t, "theirs", nil)
		stream := must(api.NewLogClient(dialTLS(t, n1.Endpoint, c.trust)).AppendStream(c.issue(t, "p", "append:mine").on(bounded(t))))(t)
		for _, log := range []string{"mine", "theirs"} {
			require.NoError(t, stream.Send(&api.AppendStreamRequest{Log: log, Batches: []*api.Batch{{Entries: [][]byte{[]byte(log)}}}}))
			for len(must(stream.Recv())(t).Outcomes) == 0 {
			}
		}
		assert.Equal(t, []string{"mine", "theirs"}, readAll(t, mine))
		assert.Empty(t, readAll(t, theirs))
	})

	t.Run("a reader moves only its own cursors", func(t *testing.T) {
		c.createLog(t, "marked", nil, "x")
		log := c.as(t, c.issue(t, "bob", "read:marked").option()).Log("marked")
		require.NoError(t, log.SetCursor(bounded(t), "bob.1", 0))
		require.NoError(t, log.DeleteCursor(bounded(t), "bob"))
		requireError(t, api.Error_FORBIDDEN, log.SetCursor(bounded(t), "bobby", 1))
		requireError(t, api.Error_FORBIDDEN, log.DeleteCursor(bounded(t), "carol.1"))
	})

	t.Run("only a cluster admin chooses where the nodes write", func(t *testing.T) {
		c.createLog(t, "archived", nil)
		owner, root := c.issue(t, "p", "admin:archived").on(bounded(t)), c.issue(t, "root", "cluster").on(bounded(t))
		conn := dialTLS(t, n1.Endpoint, c.trust)
		admin, url := api.NewAdminClient(conn), "file://"+must(os.MkdirTemp(archives, ""))(t)
		policy := &api.SetPolicyRequest{Log: "archived", Policy: &api.Policy{ArchiveTo: url}, Confirmed: true}
		set := func(caller context.Context) error {
			policy.Attempt = &api.Attempt{Revision: must(api.NewLogClient(conn).GetRevision(caller, &api.GetRevisionRequest{}))(t).Revision}
			_, err := admin.SetPolicy(caller, policy)
			return err
		}
		requireError(t, api.Error_FORBIDDEN, set(owner))
		require.NoError(t, set(root))
		policy.Policy.RetainBytes = 1 << 30
		require.NoError(t, set(owner))
		policy.Policy.ArchiveMirror = url + "-mirror"
		requireError(t, api.Error_FORBIDDEN, set(owner))
		_, err := admin.MoveSegments(owner, &api.MoveSegmentsRequest{Log: "archived", Protocol: api.ArchiveProtocol, Location: url + "/.."})
		requireError(t, api.Error_FORBIDDEN, err)
		_, err = admin.GetProgress(owner, &api.GetProgressRequest{Of: &api.GetProgressRequest_Node{Node: "n1"}})
		requireError(t, api.Error_FORBIDDEN, err)
	})

	for transport, options := range map[string][]client.Option{"line": nil, "grpc": {client.WithDialOptions()}} {
		t.Run("lapses by "+transport, func(t *testing.T) { testLapses(t, &secureCluster{c.cluster, c.trust, options}, transport) })
	}

	t.Run("the commands", func(t *testing.T) {
		run, ca := c.command(t), "--ca="+c.Manifest().CA
		assert.Contains(t, run.fails("log", "list"), "needs TLS")
		assert.Contains(t, run.fails("log", "list", ca), "needs an access token")
		created := run.json("access", "create", "root", "--grant", "cluster", "--as-node", n1.Certs)
		root, id := "--access-token="+created["text"].(string), created["access_token"].(map[string]any)["id"].(string)
		assert.Regexp(t, id+` +root +cluster +node:n1 .* valid`, run.ok("access", "list", ca, root))
		assert.Contains(t, run.fails("access", "create", "p", "--grant", "write:a", ca, root), "is not a grant")
		admin := "--access-token-file=" + c.Manifest().AccessTokenFile
		run.ok("access", "revoke", id, ca, admin)
		assert.NotContains(t, run.ok("access", "list", ca, admin), id)
		assert.Regexp(t, id+`.* revoked`, run.ok("access", "list", "--all", ca, admin))
	})
}

// testLapses ends tokens under calls in progress. Each transport has its own way to cut a call off.
func testLapses(t *testing.T, c *secureCluster, transport string) {
	t.Run("followers are cut off", func(t *testing.T) {
		name := "followed-" + transport
		c.createLog(t, name, nil, "x")
		for _, reason := range []string{"revoked", "expired"} {
			ttl := map[string]time.Duration{"revoked": time.Hour, "expired": 500 * time.Millisecond}[reason]
			var (
				token    accessToken
				response *http.Response
			)
			for ; response == nil || response.StatusCode != http.StatusOK; ttl *= 2 { // until one is let in before it expires
				token = c.issueFor(t, ttl, "p", "read:"+name)
				response = c.request(t, c.Node("n1"), token, "GET /v1/logs/"+name+"/entries?follow=true", "")
			}
			var last error
			for _, last = range c.as(t, token.option()).Log(name).Read(bounded(t), client.Follow()) {
				if last == nil && reason == "revoked" {
					c.revoke(t, token)
				}
			}
			requireError(t, api.Error_UNAUTHENTICATED, last)
			assert.ErrorContains(t, last, reason)
			body, err := io.ReadAll(response.Body)
			assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
			assert.Contains(t, string(body), reason)
		}
	})

	t.Run("no append that landed is called refused", func(t *testing.T) {
		for round := range 5 {
			log := c.createLog(t, fmt.Sprint("cut", transport, round), nil)
			token := c.issue(t, "p", "append:cut*")
			p := pour(t, c.as(t, token.option()).Log(log.Name()))
			p.awaitMore(t)
			c.revoke(t, token)
			await(t, "the writer is refused", func() bool { return p.refused.Load() > 0 })
			outcomes := p.stop(t)
			landed := map[string]bool{}
			for _, entry := range readAll(t, log) {
				landed[entry] = true
			}
			for i, err := range outcomes {
				if !errors.Is(err, client.ErrUnknown) {
					require.Equal(t, err == nil, landed[fmt.Sprint(i)], "append %d was told: %v", i, err)
				}
			}
		}
	})

	t.Run("a writer carries on through the rotation of its token", func(t *testing.T) {
		name := "rotated-" + transport
		log, path := c.createLog(t, name, nil), filepath.Join(t.TempDir(), "token")
		old := c.issue(t, "p", "append:"+name)
		require.NoError(t, os.WriteFile(path, []byte(old.text), 0o600))
		own := c.as(t, client.WithAccessTokenFile(path))
		p := pour(t, own.Log(name))
		p.awaitMore(t)
		require.NoError(t, os.WriteFile(path, []byte(c.issue(t, "p", "append:"+name, "read:"+name).text), 0o600))
		await(t, "the client has the new token", func() bool {
			_, err := own.Log(name).Chain(bounded(t))
			return err == nil
		})
		c.revoke(t, old)
		p.awaitMore(t)
		var want []string
		for i, err := range p.stop(t) {
			require.NoError(t, err)
			want = append(want, fmt.Sprint(i))
		}
		requireEntries(t, want, readAll(t, log), "the reader")
	})
}

// A pouring is a writer that appends 0, 1, 2 and so on without waiting for answers.
type pouring struct {
	acknowledged, refused atomic.Int64

	writer   *client.Writer
	cancel   context.CancelFunc
	stopped  chan struct{}
	outcomes []error
}

func pour(t *testing.T, log *client.Log) *pouring {
	ctx, cancel := context.WithCancel(t.Context())
	p := &pouring{writer: log.NewWriter(client.BufferBytes(16 << 10)), cancel: cancel, stopped: make(chan struct{})}
	done := func(_ uint64, err error) {
		if p.outcomes = append(p.outcomes, err); err == nil {
			p.acknowledged.Add(1)
		} else if errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrUnknown) && strings.Contains(err.Error(), "access token") {
			p.refused.Add(1)
		}
	}
	go func() {
		defer close(p.stopped)
		for i := 0; ctx.Err() == nil && p.writer.Send(ctx, client.Batch{Entries: [][]byte{fmt.Append(nil, i)}}, done) == nil; i++ {
		}
	}()
	return p
}

func (p *pouring) awaitMore(t *testing.T) {
	target := p.acknowledged.Load() + 1000
	await(t, "more appends are acknowledged", func() bool { return p.acknowledged.Load() > target })
}

// stop returns what each append was told.
func (p *pouring) stop(t *testing.T) []error {
	p.cancel()
	<-p.stopped
	flushed := p.writer.Flush(bounded(t))
	require.Equal(t, cmp.Or(p.outcomes...), flushed)
	return p.outcomes
}

func TestAccessOutlastsTheMetadataStoreAndRestarts(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 6})
	c.createLog(t, "a", &api.Layout{Nodes: []string{"n4", "n5", "n6"}})
	good, revoked := c.issue(t, "p", "append:a"), c.issue(t, "p", "append:a")
	c.Node("n5").Kill()
	assert.Contains(t, c.revoke(t, revoked), "n5")
	c.restart(t, c.Node("n5"))
	check := func(node string, position int) {
		t.Helper()
		requireAppend(t, c.as(t, good.option(), c.Node(node).Endpoint).Log("a"), "x", position)
		_, err := c.as(t, revoked.option(), c.Node(node).Endpoint).Log("a").Tail(bounded(t))
		assert.ErrorContains(t, err, "revoked")
	}
	check("n5", 0)

	must(c.client.Log("a").Swap(bounded(t), &api.Layout{Nodes: []string{"n4", "n5", "n6"}}))(t)
	for _, initialMember := range c.Nodes()[:3] { // a majority of the store, even once it has grown to five voters
		initialMember.Kill()
	}
	check("n4", 1)

	c.Kill()
	secret := strings.Split(good.text, "_")[3]
	for _, node := range c.Nodes() {
		require.NoError(t, filepath.WalkDir(filepath.Join(node.Dir, "metadata"), func(path string, entry fs.DirEntry, _ error) error {
			if entry != nil && !entry.IsDir() {
				assert.False(t, strings.Contains(string(must(os.ReadFile(path))(t)), secret), "the secret is in %s", path)
			}
			return nil
		}))
	}
	n1 := c.Node("n1")
	assert.Contains(t, c.command(t).dies(append(slices.Clone(n1.Command[1:]), "--certs=", "--insecure")...), "belongs to a secure cluster")
	c.restart(t, c.Nodes()...)
	check("n1", 2)
}

func TestASecureNodeJoinsAndTakesAMembershipInTheMetadataStore(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after=1s"}})
	log, run := c.createLog(t, "a", nil, "before"), c.command(t)
	authority := filepath.Dir(c.Manifest().CA)
	run.ok("certs", "--dir", authority, "n4=127.0.0.1")
	run.start("node", "--name", "n4", "--dir", t.TempDir(), "--listen", port(c.Node("n3"), 10), "--join", c.Node("n1").Endpoint,
		"--certs", filepath.Join(authority, "n4"), "--repair-after=1s")
	isMember := func(member bool) func() bool {
		return func() bool {
			for _, node := range must(c.client.Status(bounded(t)))(t).Nodes {
				if node.Name == "n4" && node.State == "up" && node.MetadataMember == member {
					return true
				}
			}
			return false
		}
	}
	await(t, "n4 has joined", isMember(false))
	c.Node("n1").Kill()
	await(t, "n4 has n1's membership", isMember(true))
	swap(t, log, "quorum")
	requireAppend(t, log, "after", 1)
	for _, node := range c.Nodes() {
		assert.NotContains(t, string(must(os.ReadFile(node.Log))(t)), "certificate", "something in %s calls a peer without its identity", node.Name)
	}
}
