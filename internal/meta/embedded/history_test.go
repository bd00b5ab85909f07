package embedded_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestAWatchDoesNotSkipARecordThatGoesMissingUnderARunningMember(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	n := newNode(t, member, nil, "p/")
	since := n.put(pair{Key: "head", Value: []byte("first")})
	both := n.put(pair{Key: "head", Value: []byte("replaced")}, pair{Key: "segment", Value: []byte("replaced")})
	last := n.put(pair{Key: "head", Value: []byte("last")}, pair{Key: "segment", Value: []byte("last")})
	txns, _ := n.watch(since)
	require.Len(t, receive(t, txns), 2)

	member.LoseRecord(int64(both), 1)
	txns, ended := n.watch(since)
	select {
	case txn := <-txns:
		t.Fatalf("the watch gave %v", txn)
	case err := <-ended:
		require.Error(t, err)
	}

	n.put(pair{Key: "later", Value: []byte("1")})
	txns, _ = n.watch(last)
	require.Equal(t, "later", receive(t, txns)[0].Key)
}

func TestAWatchEndsWhenItsMemberIsSentADatabase(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	n := newNode(t, member, nil, "p/")
	txns, ended := n.watch(n.put(pair{Key: "a", Value: []byte("1")}))
	last := n.put(pair{Key: "b", Value: []byte("1")})
	receive(t, txns)

	require.NoError(t, member.Reload())
	require.Error(t, receive(t, ended))
	txns, _ = n.watch(last)
	n.put(pair{Key: "c", Value: []byte("1")})
	require.Equal(t, "c", receive(t, txns)[0].Key)
}
