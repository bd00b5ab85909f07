package recovery

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/ring"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A node lists pageCopies in one answer, for each of which it opens a file and reads two batches.
	pageCopies  = 16
	pageTimeout = 10 * time.Second
	// widest is far more stripes than any layout has.
	widest = 1 << 10
)

var (
	accountMethod = rpc.Method[rpc.Nothing, account]{Name: "rebuild.account", Lane: rpc.Bulk}
	copiesMethod  = rpc.Method[pageRequest, page]{Name: "rebuild.copies"}
)

// An account is what a node says besides its copies. Its one blob is the node's [Manifest].
type account struct {
	Disk uint64
	// Places are where the node knows protocols without members to keep data.
	Places []chain.Destination
	// Ring is what the node has as a holder. RingFailed is set if that could not be read.
	Ring       ring.Inventory
	RingFailed bool `cbor:",omitempty"`
	// Held says whose copies those in the ring are.
	Held []copyReport `cbor:",omitempty"`
	rpc.Payload
}

type pageRequest struct {
	// Incarnation is the process that is asked. Another may have another disk.
	Incarnation uint64
	// After is the ID of the last copy on the page before.
	After uint64
}

type page struct {
	Copies []copyReport
	More   bool
}

// A copyReport says what one file on a node's disk holds.
type copyReport struct {
	ID uint64
	disk.Contents
	// Segment is the ID that its batches carry, or zero if none can be read.
	Segment uint64
	// The copy holds every Width-th batch of the segment, from the one at offset Index on. The width
	// is one unless the segment is striped. It is zero if the copy has too few batches to show it.
	Index, Width loglet.Offset
	// Lone is set in their place if the copy has one batch, from the middle of a stripe. It is that batch's
	// offset in the segment. A seal leaves such a copy when it gives the last batch to a replica that had none.
	Lone loglet.Offset
	// Description is the encoded [chain.Description], if the copy has the first batch of its segment.
	Description []byte
	// Salvages is as in that description.
	Salvages int `cbor:",omitempty"`
	// Failed is set if a read failed for another reason than damage, so that it is worth asking again.
	Failed bool
	// Vanished is set if the node's record has the copy, and its file was gone. Such a copy is damaged too.
	Vanished bool
}

// An inventory is all that one incarnation of a node has said.
type inventory struct {
	disk     uint64
	manifest Manifest
	places   []chain.Destination
	copies   []copyReport
	ring     ring.Inventory
	held     []copyReport
	// incomplete is set if a read failed for another reason than damage, so that it is worth asking again.
	incomplete bool
	// comparedWith names the nodes that have had their chance to refute the disk. See compare.go.
	comparedWith []string
}

// intact reports whether the node still holds all that the lost chains had placed on it.
func (i *inventory) intact() bool { return i.manifest.Disk == i.disk }

func (r *Rebuilder) serveAccount(t *loop.Task, _ string, _ *rpc.Nothing) (*account, error) {
	if len(r.logs.Store.LastKept().Records) > 0 { // The rebuild may condemn any copy once this node has answered.
		if err := r.logs.Store.RestoreKept(t); err != nil {
			return nil, err
		}
	}
	a := &account{Disk: r.Recorder.disk, Payload: rpc.Payload{Blobs: [][]byte{r.manifest.encode()}}}
	a.Ring, a.Held, a.RingFailed = r.listRing(t)
	for _, protocol := range slices.Sorted(maps.Keys(r.logs.Protocols)) {
		locations := []string{""} // One that cannot be listed is a place that never answers.
		if lister, ok := r.logs.Protocols[protocol].(loglet.Lister); ok {
			locations = lister.Locations()
		} else if protocol == replicated || protocol == striped {
			continue
		}
		for _, location := range locations {
			a.Places = append(a.Places, chain.Destination{Protocol: protocol, Location: location})
		}
	}
	return a, nil
}

func (r *Rebuilder) serveCopies(t *loop.Task, _ string, req *pageRequest) (*page, error) {
	if req.Incarnation != r.peers.Get(r.Name).Incarnation {
		return nil, errors.New("the node has restarted")
	}
	vanished := r.copies.Vanished()
	ids := slices.Compact(slices.Sorted(slices.Values(append(r.copies.Copies(), vanished...))))
	next, _ := slices.BinarySearch(ids, req.After+1)
	ids = ids[next:]
	p := &page{Copies: make([]copyReport, min(len(ids), pageCopies)), More: len(ids) > pageCopies}
	return p, loop.Each(t, ids[:len(p.Copies)], func(t *loop.Task, i int, id uint64) error {
		p.Copies[i] = examine(t, r.copies, id)
		_, p.Copies[i].Vanished = slices.BinarySearch(vanished, id)
		return nil
	})
}

