package embedded_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestMemberStartsAndClosesWithoutAQuorum(t *testing.T) {
	member := startLocal(t, etcdtest.New(t, etcd.Metadata).Members[0].Config)
	n := newNode(t, member, nil, "/")
	if _, _, err := n.tryList("", 0); err == nil {
		t.Error("one member of three answered a read")
	}
	if _, err := n.tryCommit(txn{Then: []pair{{Key: "a", Value: []byte("1")}}}); err == nil {
		t.Error("one member of three committed")
	}
	if leader := member.Leader() + n.Leader(t.Context()); leader != "" {
		t.Errorf("%s leads", leader)
	}
	member.Close()
	if len(member.Err()) > 0 {
		t.Errorf("closing was reported as a failure: %v", <-member.Err())
	}
}

func TestLeadershipMovesOnRequestAndOnClose(t *testing.T) {
	cluster := etcdtest.New(t, etcd.Data) // slow to suspect, so that a busy machine causes no election
	members := make([]*embedded.Member, 3)
	var starting sync.WaitGroup
	for i, m := range cluster.Members {
		starting.Go(func() { members[i] = startLocal(t, m.Config) })
	}
	starting.Wait()
	outsider := newNode(t, nil, cluster.Endpoints(), "/")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	for _, to := range []string{"e2", "e3", "e1"} {
		if err := members[0].MoveLeader(ctx, to); err != nil {
			t.Fatal(err)
		}
		if inside, outside := members[0].Leader(), outsider.Leader(ctx); inside != to || outside != to {
			t.Errorf("the leader is %q to a member and %q to an outsider, want %s", inside, outside, to)
		}
	}
	if members[0].MoveLeader(ctx, "e4") == nil {
		t.Error("moved the lead to a stranger")
	}

	// A node outlives its member.
	n := newNode(t, members[0], cluster.Endpoints(), "/")
	txns, _ := n.watch(n.put(pair{Key: "a", Value: []byte("1")}))
	members[0].Close()
	if members[0].Leader() == "e1" {
		t.Error("the leader closed without handing over")
	}
	for last := n.put(pair{Key: "b", Value: []byte("1")}); receive(t, txns)[0].Revision < last; {
	}
}

func TestGarbageIsHarmless(t *testing.T) {
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	noise := make([]byte, 1<<16)
	rand.Read(noise)
	for _, address := range []string{config.ListenClient, config.ListenPeer} {
		for _, opening := range []string{
			"",
			"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
			"POST /raft HTTP/1.1\r\nHost: x\r\nContent-Length: 65536\r\n\r\n",
			"POST /raft/snapshot HTTP/1.1\r\nHost: x\r\nContent-Length: 65536\r\n\r\n",
			"GET /raft/stream/message/1 HTTP/1.1\r\nHost: x\r\n\r\n",
		} {
			for _, rest := range [][]byte{noise, nil} {
				conn, err := net.Dial("tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close() // only after the member has closed
				_, _ = io.Copy(conn, io.MultiReader(bytes.NewBufferString(opening), bytes.NewReader(rest)))
			}
		}
	}
	newNode(t, nil, []string{config.ListenClient}, "/").put(pair{Key: "a", Value: []byte("1")})
	response, err := http.Get(fmt.Sprintf("http://%s/health", config.ListenClient))
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("/health: %v, %v", response, err)
	}
	response.Body.Close()
	if len(member.Err()) > 0 {
		t.Error(<-member.Err())
	}
	member.Close()
}

func TestALogPassesTheCheckOnlyForTheMemberThatWroteIt(t *testing.T) {
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	id := member.ID()
	member.Close()

	if _, err := embedded.CheckLog(config.Dir, id, 0); err != nil {
		t.Error(err)
	}
	if _, err := embedded.CheckLog(config.Dir, id+1, 0); err == nil {
		t.Error("another member would run on this log")
	}
}

func TestDamagedDirectoryIsAnErrorNotAnExit(t *testing.T) {
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	newNode(t, member, nil, "/").put(pair{Key: "a", Value: []byte("1")})
	member.Close()

	if err := os.WriteFile(filepath.Join(config.Dir, "member", "snap", "db"), make([]byte, 1<<16), 0o600); err != nil {
		t.Fatal(err)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	if _, err := embedded.StartMember(config); err == nil {
		t.Error("the member started on a database of zeros")
	}
}

// A member of a cluster that has retired may not have heard so, and still listens where its successor will.
func TestAClientTakesNoAnswerFromAnEarlierCluster(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	for token, heard := range map[string]bool{embed.NewConfig().InitialClusterToken: true, "a later founding": false} {
		initialMember := cluster.Members[0].Config
		initialMember.Token = token
		client, err := embedded.NewClientOf(initialMember, cluster.Endpoints(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for cluster.Leader(); ; {
			_, err := client.Memberships(t.Context())
			if err == nil || strings.Contains(err.Error(), "another etcd cluster") {
				if heard != (err == nil) {
					t.Errorf("with the token %q: %v", token, err)
				}
				break
			}
		}
	}
}
