package embedded_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestTheCommitOfAChangeOfMembersOutlastsACrash(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	newNode(t, member, nil, "p/").put(pair{Key: "a", Value: []byte("1")})
	_, _, cluster := member.Local().Services()
	_, err := cluster.MemberAdd(t.Context(), &pb.MemberAddRequest{PeerURLs: []string{"http://" + alone(t, etcd.Metadata).ListenPeer}, IsLearner: true})
	require.NoError(t, err)
	changed, err := member.Synced(t.Context())
	require.NoError(t, err)

	committed, err := member.CommitOnDisk()
	require.NoError(t, err)
	require.GreaterOrEqual(t, committed, changed)
}
