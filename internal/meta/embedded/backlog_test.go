package embedded_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The others commit without a member that applies nothing. It must not keep all that they commit in memory.
func TestAMemberThatAppliesSlowlyHoldsABoundedBacklog(t *testing.T) {
	const mostMiB = 128
	s := startSite(t, etcd.Data)
	s.lead(t, s.Members[1])
	client, err := etcdtest.Dial(t, s.Endpoints()[1:]).Client(1)
	require.NoError(t, err)
	s.AwaitAll()
	defer s.member.HoldDatabase()()
	for i := range mostMiB * 3 / 2 {
		eventually(t, func() error {
			_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put(fmt.Sprint(i), make([]byte, 1<<20))}})
			return err
		})
	}
	require.LessOrEqual(t, int(s.member.Backlog()), mostMiB, "entries of 1 MiB that wait in memory")
}

func TestAMemberThatAppliesNothingStopsTakingEntriesAndThenCatchesUp(t *testing.T) {
	s := startSite(t, etcd.Data)
	s.lead(t, s.Members[1])
	client, err := etcdtest.Dial(t, s.Endpoints()[1:]).Client(1)
	require.NoError(t, err)
	s.AwaitAll()
	write := func(count, size int) {
		for range count {
			eventually(t, func() error {
				_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put("key", make([]byte, size))}})
				return err
			})
		}
	}
	release := sync.OnceFunc(s.member.HoldDatabase())
	defer release()
	write(140, 1<<20)
	write(1200, 1)
	require.Less(t, int(s.member.Backlog()), 1000, "entries that wait in memory")

	release()
	eventually(t, func() error { _, err := s.member.Synced(t.Context()); return err })
}

// watched is a cluster that is swamped once one member has an excess of 1 MiB.
type watched struct {
	etcdtest.Fixed
	member *embedded.Member
}

func (w watched) Swamped() bool { return w.member.Excess() > 1<<20 }

func TestAppendsSlowDownWhileAMemberHoldsTooManyEntries(t *testing.T) {
	t.Parallel()
	s := startSite(t, etcd.Data)
	s.lead(t, s.Members[1])
	cluster, live := watched{etcdtest.Dial(t, s.Endpoints()[1:]), s.member}, loop.Start()
	defer live.Stop()
	var appender loglet.Appender
	require.NoError(t, live.Do(t.Context(), func(t *loop.Task) error {
		l := etcdloglet.New(t.Loop, cluster)
		p, _ := l.Place(loglet.Request{})
		appender = l.Open(p)
		return l.Prepare(t, p)
	}))
	write := func(size int) {
		require.NoError(t, live.Do(t.Context(), func(t *loop.Task) error {
			return t.Wait(func(done func(error)) { appender.Append(make([]byte, size), done) })
		}))
	}

	release := sync.OnceFunc(s.member.HoldDatabase())
	defer release()
	for i := 0; !cluster.Swamped(); i++ {
		require.Less(t, i, 3000, "the member's backlog does not show")
		write(16 << 10)
	}
	began := time.Now()
	for range 8 {
		write(512 << 10)
	}
	require.GreaterOrEqual(t, time.Since(began), 2*time.Second, "for 4 MiB")

	release()
	eventually(t, func() error {
		if write(1); cluster.Swamped() {
			return errors.New("the member has caught up, and still holds the entries")
		}
		return nil
	})
}

// etcd would keep the last 500 of them.
func TestAMemberKeepsLargeEntriesOnlyUpToAShareOfItsMemory(t *testing.T) {
	const memory, entryBytes = 64 << 20, 64 << 10
	cluster := etcdtest.New(t, etcd.Data)
	cluster.Members[0].Config.Memory = memory
	cluster.Members[1].Start()
	member := startLocal(t, cluster.Members[0].Config)
	n := newNode(t, member, nil, "/")
	for range 450 {
		n.put(pair{Key: "key", Value: make([]byte, entryBytes)})
	}
	eventually(t, func() error {
		if kept := member.KeptBytes(); kept > memory/8 {
			return fmt.Errorf("it keeps %d bytes", kept)
		}
		return nil
	})

	eventually(t, func() error { return member.MoveLeader(t.Context(), "e1") })
	cluster.Members[2].Start() // It needs what has been dropped.
	cluster.AwaitAll()
}

func TestALeaderKeepsWhatIsAppendedWhileItSendsItsDatabase(t *testing.T) {
	t.Parallel()
	if knownbug.Sometimes(t, "etcd-overload-memory", "will need the database again") {
		return
	}
	const memory, entryBytes, written = 32 << 20, 64 << 10, 18 << 20
	members := etcdtest.New(t, etcd.Data)
	members.Members[0].Config.Memory = memory
	members.Members[1].Start()
	members.Members[2].Start()
	member := startLocal(t, members.Members[0].Config)
	members.AwaitAll()
	eventually(t, func() error { return member.MoveLeader(t.Context(), "e1") })
	members.Members[2].Kill() // It stands for the receiver, which takes no entries meanwhile.
	cluster, live := watched{etcdtest.Dial(t, members.Endpoints()[1:2]), member}, loop.Start()
	defer live.Stop()

	defer member.BeginSending()()
	require.NoError(t, live.Do(t.Context(), func(t *loop.Task) error {
		l := etcdloglet.New(t.Loop, cluster)
		p, _ := l.Place(loglet.Request{})
		appender, err := l.Open(p), l.Prepare(t, p)
		for i := 0; err == nil && i < written/entryBytes; i++ {
			err = t.Wait(func(done func(error)) { appender.Append(make([]byte, entryBytes), done) })
		}
		return err
	}))
	require.GreaterOrEqual(t, member.KeptBytes(), written, "the receiver will need the database again")
}

// etcd counts a transfer as under way for 30 s after it has ended.
func TestAfterATransferALeaderKeepsOnlyWhatSomeMemberStillNeeds(t *testing.T) {
	t.Parallel()
	const memory, entryBytes, written = 64 << 20, 16 << 10, 16 << 20
	members := etcdtest.New(t, etcd.Data)
	members.Members[0].Config.Memory = memory
	members.Members[1].Start()
	members.Members[2].Start()
	member := startLocal(t, members.Members[0].Config)
	members.AwaitAll()
	eventually(t, func() error { return member.MoveLeader(t.Context(), "e1") })
	n := newNode(t, member, nil, "/")

	defer member.BeginSending()()
	members.Members[2].Freeze()
	for range written / entryBytes {
		n.put(pair{Key: "key", Value: make([]byte, entryBytes)})
	}
	require.GreaterOrEqual(t, member.KeptBytes(), written, "the receiver has yet to get them")

	members.Members[2].Thaw()
	eventually(t, func() error {
		if excess := member.Excess(); excess > memory/16 {
			return fmt.Errorf("every member has caught up, and %d bytes still slow the appends down", excess)
		}
		return nil
	})
}