// A copySource is where a node keeps copies: its store, or its ring.
type copySource interface {
	Inspect(id uint64, done func(disk.Contents, error))
	Read(id uint64, from, to loglet.Offset, limit int, _ loglet.Priority, done func([][]byte, error))
}

// examine works out whose copy a file is from its first two batches that can be read. Their
// offsets in the segment, beside their offsets in the file, show which stripe it is.
func examine(t *loop.Task, copies copySource, id uint64) copyReport {
	report := copyReport{ID: id}
	var inner, outer []loglet.Offset
	for at := loglet.Offset(0); ; at++ {
		// A read that finds damage takes it out of the contents.
		contents, err := loop.Await(t, func(done func(disk.Contents, error)) { copies.Inspect(id, done) })
		report.Contents, report.Failed = contents, report.Failed || err != nil
		report.Damaged = contents.Damaged || report.Failed
		next := slices.IndexFunc(contents.Stored, func(recovering disk.Range) bool { return recovering.To > at })
		if next < 0 || len(inner) == 2 || report.Failed {
			break
		}
		at = max(at, contents.Stored[next].From)
		b, err := readCopy(t, copies, id, at)
		if err != nil {
			report.Failed = !errors.Is(err, disk.ErrDamaged)
			continue
		}
		report.Segment, inner, outer = b.Segment(), append(inner, at), append(outer, b.Start().Offset)
		if d, err := chain.ReadDescription(b); err == nil {
			report.Description, report.Salvages = b.Description(), d.Salvages
		}
	}
	switch {
	case len(inner) == 2:
		report.Width = (outer[1] - outer[0]) / (inner[1] - inner[0])
		report.Index = outer[0] - inner[0]*report.Width
	case len(inner) == 1 && inner[0] == 0:
		report.Index = outer[0]
	case len(inner) == 1 && inner[0] == outer[0]:
		report.Width = 1
	case len(inner) == 1:
		// Its commit point counts batches that it lacks, and those depend on the width.
		report.Lone, report.Stored, report.Commit = outer[0], []disk.Range{{From: inner[0], To: inner[0] + 1}}, 0
	default:
		report.Stored, report.Commit = nil, 0
	}
	return report
}

func readCopy(t *loop.Task, copies copySource, id uint64, at loglet.Offset) (batch.Batch, error) {
	raw, err := loop.Await(t, func(done func([][]byte, error)) { copies.Read(id, at, at+1, 1, loglet.Priority{}, done) })
	if err != nil {
		return nil, err
	}
	return batch.Intact(raw[0])
}

// takeInventory asks one incarnation of a node for all that it has.
func (r *Rebuilder) takeInventory(t *loop.Task, node string, incarnation uint64) (*inventory, error) {
	a, err := accountMethod.Call(t, r.Endpoint, node, &rpc.Nothing{}, pageTimeout)
	if err != nil {
		return nil, err
	}
	found := &inventory{disk: a.Disk, places: a.Places, ring: a.Ring, held: a.Held}
	if found.manifest, err = ReadManifest(slices.Concat(a.Blobs...)); err != nil {
		return nil, err
	}
	for more, after := true, uint64(0); more; {
		p, err := copiesMethod.Call(t, r.Endpoint, node, &pageRequest{incarnation, after}, pageTimeout)
		if err != nil {
			return nil, err
		}
		if p.More && len(p.Copies) == 0 || slices.ContainsFunc(p.Copies, func(c copyReport) bool { return max(c.Width, c.Index) > widest }) {
			return nil, errors.New("its list of copies is malformed")
		}
		found.copies, more = append(found.copies, p.Copies...), p.More
		if more {
			after = p.Copies[len(p.Copies)-1].ID
		}
	}
	found.incomplete = a.RingFailed || slices.ContainsFunc(found.copies, func(c copyReport) bool { return c.Failed })
	return found, nil
}

// A stored is one placement of a protocol without members.
type stored struct {
	loglet.Placement
	loglet.Extent
	description *chain.Description
	// remnantOf is the segment's ID, in the place of a description that is damaged.
	remnantOf uint64
	// foreign is set if another cluster owns it than those that the log has been in. That one may delete it.
	foreign bool
	// exact is unset if the placement may hold more.
	exact bool
	// unindexed is set for an archived copy without an index. Its batches are true, but it may be unfinished or half deleted.
	unindexed bool
	// noticed is set if its owner had given notice of its deletion.
	noticed bool
}

// listAtOnce is how many placements of one place are looked at together.
const listAtOnce = 16

