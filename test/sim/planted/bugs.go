package main

const (
	replica     = "internal/loglets/quorum/replica.go"
	seal        = "internal/loglets/quorum/seal.go"
	firm        = "internal/loglets/quorum/firm.go"
	hold        = "internal/loglets/quorum/hold.go"
	holder      = "internal/loglets/quorum/holder.go"
	fourth      = "internal/loglets/quorum/fourth.go"
	notice      = "internal/loglets/quorum/notice.go"
	tally       = "internal/loglets/quorum/tally.go"
	successor   = "internal/control/handover/successor.go"
	sequencer   = "internal/log/sequencer/sequencer.go"
	cutting     = "internal/log/sequencer/cut.go"
	commitPoint = "internal/log/sequencer/commit.go"
)

var bugs = []bug{
	// The disk and the replica.
	{"no-sync", "BUG_ACK_BEFORE_SYNC", []edit{
		{"internal/storage/disk/write.go", "return writeAndSync(g.file, g.buf[:g.size], g.start)", "_, err := g.file.WriteAt(g.buf[:g.size], g.start); return err"},
	}},
	{"ack-before-sync", "BUG_ACK_BEFORE_SYNC", []edit{
		{replica, "c.next += loglet.Offset(len(req.Blobs))", "c.next += loglet.Offset(len(req.Blobs)); reply(&openReply{}, nil)"},
	}},
	{"ack-after-failed-write", "BUG_ACK_AFTER_FAILED_WRITE", []edit{
		{replica, "cmp.Or(c.failed, err)", "cmp.Or(err)"},
	}},
	{"seal-checked-on-receipt", "BUG_SEAL_CHECKED_ON_RECEIPT", []edit{
		{replica, "if c.sealed || c.failed != nil {", "if c.failed != nil {"},
	}},
	{"restart-forgets-seal", "BUG_STRANGER_IS_OPEN", []edit{
		{"internal/loglets/quorum/tombstones.go", "sealed: sealed || m.Incarnation != r.Incarnation", "sealed: m.Incarnation == 0 || sealed"},
	}},
	{"repair-acknowledges", "BUG_REPAIR_ACKED", []edit{
		{replica, "	case c.sealed:\n", "	case c.sealed && req.From < c.next:\nreply(&openReply{}, nil)\ncase c.sealed:\n"},
		{replica, "		reply(nil, errDeleted)\n	default:", "reply(nil, errDeleted)\ndefault:\nc.next = req.From + loglet.Offset(len(req.Blobs))"},
	}},
	{"minority-commits", "", []edit{
		{"internal/loglets/quorum/append.go", "if a.commit < a.onFirm() || a.onEveryCopy(a.from(a.commit)[0]) {", "if a.commit < a.onFirm() || a.onEveryCopy(a.from(a.commit)[0]) || a.commit < a.reached(1, (*stream).firmBelow) && possible < majority(a.placement) && a.commit < a.next {"},
	}},

	// What a new segment does first, and where it goes.
	{"full-segment-ignores-room", "", []edit{
		{"internal/control/controller/delegate.go", "c.Free/2 > free", "free < 0"},
	}},
	{"successor-starts-with-a-small-window", "", []edit{
		{sequencer, "cmp.Or(r.lastWindow, backlogBytes)", "firstWindowBytes"},
	}},
	{"one-batch-a-turn", "", []edit{
		{cutting, "rest := s.queuedBytes / 2;", "rest := s.queuedBytes;"},
	}},
	{"retry-appends-behind-its-begin", "", []edit{
		{cutting, " && !s.Segment.Origin.Retry", ""},
	}},

	// What a reader is told of an entry.
	{"entries-go-by-own-clock", "", []edit{
		{sequencer, "s.stageBatch(u, s.batchTime())", "s.stageBatch(u, s.host.Now())"},
	}},
	{"time-by-the-fastest-clock", "", []edit{
		{"internal/cluster/health/time.go", "lows[len(lows)-majority]", "lows[len(lows)-1]"},
	}},
	{"time-falls-within-a-segment", "", []edit{
		{"internal/storage/batch/batch.go", "max(TimeOf(now), at.Time)", "TimeOf(now)"},
	}},
	{"time-starts-afresh-in-a-segment", "", []edit{
		{"internal/meta/chain/successor.go", "end.Position, end.Time, nil", "end.Position, 0, nil"},
	}},
	{"since-skips-its-own-time", "", []edit{
		{"internal/log/virtuallog/time.go", "2*uint64(since)-1", "2*uint64(since)+1"},
	}},
	{"last-entries-by-a-stale-tail", "", []edit{
		{"internal/log/gateway/read.go", "r.lastBefore(log, min(to, tail))", "r.lastBefore(log, min(to, tail, log.Chain.Open().Start))"},
	}},
	{"spans-ignore-the-fence", "", []edit{
		{"internal/storage/batch/span.go", " && last.Fence == a.Fence", ""},
	}},
	{"read-inside-a-batch-moves-its-start", "", []edit{
		{"internal/storage/batch/span.go", "first - (first-a.BatchStart)%Position(a.BatchSize)", "first"},
	}},

	// Tags.
	{"index-hides-a-cell", "", []edit{
		{"internal/storage/tagindex/search.go", "if !found[i] && c.From", "if (!found[i] || i%2 == 1) && c.From"},
	}},
	{"skip-passes-a-batch", "", []edit{
		{"internal/log/virtuallog/skip.go", "min(known.without[0].To, end-1)", "min(known.without[0].To+1, end-1)"},
	}},
	{"grouped-tags-lose-a-run", "", []edit{
		{"internal/log/virtuallog/filter.go", "runs, rest = append(runs, rest[0]), rest[1:]", "runs, rest, f = append(runs, rest[0]), rest[1:], f[1:]"},
	}},
	{"limit-passes-unsent-entries", "", []edit{
		{"internal/log/gateway/filter.go", "			end = to\n", ""},
	}},
	{"shard-is-told-no-progress", "", []edit{
		{"internal/log/gateway/read.go", "if next == chunk.Position || ", "if chunk.Count == 0 && next < r.To || "},
	}},

	// Appends that are sent to a successor before its begin.
	{"refusal-from-the-old-stream", "", []edit{
		{"internal/log/gateway/outbox.go", "case err == nil && !slices.ContainsFunc(answers, dedup.Answer.Failed):", "case err == nil:"},
	}},
	{"refusal-of-what-a-successor-holds", "", []edit{
		{"internal/log/gateway/outbox.go", "from.Attempt < r.latestAttempt", "false"},
	}},
	{"failed-takeover-keeps-its-appends", "BUG_WITHDRAW_KEEPS_QUEUE", []edit{
		{"internal/log/sequencer/state.go", "	s.abandon(everything, errNoTakeover)\n	clear(s.streams)", ""},
		{"internal/log/sequencer/state.go", "s.assert(len(s.queue) == 0,", "s.assert(true,"},
	}},
	{"idle-successor-takes-appends", "BUG_PREPARED_QUEUES", []edit{
		{"internal/log/sequencer/inbox.go", "	case Prepared:\n		reply(nil, errNoTakeover)\n		return", ""},
		{"internal/log/sequencer/state.go", "s.assert(len(s.queue) == 0,", "s.assert(true,"},
	}},

	// Relays.
	{"relay-answers-for-the-chain", "", []edit{
		{"internal/loglets/quorum/append.go", "a.writeTimeout(), a.onAnswer(path[0], b))", "a.writeTimeout(), func(r *openReply, err error) { for _, s := range path { a.onAnswer(s, b)(r, err) } })"},
	}},
	{"early-batch-is-written", "", []edit{
		{replica, "	case req.From > c.next:\n", "case false:\n"},
		{replica, "case req.From == c.next: //", "case req.From >= c.next:\nc.next = req.From //"},
	}},
	{"repeat-is-acknowledged", "", []edit{
		{replica, "	case req.From > c.next:\n", "case req.From < c.next:\nreply(&openReply{}, nil)\ncase req.From > c.next:\n"},
	}},
	{"early-batch-passes-the-seal", "", []edit{
		{replica, "r.take(c, next.request, next.reply)", "r.take(c, next.request, func(_ *openReply, err error) { next.reply(&openReply{}, err) })"},
	}},

	// The fast commit rule.
	{"bare-majority-commits", "FAST=2", []edit{
		{firm, "a.reached(len(a.placement.Members), ", "a.reached(majority(a.placement), "},
	}},
	{"four-of-five-commit-bare", "FAST=4", []edit{
		{firm, "a.reached(len(a.placement.Members), ", "a.reached(majority(a.placement)+1, "},
	}},
	{"all-that-are-up-commit", "BUG_ALL_THAT_ARE_UP", []edit{
		{"internal/loglets/quorum/append.go", " && len(a.streams) == len(p.Members)", ""},
		{firm, "a.reached(len(a.placement.Members), ", "a.reached(len(a.streams), "},
	}},
	{"one-firm-is-enough", "BUG_ONE_FIRM", []edit{
		{firm, "a.reached(majority(a.placement), (*stream).firmBelow)", "min(a.onMajority, a.reached(1, (*stream).firmBelow))"},
	}},
	{"later-incarnation-makes-firm", "BUG_STRANGER_FIRMS", []edit{
		{firm, "c.acknowledged < req.Below;", "c.acknowledged < req.Below && req.Member.Incarnation == r.Incarnation;"},
	}},
	{"firm-before-the-sync", "BUG_EARLIER_COUNT", []edit{
		{firm, "c.acknowledged < req.Below;", "c.acknowledged < req.Below && c.sealed;"},
	}},
	{"one-vouched-replica-decides", "BUG_ONE_VOUCHED_DECIDES", []edit{
		{seal, "if _, _, ok := reports.decide(); ok || out == 0 {", "if r != nil && r.Assurance == Vouched { reports = tally{{Sure, r.Commit, r.Tail, false, false}, {Sure, r.Commit, r.Tail, false, false}, {Sure, r.Commit, r.Tail, false, false}, nil, nil}[:len(reports)] }\nif _, _, ok := reports.decide(); ok || out == 0 {"},
	}},
	{"witnessed-log-commits-fast", "", []edit{
		{"internal/control/placement/placement.go", "FastCommit: pl.CommitsFast(layout)", "FastCommit: true"},
	}},

	// The fourth copy.
	{"holder-is-not-awaited", "", []edit{{firm, " && (a.holder == nil || b.held)", ""}}},
	{"begin-skips-witnesses", "BUG_BEGIN_SKIPS_WITNESSES", []edit{{firm, " && b.offset > 0", ""}}},
	{"full-ring-acknowledges", "BUG_FULL_RING_ACKNOWLEDGES", []edit{{holder, "r.endpoint.Since(arrived)}, err)", "r.endpoint.Since(arrived)}, nil)"}}},
	{"holder-is-not-sealed", "BUG_HOLDER_IS_NOT_SEALED", []edit{{holder, "	r.state(m).sealed = true\n", ""}}},
	{"blank-holder-counts", "BUG_BLANK_HOLDER_COUNTS", []edit{{fourth, "holder != nil && !holder.Blank", "holder != nil"}}},
	{"holder-forgets-at-commit", "BUG_FORGETS_AT_COMMIT", []edit{{hold, "Covered: a.covered()}", "Covered: a.commit}"}}},
	{"holder-forgets-on-one-firm", "BUG_FORGETS_ON_ONE_FIRM", []edit{{hold, "a.reached(majority(a.placement), ", "a.reached(1, "}}},
	{"two-witnesses-cover", "BUG_TWO_WITNESSES_COVER", []edit{{"internal/cluster/vouch/third.go", "count) >= wantedHolders && ", "count) >= Holders && "}}},
	{"holder-forgets-an-open-segment", "", []edit{{"internal/control/repair/rings.go", "need(c.Open().Placement.AllHolders())", ""}}},
	{"holder-is-not-asked", "BUG_HOLDER_IS_NOT_ASKED", []edit{{fourth, "p.CommitsFast() && tail > 0", "false"}}},
	{"two-copies-suffice", "BUG_TWO_COPIES_SUFFICE", []edit{{fourth, "copiesToSeal = 3", "copiesToSeal = 2"}}},
	{"holder-is-needed", "BUG_HOLDER_IS_NEEDED", []edit{{fourth, "!settled && copies < copiesToSeal", "!settled && (copies < copiesToSeal || p.Holder != nil && holder == nil)"}}},
	{"nobody-tells", "BUG_NOBODY_TELLS", []edit{{notice, "maxListeners = 4", "maxListeners = 0"}}},
	{"one-replica-tells", "BUG_ONE_REPLICA_TELLS", []edit{{notice, "c.company == nil ||", "c.company == nil || c.company.Members[1] != r.endpoint.Name ||"}}},

	// Older disks.
	{"part-put-back-unnoticed", "", []edit{
		{"internal/storage/disk/extents.go", "c.index.end = int64(end)", "_ = end"},
	}},
	{"removed-copy-unnoticed", "", []edit{
		{"internal/storage/disk/extents.go", "s.vanished[id] = true", ""},
	}},
	{"older-sealed-copy-unnoticed", "", []edit{
		{"internal/control/repair/scrub.go", "if !h.Chain.Recovering() {", "if !h.Chain.Recovering() && !slices.Contains(copies, h.copy) {"},
	}},
	{"restarts-hide-a-rollback", "", []edit{
		{"internal/cluster/vouch/counter.go", "&& h[0].Boot < compared", ""},
	}},

	// A death during a restart.
	{"no-quorum-vouches", "", []edit{
		{"internal/cluster/vouch/verdict.go", "l.Proven(incarnation) || ", ""},
	}},
	{"dead-replica-stays-in-the-segment", "", []edit{
		{"internal/control/controller/assess.go", "len(absent) > 0 &&", "false &&"},
	}},
	{"clean-stop-ignores-a-dead-replica", "", []edit{
		{"internal/engine/engine.go", "e.sharesWith(t, absent)", "e.sharesWith(nil)"},
	}},

	// An older disk.
	{"stale-count-vouches", "BUG_STALE_COUNT_VOUCHES", []edit{
		{tally, "a == Unrefuted && absent+1 < need", "a == Unrefuted"},
	}},
	{"absent-partner-is-excused", "BUG_DOWN_NODE_ATTESTS", []edit{
		{"internal/cluster/vouch/verdict.go", "len(absent) > 0 && 1+len(absent) >= g.Majority", "len(absent) >= g.Majority"},
		{tally, "a == Unrefuted && absent+1 < need", "a == Unrefuted"},
	}},
	{"uncompared-disk-is-sound", "BUG_UNCOMPARED_IS_SOUND", []edit{
		{tally, " && r.Assurance != Unsure {", " {"},
	}},
	{"count-before-the-sync", "BUG_COUNT_BEFORE_SYNC", []edit{
		{"internal/cluster/vouch/acknowledge.go", "count := w.state.NextCount()", "count := w.state.NextCount() - 1"},
	}},
	{"restarted-replica-stays-in-the-segment", "", []edit{
		{"internal/control/controller/assess.go", `name != "" && s.Witnesses() == 0`, `name != "" && false`},
	}},
	{"witnesses-are-not-inherited", "", []edit{
		{"internal/cluster/vouch/quorum.go", "if !found.Stranded {", "if false {"},
	}},

	// The quorum of witnesses.
	{"one-witness-is-enough", "BUG_ONE_HOLDER", []edit{
		{"internal/cluster/vouch/quorum.go", "keeping >= Holders", "keeping >= 1"},
	}},
	{"third-witness-is-not-awaited", "BUG_TWO_WITNESSES", []edit{
		{"internal/cluster/vouch/third.go", "a.count) >= wantedHolders", "a.count) >= Holders"},
	}},
	{"two-witnesses-may-be-absent", "BUG_ALL_BUT_TWO", []edit{
		{"internal/cluster/vouch/quorum.go", "absent < Holders", "absent <= Holders"},
	}},
	{"wiped-witness-counts", "BUG_WIPED_WITNESS_COUNTS", []edit{
		{"internal/cluster/vouch/quorum.go", "l.peers[name].disk != disk", "disk == 0"},
	}},

	// The seal.
	{"no-repair", "BUG_NO_REPAIR", []edit{
		{seal, "if need <= 0 || floor == tail {", "if true {"},
	}},
	{"repair-commits-tail", "BUG_REPAIR_COMMITS_TAIL", []edit{
		{seal, "Commit: floor}", "Commit: tail}"},
	}},
	{"lowest-tail", "BUG_LOWEST_TAIL", []edit{
		{tally, "max(tail, r.Tail)", "max(floor, r.Commit, min(r.Tail, map[bool]loglet.Offset{true: r.Tail, false: tail}[answered == 1]))"},
	}},
	{"minority-decides", "BUG_MINORITY_DECIDES", []edit{
		{tally, "sure >= need ||", "sure >= need-1 ||"},
	}},
	{"old-disk-counts", "BUG_UNSURE_COUNTS", []edit{
		{tally, "if r.Assurance == Sure {", "if r.Assurance != Damaged {"},
	}},
	{"empty-disk-counts", "BUG_DAMAGED_DECIDE", []edit{
		{tally, "if r.Assurance == Sure {", "if r.Assurance != Unsure {"},
	}},
	{"stripes-end-at-last-batch", "", []edit{
		{"internal/loglets/striped/striped.go", "slices.Min(gaps)", "max(slices.Min(gaps), slices.Max(gaps)+1-min(slices.Max(gaps)+1, loglet.Offset(len(gaps))))"},
	}},
	{"close-does-not-stop", "BUG_RESUME_AFTER_CLOSE", []edit{
		{"internal/log/sequencer/handover.go", "s.closeFor(req.Next, func() { reply(s.deltaAfter(req.After), nil) })", "reply(s.deltaAfter(req.After), nil)"},
	}},

	// The successor. Each is a variant that the model refutes.
	{"successor-replaced-unsealed", "BUG=REPLACE_UNSEALED", []edit{
		{successor, "	before, s := log.Chain, log.Chain.Successor\n	if s == nil {", "before, s := log.Chain, log.Chain.Successor\nif s == nil || s.Sequencer != d.Name {"},
	}},
	{"lost-successor-is-empty", "BUG=LOST_IS_EMPTY", []edit{
		{successor, " && replaced.AcceptedEnd != nil\n\t\tif err == nil || givenUp {", " && replaced.AcceptedEnd != nil\nif err == nil || errors.Is(err, ErrUnended) {"},
	}},
	{"answer-without-vote", "BUG=ANSWER_WITHOUT_VOTE", []edit{
		{sequencer, "case s.Voting():", "case false:"},
	}},
	{"guard-votes-twice", "BUG=VOTE_TWICE", []edit{
		{"internal/control/handover/guard.go", "req.Vote.Attempt > d.votes", "req.Vote.Attempt >= d.votes"},
	}},
	{"stand-in-at-any-boundary", "", []edit{
		{"internal/log/sequencer/handover.go", "if !undecided && ", "if "},
	}},
	{"begin-is-dropped", "BUG=TESTS_FINAL_BEGIN", []edit{
		{successor, "} else if end.Offset == 0 {", "} else if end.Offset >= 0 {"},
	}},
	{"write-ignores-the-successor", "BUG=WRITE_IGNORES_SUCCESSORS", []edit{
		{"internal/meta/chain/successor.go", " || c.SuccessorID() != replaced.Identity()", ""},
	}},
	{"record-ignores-the-successor", "BUG=RECORD_UNNAMED", []edit{
		{"internal/meta/chain/successor.go", "if c.SuccessorID() != h.Next.ID {", "if false {"},
	}},
	{"handover-shown-before-begin", "BUG=RESEND_BEFORE_BEGIN", []edit{
		{"internal/log/virtuallog/handover.go", "case committed:", "case committed || true:"},
	}},
	{"tail-before-begin", "BUG=TAIL_BEFORE_BEGIN", []edit{
		{commitPoint, " || !s.is(Open, Draining, Failed) {", " || s.protocol == nil {"},
		{"internal/log/sequencer/calls.go", "cmp.Or(log.StandIn, log.Chain.Open())", "cmp.Or(log.StandIn, log.Target())"},
	}},
	{"begin-during-seal", "BUG=BEGIN_DURING_SEAL", []edit{
		{seal, "	if err := q.repair(t, p, reports, floor, tail); err != nil {", "q.endpoint.Go(func(t *loop.Task) { _ = q.repair(t, p, reports, floor, tail) })\nif err != nil {"},
	}},
	{"table-past-the-end", "BUG=TABLE_PAST_END", []edit{
		{"internal/log/sequencer/handover.go", "			if undecided {", "if false {"},
		{"internal/log/sequencer/dedupstate.go", " || l.at.Compare(end) > 0", ""},
	}},
	{"part-of-a-checkpoint-is-empty", "BUG=PART_IS_EMPTY", []edit{
		{"internal/log/virtuallog/log.go", "	return last[0].End(), nil", "if last[0].End().Partial { return s.Beginning(), nil }\nreturn last[0].End(), nil"},
	}},
	{"part-of-a-checkpoint-is-whole", "", []edit{
		{"internal/storage/batch/batch.go", "return e.Offset > 0 && !e.Partial", "return e.Offset > 0"},
	}},
	{"loss-keeps-what-is-contested", "BUG=LOSS_KEEPS_SEALED_TAIL", []edit{
		{"internal/control/repair/loss.go", "} else if contested {", "} else if false {"},
	}},
	{"loss-hides-the-next-handover", "", []edit{
		{"internal/meta/chain/loss.go", " && c.SuccessorID() != h.Next.ID", ""},
	}},
	{"table-crosses-a-gap", "", []edit{
		{"internal/log/sequencer/host.go", "r.dedupState.tail() < c.LostTo", "false && c.LostTo > 0"},
	}},
	{"sweep-deletes-a-successor", "", []edit{
		{"internal/control/repair/scrub.go", "w.Chain.All()", "w.Chain.Segments.All()"},
	}},
	{"version-outlives-a-rebuild", "", []edit{
		{"internal/meta/metastore/rebuilt.go", "segment.End != nil && len(segment.Placements()) > 0", "false"},
	}},
	{"chain-asks-no-successor", "", []edit{
		{"internal/engine/logs.go", "return log, err == nil, nil", "return log, true, nil"},
		{"internal/log/sequencer/handover.go", "if err == nil && progress.Decided != nil {", "if false {"},
	}},
	{"follower-feeds-a-replay", "", []edit{
		{"internal/log/sequencer/host.go", "case !wanted || r.beginning:", "case !wanted || r.beginning && r.successor != nil && r.successor.Err == nil:"},
	}},

	// Dormant logs.
	{"any-spill", "BUG_ANY_SPILL", []edit{
		{"internal/log/sequencer/spill.go", "err == nil && crc32.ChecksumIEEE(checkpoint) != stowed.checksum", "false"},
	}},
	{"parked-ignores-loss", "BUG_PARKED_IGNORES_LOSS", []edit{
		{"internal/log/sequencer/notices.go", ", failed: done}", "}"},
	}},
	{"wake-posts-no-notice", "", []edit{
		{"internal/log/sequencer/dormant.go", "range s.parkedAt {", "range s.parkedAt[:0] {"},
	}},

	// Tail checks and reads.
	{"tail-from-memory", "BUG_TAIL_FROM_MEMORY", []edit{
		{commitPoint, "err := s.protocol.CheckOpen(t, s.Segment.Placement)", "var err error"},
	}},
	{"tail-from-earlier-round", "BUG_EARLIER_ROUND", []edit{
		{commitPoint, "s.answerTailChecks(round, ", "round, s.tailChecks = append(round, s.tailChecks...), nil; s.answerTailChecks(round, "},
	}},
	{"tail-after-close", "BUG_TAIL_AFTER_CLOSE", []edit{
		{commitPoint, " || !s.is(Open, Draining, Failed) {", " || s.Started.IsZero() {"},
		{commitPoint, "errors.Join(err, s.closeErr)", "err"},
		{commitPoint, "\tif s.is(Closed) {\n\t\ts.answerTailChecks(s.tailChecks", "if s.is(Closed) && s.closeErr != ErrClosed {\ns.answerTailChecks(s.tailChecks"},
	}},
	{"gateway-shares-earlier-tail", "", []edit{
		{"internal/log/gateway/tails.go", "c.answer(sharing, tail, nil)", "c.answer(c.arrived(), tail, nil)"},
	}},
	{"read-uncommitted", "BUG_READ_UNCOMMITTED", []edit{
		{sequencer, "	batch.Lend(s.appender, ", "s.log.Publish(s.Segment.ID, s.next); batch.Lend(s.appender, "},
	}},
	{"read-past-the-end", "BUG_READ_PAST_END", []edit{
		{
			"internal/log/virtuallog/fetch.go", "batch.Borrow(t, store, s.Placement.Of(s.ID), r)",
			"func() ([][]byte, buffer.Refs, error) { if s.End != nil && r.To == s.End.Offset { r.To++ }; return batch.Borrow(t, store, s.Placement.Of(s.ID), r) }()",
		},
	}},
	{"trim-stops-a-reader-at-its-point", "", []edit{
		{"internal/log/gateway/read.go", "else if from < log.Chain.Trim {", "else if from <= log.Chain.Trim {"},
	}},

	// Stripes, and the readers' share of a link.
	{"stripe-begins-a-batch-late", "", []edit{
		{"internal/log/virtuallog/locate.go", "return e.Next - 1, nil", "return e.Next, nil"},
	}},
	{"shares-are-merged-out-of-order", "", []edit{
		{"internal/flow/stripe/schedule.go", "r.chunks.Items()[0].Position <= s.next {", "r.chunks.Items()[0].Position <= s.next+1 {"},
	}},
	{"silent-stripe-server-is-waited-for", "", []edit{
		{"internal/flow/stripe/late.go", "if late < noticeAfter {", "if late < noticeAfter || true {"},
	}},
	{"slow-stripe-server-gets-more-stripes", "", []edit{
		{"internal/flow/stripe/deal.go", "		return p.limit\n", "		return Slots\n"},
	}},
	{"server-is-blamed-though-all-are-late", "", []edit{
		{"internal/flow/stripe/late.go", "promptAfter = 10 * time.Second", "promptAfter = 0 * time.Second"},
	}},
	{"quiet-log-stays-striped", "", []edit{
		{"internal/flow/stripe/schedule.go", " || idle >= quietAfter && !ahead", ""},
	}},
	{"sequencer-serves-readers", "", []edit{
		{"internal/log/gateway/stripes.go", " || node.Name == open.Sequencer", ""},
	}},
	{"weak-replica-supplies-the-stripe-servers", "", []edit{
		{"internal/loglets/quorum/read.go", "2*quickest+slowBy:", "2*quickest+slowBy && false:"},
	}},
	{"readers-take-the-whole-link", "", []edit{
		{"internal/flow/headroom/headroom.go", "p.Link = max(p.Link, l.queued)", "_ = l.queued"},
	}},
	{"history-fills-the-next-replicas-link", "", []edit{
		{"internal/flow/headroom/headroom.go", "	return inUse\n", "	return inUse && false\n"},
	}},
	{"share-is-too-much-for-a-slow-link", "", []edit{
		{"internal/flow/headroom/headroom.go", "DefaultMinShare = 2 << 20", "DefaultMinShare = 32 << 20"},
	}},
	{"slow-link-is-sent-large-bursts", "", []edit{
		{"internal/log/virtuallog/read.go", "bytes = s.portion(behind)", "_ = bytes"},
	}},
	{"clients-take-the-whole-link", "", []edit{
		{"internal/log/gateway/read.go", "bytes >= pacedBytes {", "bytes >= pacedBytes && false {"},
	}},
	{"light-log-is-fetched-from-a-replica", "", []edit{
		{"internal/log/sequencer/followers.go", "!s.followed || len(b) > inlineBytes", "true"},
	}},
	{"lagging-readers-fetch-alone", "", []edit{
		{"internal/log/virtuallog/fetch.go", "recent || want.follows", "recent"},
	}},
	{"one-tail-round-at-a-time", "", []edit{
		{"internal/flow/rounds/pipeline.go", "p.out < MaxOut", "false"},
	}},

	// Greedy clients.
	{"lookup-reads-whole-batches", "", []edit{
		{"internal/log/virtuallog/seek.go", ".(loglet.Finder); ok {", ".(loglet.Finder); ok && false {"},
	}},
	{"readers-have-no-budget", "", []edit{
		{"internal/log/virtuallog/virtuallog.go", "quota.Size = l, size", "quota.Size = l, size<<20"},
		{"internal/serve/overload/shed.go", "if heap.Use().Limit == math.MaxInt64 {", "if heap.Use().Limit <= math.MaxInt64 {"},
	}},
	{"stalled-readers-stay", "", []edit{
		{"internal/log/virtuallog/memory.go", "			h.evict()", "_ = h"},
	}},
	{"reader-leaks-its-memory", "", []edit{
		{"internal/log/virtuallog/memory.go", "defer func() { unclaimed.release() }()", "defer func() { if unclaimed != nil && unclaimed.waiting != nil { unclaimed.leaveQueue(); p.quota.Add(log, 1) } }()"},
	}},
	{"readers-wait-in-one-queue", "", []edit{
		{"internal/log/virtuallog/memory.go", "l.reservations.Join(r.Client, h)", `l.reservations.Join("", h)`},
	}},
	{"newcomer-refused-with-the-storm", "", []edit{
		{"internal/log/virtuallog/memory.go", " && !l.reservations.Welcomes(client)", ""},
	}},
	{"one-budget-for-all-logs", "", []edit{
		{"internal/serve/grpcapi/budget.go", "maphash.String(logKeySeed, log)", "maphash.String(logKeySeed, log[:0])"},
		{"internal/flow/credit/account.go", "shared := l.logs[log]", "log = log[:0]\n	shared := l.logs[log]"},
	}},

	// Compression.
	{"frame-reaches-beyond-the-read", "", []edit{
		{"internal/log/virtuallog/expand.go", " || p.End.Position > s.To", ""},
	}},
	{"frames-pass-plain-entries", "", []edit{
		{"internal/log/gateway/read.go", "Frame{p.Frame, len(c.Pieces)}", "Frame{p.Frame, 0}"},
	}},
	{"batch-passes-the-stage", "", []edit{
		{"internal/log/sequencer/compress.go", "!compress && s.staged.Len() == 0", "!compress"},
	}},

	// Tokens.
	{"writers-lost-in-swap", "BUG_TABLE_LOST", []edit{
		{
			"internal/log/sequencer/dedupstate.go", "	l.at = end",
			"state := l.table.State; l.table = dedup.NewTable(h.limits); l.table.State = state; l.at = end",
		},
	}},
	{"duplicate-answered-at-once", "BUG_DUPLICATE_ANSWERED_AT_ONCE", []edit{
		{
			cutting, "	s.send(batch.Prepare(",
			"if len(s.records) == 0 && description == nil { earlier := s.decided.Len() - whole; all := slices.Clone(s.decided.Items()); for range all { s.decided.Pop() }; for i, sub := range all { if i < earlier { s.decided.Push(sub) } else { sub.reply(sub.answers, nil) } }; return }\ns.send(batch.Prepare(",
		},
	}},
	{"any-sequence-lands", "BUG_ANY_SEQUENCE", []edit{
		{"internal/log/dedup/draft.go", "case r.Sequence > next:", "case false:"},
		{"internal/log/sequencer/inbox.go", "case sequence != next:", "case sequence.Stream < next.Stream:"},
	}},
	{"forgotten-writer-is-new", "", []edit{
		{"internal/log/dedup/table.go", "w.pastEpoch = max(w.pastEpoch, past+1)", "if w.named { past++ } else { past = r.Epoch }; w.pastEpoch = max(w.pastEpoch, past)"},
	}},
	{"busy-writers-evict-answers", "", []edit{
		{"internal/log/dedup/table.go", "w.retain(min(keep, t.limits.Answers))", "if t.Len() > 2 { keep = 1 }; w.retain(min(keep, t.limits.Answers))"},
	}},
	{"full-table-evicts-writers", "", []edit{
		{"internal/log/dedup/table.go", "for idle(t.unnamed.oldest) &&", "for t.unnamed.bytes > t.limits.Bytes/4 || idle(t.unnamed.oldest) &&"},
	}},
	{"pipeline-goes-on", "", []edit{
		{"internal/log/dedup/draft.go", "case r.PipelineStart < stoppedBelow:", "case false:"},
	}},
	{"stop-is-not-in-the-table", "", []edit{
		{"internal/log/dedup/table.go", "w.stoppedBelow = r.Sequence + 1", ""},
	}},

	// The Go client, which only verify runs.
	{"epoch-outlives-its-log", "", []edit{
		{"client/identity.go", "LogId: bounds.LogId, Replays", "Replays"},
	}},
	{"idle-writer-keeps-its-epoch", "", []edit{
		{"client/identity.go", "return w.window != 0 &&", "return false &&"},
	}},
	{"unresolved-append-goes-to-the-next-log", "", []edit{
		{"client/writer.go", "w.failUnresolved(e)", ""},
	}},
	{"a-stranded-node-says-nothing", "", []edit{
		{"internal/serve/grpcapi/routing.go", "now = leave", "_ = leave"},
	}},

	// The chain.
	{"swap-ignores-the-version", "", []edit{
		{"internal/meta/metastore/chains.go", "append(txn.If, Pair{Key: headKey(name), Revision: version})", "txn.If"},
	}},
	{"hint-skips-a-version", "", []edit{
		{"internal/meta/metastore/chains.go", "if s.versions[h.Log] >= h.Since {", "if true {"},
	}},
	{"restart-resumes-segment", "BUG_RESTART_RESUMES", []edit{
		{"internal/log/sequencer/host.go", " && s.Incarnation == h.incarnation", ""},
	}},
	{"trim-drops-the-last-checkpoint", "", []edit{
		{"internal/control/repair/trim.go", "own != nil && own.CommitPoint().Checkpointed() {", "own != nil {"},
	}},
	{"late-sealer-panics", "", []edit{
		{"internal/control/handover/handover.go", "case end.Position < c.Trim &&", "case false &&"},
	}},
	{"deletion-does-not-seal", "", []edit{
		{"internal/control/controller/logs.go", "		if err != nil && open.Restored == nil {", "if false {"},
	}},

	// Cursors.
	{"cursor-set-below-the-floor", "", []edit{
		{"internal/meta/metastore/cursors.go", "*to < log.floor.position:", "false:"},
	}},
	{"trim-goes-by-the-mirror", "", []edit{
		{"internal/meta/metastore/cursors.go", "if floor == log.floor.position {", "if true {"},
	}},
	{"cursors-written-blindly", "", []edit{
		{"internal/meta/metastore/cursors.go", "s.commitChecked(t, txn)", "s.commitChecked(t, Txn{Then: txn.Then})"},
	}},
	{"late-cursor-change-lands", "", []edit{
		{"internal/meta/metastore/cursors.go", "case old.revision > began:", "case false:"},
	}},
	{"cursors-write-the-chain", "", []edit{
		{"internal/engine/cursors.go", "	return log.Chain, log.Chain.Unsettled()", "if err := log.Chain.Unsettled(); err != nil {\nreturn nil, err\n}\nreturn log.Chain, log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return &chain.Change{Head: c.Head}, nil })"},
	}},
	{"raised-limit-still-trims", "", []edit{
		{"internal/meta/chain/policy.go", "if p.Retain != c.Policy.Retain || p.Cursors != c.Policy.Cursors {", "if false {"},
	}},
	{"cancelled-trim-goes-on", "", []edit{
		{"internal/meta/chain/change.go", "change.Head.Overrule = c.Trim, 0, 0", "change.Head.Overrule = c.TrimTarget, 0, 0"},
	}},

	// Clocks.
	{"retention-by-own-clock", "", []edit{
		{"internal/control/repair/trim.go", "Retain(k.Elapsed(c),", "Retain(t.Since(c.Stopwatch.Began),"},
	}},
	{"age-from-the-sealers-clock", "", []edit{
		{"internal/meta/chain/age.go", "return max(0, elapsed-s.Stamp)", "return w.Began.Add(elapsed).Sub(s.Sealed)"},
	}},
	{"archiving-by-own-clock", "", []edit{
		{"internal/control/repair/plan.go", "c.Age(s, k.Elapsed(c))", "c.Age(s, k.Since(c.Stopwatch.Began))"},
	}},

	// When a handover begins.
	{"a-read-proves-the-store", "", []edit{
		{successor, "return d.logs.Store.CheckWritable(t)", "return d.logs.Store.Sync(t)"},
	}},
	{"a-swap-is-not-tried-first", "", []edit{
		{"internal/control/controller/preflight.go", "c.Swap.ID != s.preflight.passed", "false"},
	}},

	// The etcd protocol's members.
	{"etcd-member-founds-on-an-empty-disk", "", []edit{
		{"internal/meta/metastore/etcdcluster.go", "f.Name == node && f.Disk == disk", "f.Name == node"},
	}},
	{"etcd-member-keeps-its-membership-on-an-older-disk", "", []edit{
		{"node/datadir.go", "{&m.Members, &m.Etcd.Members}", "{&m.Members}"},
	}},
	{"member-has-no-floor", "", []edit{
		{"internal/meta/embedded/gate.go", "return log.Compare(g.floor.Last) < 0", "return false"},
	}},

	// Moves.
	{"switch-before-the-copy", "", []edit{
		{"internal/control/repair/move.go", "if k.fillable(m) || !s.Placement.Has(m) {", "if k.fillable(m) {"},
		{"internal/control/repair/move.go", "k.fill(t, w, s, reachable); err != nil {", "k.fill(t, w, s, reachable); err != nil && action == fill {"},
	}},
	{"repair-waits-for-ever", "", []edit{
		{"internal/control/repair/retry.go", "if b == nil || b.err == nil {", "if b.filledForNow() { return time.Hour } else if b == nil {"},
	}},
	{"late-copy-leaks", "", []edit{
		{"internal/control/repair/copy.go", "	if wrote {", "if wrote && false {"},
	}},
	{"move-ignores-the-version", "", []edit{
		{"internal/meta/chain/move.go", "old.Version+1 != next.Version", "old.Version == next.Version"},
	}},
	{"kept-copies-are-condemned", "", []edit{
		{"internal/meta/chain/move.go", "return !kept.Has(m) })", "return !kept.Has(m) || len(p.Members) != len(kept.Members) || !slices.Equal(p.Members, kept.Members) })"},
	}},

	// Losing the metadata store. The first two are how a restore once worked.
	{"restore-looks-only-where-the-backup-says", "", []edit{
		{"internal/recovery/walk.go", "	s.Moving = nil\n", "if s.Moving = nil; w.inKnown(s.Number, s.ID) != nil && length != endless { return assembly{stored: &stored{Extent: loglet.Extent{Tail: length}}} }\n"},
	}},
	{"restore-forgets-what-followed-the-backup", "", []edit{
		{"internal/recovery/walk.go", "last == nil || later(&s.description.Segment, last)", "w.known == nil && (last == nil || later(&s.description.Segment, last))"},
	}},
	{"rebuilds-take-turns-for-ever", "", []edit{
		{"internal/recovery/converge.go", "return ok && weighed == view", "return false && ok && weighed == view"},
	}},
	{"lost-batch-without-entries-is-not-given-up", "", []edit{
		{"internal/control/repair/loss.go", " || l.Batches > 0", ""},
	}},
	{"rebuild-does-without-a-silent-node", "", []edit{
		{"internal/recovery/tail.go", "names := slices.Clone(w.e.silent)", "var names []string"},
	}},
	{"restore-forgets-the-last-commit-points", "", []edit{
		{"internal/recovery/tail.go", "	end := w.committed(last)\n", "end := last.Beginning()\n"},
	}},
	{"intact-entries-are-given-up-unsaved", "", []edit{
		{"internal/recovery/walk.go", "	w.recordUnproven()\n", ""},
		{"internal/control/repair/unproven.go", "if end >= to || s.Unplaced() {", "if true {"},
	}},
	{"restore-does-without-two-machines", "", []edit{
		{"internal/recovery/missing.go", "len(missing) != 1", "len(missing) == 0 || len(missing) > 2"},
		{"internal/recovery/missing.go", "return name == missing })", "return name == missing || e.answered[name] == nil })"},
	}},
	{"restore-does-without-the-only-replica", "", []edit{
		{"internal/recovery/missing.go", " || !w.replicated(last.description) && w.mayHaveGoneOnAlone(&last.description.Segment)", ""},
	}},
	{"only-replica-moves-unannounced", "", []edit{
		{"internal/recovery/lone.go", "if next.Layout.Replicas > 1 {", "if true {"},
	}},
	{"seal-misses-what-a-restore-copied", "", []edit{
		{"internal/recovery/missing.go", "return w.replicate(last, original, a, commit, tail)", "return nil"},
	}},
	{"restore-believes-an-unvouched-disk", "", []edit{
		{"internal/recovery/missing.go", "!r.witness.Intact(req.Roster)", "false"},
	}},
	{"hidden-begin-wins-the-next-restore", "", []edit{
		{"internal/recovery/missing.go", "max(w.head.Attempts, w.e.epoch<<epochShift)", "w.head.Attempts"},
	}},
	{"second-restore-takes-back-an-entry", "", []edit{
		{"internal/recovery/missing.go", "case !w.tookOver(last):", "case false:"},
	}},
	{"restore-does-not-wait-for-the-last-node", "", []edit{
		{"internal/recovery/missing.go", "r.Since(r.lastAnswer) < lateNodeTimeout", "false"},
	}},
	{"restore-forgets-a-retirement", "", []edit{
		{"internal/recovery/rebuild.go", "n.Swept == 0 && record.State == metastore.Retired", "false"},
	}},
	{"node-takes-copies-unnoted", "", []edit{
		{"internal/engine/engine.go", "			n.Joining = true\n", ""},
	}},
	{"recovering-log-shows-what-is-not-committed", "", []edit{
		{"internal/recovery/tail.go", "{min(a.commit(), a.tail(1)), min(a.commit(), a.extent())}", "{a.tail(1)}"},
	}},
	{"recovering-log-believes-a-dropped-successor", "", []edit{
		{"internal/recovery/walk.go", "	w.setAsideUnproven()\n", ""},
	}},
	{"rebuilt-segment-ends-where-its-bytes-stop", "", []edit{
		{
			"internal/recovery/walk.go", "	found := w.locate(s, link.End.Offset)\n",
			"found := w.locate(s, link.End.Offset)\nif end, err := w.boundaryAt(&chain.Segment{ID: s.ID, Placement: s.Placement}, found.tail(1)); err == nil && end.Offset > 0 { s.End = &end }\n",
		},
	}},
	{"rebuilt-tail-stays-on-one-copy", "", []edit{
		{"internal/recovery/tail.go", "err = w.replicate(last, last.Placement, a, end.Offset, tail.Offset)", "_ = w.replicate"},
	}},
	{"rebuild-revives-a-deleted-log", "", []edit{
		{"internal/recovery/evidence.go", "	if l.deletedAt == nil {", "if true {"},
	}},
	{"rebuild-goes-by-number-after-a-gap", "", []edit{
		{"internal/recovery/lineage.go", "cmp.Compare(a.Era(), b.Era()), ", ""},
	}},
	{"copies-go-before-the-manifest-says-why", "", []edit{
		{"internal/control/repair/garbage.go", "k.BeforeDelete(t)", ""},
	}},
	{"rebuild-overlooks-vanished-copies", "", []edit{
		{"internal/recovery/inventory.go", "vanished := r.copies.Vanished()", "var vanished []uint64"},
	}},
	{"copy-goes-before-its-extent", "", []edit{
		{"internal/storage/disk/delete.go", "s.record(t)", ""},
	}},
	{"extents-settled-during-a-restore", "", []edit{
		{"internal/control/repair/scrub.go", " && !k.logs.Store.Holding()", ""},
	}},
	{"one-node-notes-why-a-shared-segment-goes", "", []edit{
		{"internal/control/repair/garbage.go", "err := k.BeforeSharedDelete(t);", "err := func() error { k.BeforeDelete(t); return nil }();"},
	}},
	{"rebuild-overlooks-a-lone-batch", "", []edit{
		{"internal/recovery/assemble.go", "first <= c.Lone &&", "false &&"},
	}},
	{"unfinished-restore-passes-for-a-cluster", "", []edit{
		{"internal/recovery/evidence.go", "e.remembers || found.manifest.Complete", "true"},
	}},
	{"restored-log-is-trimmed-unconfirmed", "", []edit{
		{"internal/engine/logs.go", " && !log.Chain.TrimPaused", ""},
	}},
	{"reader-keeps-its-place-through-a-rebuild", "", []edit{
		{"internal/log/gateway/read.go", "log.Chain.Rebuild != rebuild", "log.Chain.Rebuild != rebuild && false"},
	}},
	{"leftovers-pass-for-a-majority", "", []edit{
		{"internal/recovery/assemble.go", "size = len(groups(p)[0])", "_ = p"},
	}},
	{"cursor-is-set-on-a-recovering-log", "", []edit{
		{"internal/engine/cursors.go", "return log.Chain, log.Chain.Unsettled()", "return log.Chain, nil"},
	}},
	{"log-that-nobody-remembers-goes-on", "", []edit{
		{"internal/recovery/tail.go", "case len(w.records) == 0 &&", "case false &&"},
	}},
	{"rebuild-believes-an-older-disk", "", []edit{
		{"internal/recovery/tail.go", "len(w.e.uncompared) > 0", "false"},
	}},
	{"older-disk-is-compared-only-once", "", []edit{
		{"internal/recovery/compare.go", "return !slices.ContainsFunc(nodes,", "return i.comparedWith != nil || !slices.ContainsFunc(nodes,"},
	}},
	{"second-loss-keeps-the-first-end", "", []edit{
		{"internal/meta/chain/loss.go", "\topen.AcceptedEnd, open.Abandoned = &end,", "if open.AcceptedEnd != nil { end = *open.AcceptedEnd }\nopen.AcceptedEnd, open.Abandoned = &end,"},
	}},
	{"second-loss-keeps-the-first-gap", "", []edit{
		{"internal/meta/chain/loss.go", "return open.Abandoned + 1", "return open.Abandoned"},
	}},
	{"rebuild-makes-a-group-of-four", "", []edit{
		{"internal/recovery/assemble.go", "min(complete|1, replicas)", "min(complete, replicas)"},
		{"internal/recovery/assemble.go", "want = max(want, len(child.Members)) | 1", ""},
	}},
	{"unknown-disk-has-lost-data", "", []edit{
		{replica, " || m.Disk == 0 && m.Incarnation == 0", ""},
	}},
	{"rebuilt-copies-test-the-seal", "", []edit{
		{"internal/control/handover/audit.go", "len(members) > 0 &&", "false &&"},
	}},
	{"empty-node-is-the-whole-cluster", "", []edit{
		{"internal/recovery/evidence.go", " || !e.remembers && e.answered[n.Name] == nil", ""},
		{"internal/recovery/rebuild.go", "!e.remembers && slices.ContainsFunc(store.Nodes(), unknown)", "false && slices.ContainsFunc(store.Nodes(), unknown)"},
	}},

	// An operator's mix-ups, which only verify makes.
	{"node-runs-on-anothers-segments", "", []edit{
		{"node/labels.go", "case node != m.Node:", "case false:"},
	}},
	{"node-runs-on-a-namesakes-segments", "", []edit{
		{"node/labels.go", "case cluster != m.Cluster &&", "case false &&"},
	}},
	{"member-runs-on-anothers-data", "", []edit{
		{"internal/meta/embedded/wal.go", "case s.owner != 0 && s.owner != id:", "case false:"},
	}},
	{"any-backup-is-restored", "", []edit{
		{"node/restore.go", "if f.foreignTo(backup) {", "if false {"},
	}},
	{"any-cluster-deletes-in-an-archive", "", []edit{
		{"internal/loglets/archive/archive.go", "if err == nil && len(objects) > 0 {", "if false {"},
		{"internal/loglets/archive/notice.go", `if err := s.Claim(t, site, ""); err != nil {`, "if false {"},
	}},

	// Disks and zones.
	{"outage-is-damage", "", []edit{
		{"internal/storage/disk/badblock.go", "read(waryFile{file})", "read(file)"},
	}},
	{"bad-disk-unnoticed", "", []edit{
		{"internal/engine/disk.go", "	j := &e.disk\n", "j := new(diskJudge)\n"},
	}},
	{"bad-disk-never-repaired", "", []edit{
		{"internal/control/repair/view.go", "return k.peers.DiskFailedFor(p.Name) >= k.options.RepairAfter", "return false"},
	}},
	{"open-segment-stays-crowded", "", []edit{
		{"internal/control/controller/assess.go", "fault == nil && s.placer.Concentrated(open.Placement)", "false"},
	}},
	{"sealed-segment-stays-crowded", "", []edit{
		{"internal/control/repair/spread.go", "k.view.zoned && k.concentrated(group) >= 0", "false"},
	}},
	{"a-large-zone-takes-the-witnesses", "", []edit{
		{"internal/engine/witnesses.go", " || lopsided(serving)", ""},
	}},
	{"status-ignores-zones", "", []edit{
		{"internal/control/repair/redundancy.go", "if concentrated > 0 {", "if false {"},
	}},
	{"status-ignores-idle-logs", "", []edit{
		{"internal/engine/storagecheck.go", "if err == nil && !e.checked[check.storage] {", "if false {"},
	}},
	{"a-late-ping-costs-a-replica", "", []edit{
		{"internal/control/controller/assess.go", "p.Down && s.Since(p.Since) > timeouts.ReplicaLag", "true"},
	}},
	{"penalty-never-grows", "", []edit{
		{"internal/control/placement/penalty.go", "p.backoff = p.Next(at)", "p.backoff = MinBackoff"},
	}},
	{"a-sequencer-without-its-quorum-stays", "", []edit{
		{"internal/cluster/health/verdict.go", "p.Up && !t.CanServe(p, q) &&", "false &&"},
	}},
	{"a-node-that-was-away-votes-at-once", "", []edit{
		{"internal/cluster/health/verdict.go", "t.endpoint.Now().Before(t.abstainUntil)", "false"},
	}},
	{"saturation-is-blamed-on-the-sequencer", "", []edit{
		{"internal/cluster/health/capacity.go", "err == nil && result.Passed &&", "err == nil &&"},
	}},
	{"a-starved-sequencer-blames-its-link", "", []edit{
		{"internal/cluster/health/pressure.go", "t.self.stalled > starvedShare", "false"},
	}},
	{"a-nearly-full-disk-refuses-a-begin", "", []edit{
		{"internal/loglets/quorum/replica.go", "case req.From == 0:", "case false:"},
	}},
	{"a-nearly-full-disk-refuses-a-repair", "", []edit{
		{"internal/loglets/quorum/replica.go", "r.witness.Wake()\n		r.Store.WriteUrgently(req.Member.Copy", "r.witness.Wake()\nr.Store.Write(req.Member.Copy"},
	}},
	{"full-disks-get-one-segment-after-another", "", []edit{
		{"internal/control/controller/assess.go", "request == nil && s.noRoom()", "false"},
	}},
	{"a-sequencer-without-witnesses-replaces-its-successor", "", []edit{
		{"internal/control/controller/assess.go", "s.peers.Unwitnessed(s.Witnesses)", "false"},
	}},
	{"stale-view-takes-over", "", []edit{
		{"internal/cluster/health/verdict.go", "t.suspects(p) && t.outvoted(p, q)", "t.suspects(p)"},
	}},
}

// onlyFaults names the faults that verify is given for some bugs. A run of seconds draws too few to be sure of a rare one.
var onlyFaults = map[string]string{
	"restore-looks-only-where-the-backup-says": "lose-metadata,migrate,archive",
	"restore-forgets-what-followed-the-backup": "lose-metadata",
	"readers-have-no-budget":                   "greedy-neighbour",
	"stalled-readers-stay":                     "greedy-neighbour",
	"one-budget-for-all-logs":                  "greedy-neighbour",

	"a-stranded-node-says-nothing": "strand",

	"etcd-member-founds-on-an-empty-disk":               "etcd-wipe",
	"etcd-member-keeps-its-membership-on-an-older-disk": "etcd-roll-back",
	"member-has-no-floor":                               "etcd-roll-back",

	"node-runs-on-anothers-segments":    "swap-volumes",
	"member-runs-on-anothers-data":      "copy-member",
	"node-runs-on-a-namesakes-segments": "rehearsal",
	"any-backup-is-restored":            "rehearsal",
	"any-cluster-deletes-in-an-archive": "rehearsal",
}
