package repair

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An archive is read so rarely that an object which a lifecycle rule has removed, or a file server
// has corrupted, could go unnoticed until the day on which it is needed. So each archived segment's
// caretaker scrubs it. Damage is recorded in the chain, as it is for a copy on a disk: the segment
// is no longer whole, status says so, and the fill action writes it again from its mirror.

// scrubArchives reads this node's share of the archived segments once in every period.
func (k *Repairer) scrubArchives(t *loop.Task) {
	k.logs.Store.AwaitLoaded(t)
	self, _ := k.logs.Store.Node(k.Name)
	k.archiveRound = &rota{period: k.options.ScrubArchiveEvery, done: t.Now()}
	k.archiveRound.resume(t, self.ScrubbedArchives)
	k.archiveRound.run(t, func(due func(id uint64) bool) {
		for c, s := range k.segments(t, func(_ *chain.Chain, s *chain.Segment) bool {
			return s.Whole && k.isArchive(s.Placement.Protocol) && due(s.Placement.ID) && k.caretaker(s) == k.Name
		}) {
			if w := k.logStates[k.logs.Get(c.Name)]; w != nil && w.Chain.ID == c.ID && w.has(s) {
				k.scrubArchived(t, w, s)
			}
		}
	})
}

func (k *Repairer) scrubArchived(t *loop.Task, w *logState, s *chain.Segment) {
	k.payForScrub(t, s.End.Bytes*uint64(len(chain.Sites(s.Placement))))
	store := k.logs.Protocols[s.Placement.Protocol]
	err := store.Fill(t, s.Placement.Of(s.ID), s.End.Offset, lacking)
	for _, site := range chain.Sites(s.Placement) {
		if err == nil && strings.HasPrefix(site.Location, "file:") { // What this node has read may lie beneath its own bare mount point.
			err = k.anyReads(t, w, s, site)
		}
	}
	// A segment that was trimmed or moved meanwhile is expected to be gone.
	if err != nil && w.has(s) {
		k.logger.Warn("an archived segment is damaged, or cannot be read", "log", w.Name(), "segment", s.Number, "error", err)
		k.revise(t, w, []*chain.Segment{s.Revised(func(s *chain.Segment) { s.Whole = false })})
	}
}

// payForScrub waits until so many bytes are within the rate. The scrub and the copying take turns at that, so each of
// the scrub's turns is only as large as what was copied since its last, or else too short to hold anything up.
func (k *Repairer) payForScrub(t *loop.Task, bytes uint64) {
	const turnsPerSecond = 64
	for copied := k.Copied; bytes > 0; {
		turn := min(bytes, max(k.Copied-copied, k.options.Rate/turnsPerSecond, 1))
		k.Scrubbed, copied, bytes = k.Scrubbed+turn, k.Copied, bytes-turn
		t.Sleep(k.spend(turn))
	}
}

// damagedInArchive reports whether the last scrub of an archived segment failed, and no repair has succeeded since.
func (k *Repairer) damagedInArchive(s *chain.Segment) bool {
	return !s.Whole && s.End != nil && !s.Empty() && k.isArchive(s.Placement.Protocol)
}

// describeDamage is the problem for the first of some segments that are damaged in an archive. The chain does not say why a scrub
// failed, so this never offers to accept a loss. The segment's caretaker does that, if its repair finds batches missing at every location.
func describeDamage(c *chain.Chain, s *chain.Segment, count int) finding.Finding {
	var others string
	if count > 1 {
		others = fmt.Sprintf(", as are %d more segments", count-1)
	}
	if p := chain.DestinationOf(s.Placement); p.Mirror != "" {
		return finding.MirroredArchiveDamaged.With(c.Name, s.Start, s.End.Position, others, p.Location, p.Mirror)
	}
	return finding.ArchiveDamaged.With(c.Name, s.Start, s.End.Position, others, s.Placement.Location, s.Placement.ID)
}

func (k *Repairer) inArchive(p loglet.Placement) bool {
	_, ok := k.logs.Protocols[p.Protocol].(chain.Archive)
	return ok
}

// doubtLoss marks the failure to read a batch as [chain.ErrOutOfReach] unless the other nodes fail too, and each location knows the log.
// To a node that lacks an archive's mount, every object there is missing.
func (k *Repairer) doubtLoss(t *loop.Task, s *chain.Segment, at loglet.Offset, failure error) error {
	archive, archived := k.logs.Protocols[s.Placement.Protocol].(chain.Archive)
	if !archived || errors.Is(failure, chain.ErrOutOfReach) {
		return failure
	}
	if k.othersCannotRead(t, s, []loglet.Offset{at}) != nil {
		return fmt.Errorf("%w for this node, though perhaps not for others: %w", chain.ErrOutOfReach, failure)
	}
	for _, site := range chain.Sites(s.Placement) {
		if err := archive.FindOwner(t, site); err != nil {
			return fmt.Errorf("%w: %w", chain.ErrOutOfReach, err)
		}
	}
	// A command that claims the log may have put its record into a bare mount point.
	return fmt.Errorf("%w; if the archive is a directory, see that it is mounted", failure)
}

// archivesOutOfReach says which of a placement's locations fail or do not know the log, and why.
func (k *Repairer) archivesOutOfReach(t *loop.Task, p loglet.Placement) string {
	archive, archived := k.logs.Protocols[p.Protocol].(chain.Archive)
	if !archived {
		return ""
	}
	var failures []string
	for _, site := range chain.Sites(p) {
		if err := archive.FindOwner(t, site); err != nil {
			failures = append(failures, fmt.Sprintf("%s is out of reach (%v)", site.Location, err))
		}
	}
	return strings.Join(failures, ", and ")
}

// giveWayEvery is how often a move to or from an archive looks whether it holds up a repair.
const giveWayEvery = 10 * time.Second

var errGaveWay = errors.New("the move has given way to a repair")

// carryOrGiveWay is [Repairer.carry]. But a slow archive may take hours over one segment, so a move to or from an archive
// is dropped, to be taken up again later, if this node has copies to replace. A replacement that has already failed
// does not count, since it may need the room that archiving frees.
func (k *Repairer) carryOrGiveWay(t *loop.Task, w *logState, s *chain.Segment, action action) (*chain.Segment, error) {
	if action != relocate || !k.inArchive(s.Placement) && !k.inArchive(*s.Moving) {
		return k.carry(t, w, s, action)
	}
	moving := loop.Spawn(t, func(t *loop.Task) (*chain.Segment, error) { return k.carry(t, w, s, action) })
	for !moving.DoneWithin(t, giveWayEvery) {
		for c, other := range k.segments(t, func(_ *chain.Chain, s *chain.Segment) bool { return k.UnderReplicated(s) }) {
			log := k.logStates[k.logs.Get(c.Name)]
			if log != nil && k.caretaker(other) == k.Name && log.retryState(other) == nil && k.nextAction(log, other) == replace {
				moving.Cancel()
				k.condemnLateWrites(t, w, s.Number, *s.Moving)
				return nil, errGaveWay
			}
		}
	}
	return moving.Wait(t)
}
