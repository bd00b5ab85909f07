package etcd_test

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/internal/etcd/etcdtest"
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

	if err := etcd.Reopen(config.Dir, wedged); err != nil {
		t.Fatal(err)
	}
	startLocal(t, config)
	n.put(pair{Key: "d", Value: []byte("1")})
}

// A node's loop asks, and must not stop with the disk.
func TestAMemberListsItsSeatsWhileAChangeWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	defer member.HoldMembers()()
	for range 2 {
		if seats := member.Seats(); len(seats) != 1 {
			t.Errorf("the seats are %v", seats)
		}
		member.Leader()
	}
}