// A listing is all that a place holds.
type listing struct {
	segments  []stored
	timelines []lineage.Timeline
}

// list returns what a place holds, even if it fails on some of that. An archive that is gone, by the operator's word, holds nothing.
func (r *Rebuilder) list(t *loop.Task, place chain.Destination, earlier listing) (listing, error) {
	if place.Protocol == api.ArchiveProtocol && slices.ContainsFunc(r.logs.Store.Restoration().Without, at(place.Location)) {
		return listing{}, nil
	}
	segments, failure := r.listSegments(t, place, earlier.segments)
	found := listing{segments, earlier.timelines}
	if archive, ok := r.logs.Protocols[place.Protocol].(lineage.Archive); ok && (failure == nil || len(segments) > 0) {
		timelines, err := archive.Timelines(t, place.Location)
		if failure = cmp.Or(failure, err); err == nil {
			found.timelines = timelines
		}
	}
	return found, failure
}

// listSegments takes over what an earlier listing had found out.
func (r *Rebuilder) listSegments(t *loop.Task, place chain.Destination, earlier []stored) ([]stored, error) {
	store := r.logs.Protocols[place.Protocol]
	lister, ok := store.(loglet.Lister)
	if !ok {
		return nil, errors.New("the protocol cannot list its segments")
	}
	placements, failure := lister.List(t, place.Location)
	if failure != nil && len(placements) == 0 {
		return earlier, failure
	}
	seen := map[uint64]stored{}
	for _, s := range earlier {
		seen[s.ID] = s
	}
	var all []stored
	for some := range slices.Chunk(placements, listAtOnce) {
		found := make([]stored, len(some))
		err := loop.Each(t, some, func(t *loop.Task, i int, p loglet.Placement) (err error) {
			p.Protocol = place.Protocol
			if seen[p.ID].exact {
				found[i] = seen[p.ID]
				return nil
			}
			// An archived segment is sealed, so it is no log's last. Only its own log waits for it, as for any that is missing.
			if found[i], err = inspect(t, store, p); !errors.Is(err, chain.ErrDamagedObject) && !errors.Is(err, blob.ErrNotFound) {
				return err
			}
			err = nil
			if found[i].remnantOf = seen[p.ID].remnantOf; found[i].remnantOf == 0 {
				found[i].remnantOf, err = identify(t, store, found[i])
			}
			return err
		})
		failure = cmp.Or(failure, err)
		all = append(all, slices.DeleteFunc(found, func(s stored) bool { return s.description == nil && s.remnantOf == 0 })...)
	}
	if archive, ok := store.(chain.Archive); ok {
		notices, err := archive.Notices(t, place.Location)
		failure = cmp.Or(failure, err)
		for i := range all {
			all[i].noticed = notices[all[i].ID]
		}
	}
	return all, failure
}

// inspect returns what it has found out about a placement of a [loglet.Lister], even if it fails.
func inspect(t *loop.Task, store loglet.Store, p loglet.Placement) (stored, error) {
	extent, failure := store.(loglet.Lister).Inspect(t, p)
	found := stored{Placement: p, Extent: extent, unindexed: errors.Is(failure, blob.ErrNotFound)}
	if extent.Tail == 0 {
		return found, failure
	}
	raw, err := store.Read(t, p, loglet.Range{To: 1, Limit: 1})
	if err != nil {
		return found, err
	}
	first, err := batch.Intact(raw[0])
	if err == nil {
		found.description, err = chain.ReadDescription(first)
	}
	if _, owned := store.(chain.Archive); owned && err == nil {
		archived := chain.ArchivedOf(p)
		archived.Log = found.description.Log
		found.Placement = archived.At(p.ID, p.Location)
	}
	if owned, ok := store.(lineage.Archive); ok && err == nil {
		found.foreign, err = owned.Foreign(t, found.Placement)
	}
	found.exact = failure == nil && err == nil
	return found, cmp.Or(failure, err)
}

// identify returns the segment ID that the intact batches of a placement carry, or zero if it has none.
func identify(t *loop.Task, store loglet.Store, found stored) (segment uint64, _ error) {
	if found.Tail == 0 {
		return 0, nil
	}
	held, err := loglet.Held(t, store, found.Placement, 1)
	if err != nil || len(held) == 0 {
		return 0, err
	}
	raw, err := store.Read(t, found.Placement, loglet.Range{From: held[0].From, To: held[0].From + 1, Limit: 1})
	if err != nil {
		return 0, err
	}
	if b, err := batch.Intact(raw[0]); err == nil {
		segment = b.Segment()
	}
	return segment, nil
}
