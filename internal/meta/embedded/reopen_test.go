package embedded_test

import (
	"errors"
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A server whose database has failed cannot be stopped, and its Raft loop would go on acknowledging.
func TestAWedgedServerFallsSilentAndAnotherTakesOverItsData(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.New(t, etcd.Metadata)
	other, config := cluster.Members[0], cluster.Members[1].Config
	other.Start()
	wedged := startLocal(t, config)
	n := newNode(t, nil, []string{other.Config.ListenClient}, "/")
	n.put(pair{Key: "a", Value: []byte("1")})

	wedged.HandOver()
	wedged.WedgeDatabase()
	n.put(pair{Key: "b", Value: []byte("1")}) // It can never apply this.
	wedged.Close()
	if _, err := n.tryCommit(txn{Then: []pair{{Key: "c", Value: []byte("1")}}}); err == nil {
		t.Error("the wedged server still votes")
	}

	if err := embedded.Reopen(config.Dir, wedged); err != nil {
		t.Fatal(err)
	}
	startLocal(t, config)
	n.put(pair{Key: "d", Value: []byte("1")})
}

// A node's loop asks, and must not stop with the disk.
func TestAMemberListsItsMembershipsWhileAChangeWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	defer member.HoldMembers()()
	for range 2 {
		if memberships := member.Memberships(); len(memberships) != 1 {
			t.Errorf("the memberships are %v", memberships)
		}
		member.Leader()
	}
}

// etcd closes its database by itself when it hears that it has been removed, and a read that
// needs no majority would then end the whole process.
func TestAMemberThatHasBeenRemovedRefusesReads(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.New(t, etcd.Data)
	cluster.Members[0].Start()
	cluster.Members[1].Start()
	member := startLocal(t, cluster.Members[2].Config)
	newNode(t, member, nil, "/").put(pair{Key: "a", Value: []byte("1")})
	others := newNode(t, nil, cluster.Endpoints()[:2], "/")
	eventually(t, func() error {
		_ = others.Client().Remove(t.Context(), member.ID()) // It may have worked even so.
		if len(member.Err()) == 0 {
			return errors.New("the member still runs")
		}
		return nil
	})

	for _, n := range []*node{newNode(t, member, nil, "/"), newNode(t, nil, cluster.Endpoints()[2:], "/")} {
		if _, err := n.Client().ReadImmutable(t.Context(), []byte("/a"), []byte("/b"), 0); err == nil {
			t.Error("it answered")
		}
	}
}
