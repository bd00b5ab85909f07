package finding

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func noPause(int) {}

func actions(entries []Entry) (all []string) {
	for _, e := range entries {
		all = append(all, e.Action)
	}
	return all
}

func TestALogThatIsBeingSwappedGetsOnePieceOfAdviceAboutSwaps(t *testing.T) {
	entries := Arrange(noPause, []Finding{
		LogOverloaded.With("a", "9", "etcd"), LogStopped.With("a", "it likes"), SwapPending.With("a", "quorum", "etcd"),
		SwapFailing.With("a", "quorum", "etcd", errors.New("one\ntwo")), LogStopped.With("b", "it likes"),
	}, nil, nil)
	const deferred = "first deal with SWAP_FAILING a"
	require.Equal(t, []string{
		deferred, deferred, "if that lasts, swap it to other nodes or another protocol", deferred, "to call the swap off: switchyard swap a --to etcd",
	}, actions(entries))
	require.Contains(t, entries[4].Detail, "one; two")
}

func TestAdvicePointsToTheFindingThatCanBeActedOn(t *testing.T) {
	entries := Arrange(noPause, []Finding{NodeDownAndDrained.With("n3", "9s"), NoSpareNode.With(4, 2)}, UnderReplicated.Only(4, "1 MiB"), nil)
	require.Equal(t, []string{"start it again when its maintenance is done", "bring back any node that is down, or add a node", "first deal with NO_SPARE_NODE"}, actions(entries))
	require.Equal(t, Consequence, entries[2].Severity)
}

func TestTheNetworkIsNotBlamedForAMemberThatWaitsForAVouch(t *testing.T) {
	waiting := DiskUnverified.With("n3", "metadata member", "it waits for word from n4")
	entries := Arrange(noPause, []Finding{MemberIsolated.With("n1", "metadata member", "n3", "refused"), waiting, StoreSilent.With()}, nil, nil)
	require.Equal(t, []string{"first deal with DISK_UNVERIFIED n3", waiting.Action, "first deal with DISK_UNVERIFIED n3"}, actions(entries))
}

func lostSequencers() (found []Finding) {
	for i := range 10_000 {
		found = append(found, SequencerLost.With(fmt.Sprintf("log%04d", i), "n1"))
	}
	return found
}

func TestAFaultOfTenThousandLogsTakesFourLinesAndHidesNoOtherCode(t *testing.T) {
	entries := Arrange(noPause, append(lostSequencers(), DiskFull.With("n2"), DiskFull.With("n2")), nil, nil)
	require.Len(t, entries, 5)
	require.Equal(t, []string{"log0000"}, entries[0].Subjects)
	require.Equal(t, "there are 9,997 more like that, about log0003, log0004, log0005 and others: if that lasts, bring back the nodes that are down", entries[3].String())
	require.Equal(t, Code("SEQUENCER_LOST"), entries[3].Code)
	require.Len(t, entries[3].Subjects, 9_997)
	require.Equal(t, Code("DISK_FULL"), entries[4].Code)
}

// An operator who ran one log's command for a whole group could give up the wrong entries.
func TestAGroupDoesNotBorrowTheCommandOfOneLog(t *testing.T) {
	var found []Finding
	for _, log := range []string{"a", "b", "c", "d", "e"} {
		found = append(found, SealedMissing.With(log, 0, 9, "n1"))
	}
	require.Equal(t, Lines(found[:4]), Summarize(noPause, found[:4]))
	require.Equal(t, append(Lines(found[:3]), "there are 2 more like that, about d, e: deal with those above, and the next are shown"), Summarize(noPause, found))
}

func BenchmarkArrangeTenThousandLogs(b *testing.B) {
	found := lostSequencers()
	for b.Loop() {
		Arrange(noPause, StoreWithoutMajority.Only("n1, n2"), found, nil)
	}
}
