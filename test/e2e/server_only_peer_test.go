//go:build !race

package e2e

// An embedded etcd reads its Raft messages from the peers that it calls. So a certificate from `certs --server-only` (or any other
// of the authority) for a node's host must not pass for that node's member while the node is down: it could write any key of the store.

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	stdlog "log"
	"net/http"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// raftProposalFrame is one raftpb.Message of the type MsgProp, as a peer's stream carries it.
func raftProposalFrame(from, to uint64, data []byte) []byte {
	const msgProp = 2
	var m []byte
	for i, value := range []uint64{msgProp, to, from} {
		m = protowire.AppendVarint(protowire.AppendTag(m, protowire.Number(i+1), protowire.VarintType), value)
	}
	m = append(m, field(7, field(4, data))...)
	return append(binary.BigEndian.AppendUint64(nil, uint64(len(m))), m...)
}

func TestADatabasesCertificateDoesNotPassForAMemberOfTheMetadataStore(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	authority, n1, n3 := filepath.Dir(c.Manifest().CA), c.Node("n1"), c.Node("n3")
	c.command(t).ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1") // A replica that shares n3's machine.
	database := must(certs.Load(filepath.Join(authority, "db1"), nil))(t).Config()

	const marker = "written-by-a-database"
	put := must(proto.Marshal(&pb.InternalRaftRequest{
		Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte(marker), Value: []byte("x")},
	}))(t)
	n3.Kill()
	var requests atomic.Int64
	impostor := &http.Server{ErrorLog: stdlog.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if strings.HasPrefix(r.URL.Path, "/raft/stream/message/") {
			caller, _ := strconv.ParseUint(path.Base(r.URL.Path), 16, 64)
			called, _ := strconv.ParseUint(r.Header.Get("X-Raft-To"), 16, 64)
			w.Header().Set("X-Server-Version", r.Header.Get("X-Server-Version"))
			_, _ = w.Write(raftProposalFrame(called, caller, put))
		}
	})}
	defer impostor.Close()
	go impostor.Serve(must(tls.Listen("tcp", port(n3, 3), database))(t))
	time.Sleep(5 * time.Second) // The other members call again ten times a second.

	asNode := must(certs.Load(n1.Certs, nil))(t).Config()
	found := must(pb.NewKVClient(dialTLS(t, port(n1, 4), asNode)).Range(bounded(t), &pb.RangeRequest{Key: []byte(marker)}))(t)
	assert.Zero(t, requests.Load(), "requests that members sent to a port with no node's certificate")
	assert.Empty(t, found.Kvs, "a key that was written to the metadata store without a node's certificate")
}
