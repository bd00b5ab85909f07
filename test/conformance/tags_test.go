package conformance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// othersTag appends a batch with tags as another client would.
func (s *session) othersTag(tags ...uint64) {
	b := client.Batch{Tags: tags}
	for _, tag := range tags {
		b.Entries = append(b.Entries, fmt.Append(nil, "for", tag))
	}
	must(s.log.AppendBatch(s.ctx, b))(s.t)
	s.note(fmt.Sprintf("(another client appended entries with the tags %v)", tags))
}

// readsLike checks a read against the entries with those tags that the suite's own read of the whole log finds. With no tags it reads all.
func (s *session) readsLike(tags ...uint64) {
	command := "read"
	if len(tags) > 0 {
		command += " tags=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(tags), "[]"), " ", ",")
	}
	s.do(command, "ok")
	for e, err := range s.log.Read(s.ctx) {
		require.NoError(s.t, err)
		if len(tags) == 0 || slices.Contains(tags, e.Tag) {
			s.do("next", fmt.Sprintf("ok %d %s %d %d %d %d %d %d", e.Position, e.Data, e.Fence, e.Generation, e.BatchStart, e.BatchEnd, e.SegmentID, e.Tag))
		}
	}
	s.do("next", "end")
}

func (s *session) holdsTags(want ...uint64) {
	var got []uint64
	for e, err := range s.log.Read(s.ctx) {
		require.NoError(s.t, err)
		got = append(got, e.Tag)
	}
	if !slices.Equal(got, want) {
		s.fail(false, "the log should have the tags %v, and has %v", want, got)
	}
}

// The sends are queued before the first can go, so a client may join those with tags and those without.
func tagsAreKeptAndChosen(s *session) {
	const highest = 1<<64 - 1
	s.do("writer independent=1", "ok")
	s.proxy.down()
	s.send("entries=a,b", "entries=c,d tags=7,9", "entries=e,f", "entries=g,h tags=0,0", fmt.Sprint("entries=i,j tags=9,", uint64(highest)), "entries=k,l,m tags=9,0,7")
	s.send("entries=n tags=1,2")
	s.loseAnswer(s.landed(0), s.proxy.up)
	s.proxy.up()
	s.answered("ok 0", "ok 2", "ok 4", "ok 6", "ok 8", "ok 10", "error INVALID")
	s.holdsTags(0, 0, 7, 9, 0, 0, 0, 0, 9, highest, 9, 0, 7)
	s.swap(&api.Layout{Protocol: "striped"})
	s.othersTag(7, 7, 0)
	for _, tags := range [][]uint64{nil, {7}, {9}, {0}, {highest, 7}, {5}} {
		s.readsLike(tags...)
	}
}

// A client that resumed behind its last entry would be told of the trim, although it has passed all that was trimmed.
func aShardKnowsHowFarItHasGot(s *session) {
	s.othersTag(7)
	s.do("read tags=7 follow=1", "ok")
	s.reads(0, "for7")
	s.swap(&api.Layout{})
	s.othersTag(8, 9)
	for e, err := range s.log.Read(s.ctx, client.From(2)) {
		require.NoError(s.t, err)
		s.do("progress to=3", fmt.Sprint("ok 3 ", e.SegmentID))
	}
	trim := func(before uint64) {
		must(s.log.Trim(s.ctx, before))(s.t)
		s.awaitCluster("every node has heard of the trim", func() bool { return s.everyNode(func(b *api.TailResponse) bool { return b.TrimPoint == before }) })
	}
	s.proxy.down()
	s.othersTag(8, 7)
	trim(3)
	s.proxy.up()
	s.reads(4, "for7")

	s.proxy.down()
	s.othersTag(8, 8)
	trim(6)
	s.proxy.up()
	s.do("next", "error TRIMMED 6")
}

func aShardsLimitCountsItsOwnEntries(s *session) {
	s.othersTag(8, 7, 8)
	s.do("read tags=7 limit=3 follow=1", "ok")
	s.reads(1, "for7")
	s.proxy.down()
	s.othersTag(8, 8, 8, 7, 7, 7)
	s.proxy.up()
	s.reads(6, "for7", "for7")
	s.do("next", "end")
}

// As in [onlyOneSendCrossesAQuota].
func aDividedBatchKeepsItsTags(s *session) {
	tags := []uint64{0, 1, 2, 0, 4, 5}
	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(64<<10)))(s.t)
	s.do("writer", "ok")
	s.proxy.down()
	for _, tag := range tags {
		s.send(fmt.Sprint("entries=", strings.Repeat("a", 20_000), " tags=", tag))
	}
	s.proxy.up()
	s.answered("ok 0")
	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(1<<20)))(s.t)
	s.do("flush", "ok")
	s.holdsTags(tags...)
}

// The stream has had an answer, so only the kind of the error says that the batch did not land.
func anOldClusterRefusesTags(s *session) {
	s.do("writer independent=1", "ok")
	for i, refused := range []string{"b", "d"} {
		s.send("entries=a tags=0")
		s.answered(fmt.Sprint("ok ", i))
		s.send("entries=" + refused + " tags=7")
		s.answered("error INVALID")
	}
	s.do("read tags=7", "ok")
	s.do("next", "error INVALID")
	s.holds("a", "a")
}
