package chain

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An Archive is a store that keeps data where more than one cluster can reach it. Two clusters that were restored
// from one backup have the same logs, with the same placements, and each would delete what the other still needs.
//
// So at each location one cluster owns each log: the first that claims it there. Any cluster may read the
// log's data. To any but the owner, a Fill that has something to write and a Delete fail with a [NotOwnerError].
type Archive interface {
	// PlaceLog is [loglet.Store.Place] for a segment of one log, at a destination that may have a mirror.
	PlaceLog(log uint64, to Destination) (loglet.Placement, error)
	// Claim makes this cluster the owner of a placement's log at the placement's one location, if that has no
	// owner or has the one that is named. If it has another, the error is a [NotOwnerError]. The ID is ignored.
	Claim(t *loop.Task, site loglet.Placement, from string) error
	// FindOwner fails unless a placement's one location has a record of the log's owner, as it does from before its first segment on.
	FindOwner(t *loop.Task, site loglet.Placement) error
	// Confirm makes a placement durable at its one location.
	Confirm(t *loop.Task, site loglet.Placement) error
	// GiveNotice says at a placement's one location that this cluster means to delete the placement, unless that has been said. It returns
	// when notice was first given, or zero if there is nothing to delete. Only the owner may, and a takeover withdraws all of the log's notices.
	GiveNotice(t *loop.Task, site loglet.Placement, now time.Time) (time.Time, error)
	// Notices returns the IDs of the placements that have a notice at a location.
	Notices(t *loop.Task, location string) (map[uint64]bool, error)
	// Object takes a log away from every cluster with this one's ID, if they own it at a location where the placement has a notice.
	// It returns a [NotOwnerError] if that has been done, by this call or an earlier one.
	Object(t *loop.Task, site loglet.Placement) error
	// Probe keeps an object with a fresh ID at a placement's one location while it calls check, and FindProbe fails unless that is there.
	Probe(t *loop.Task, site loglet.Placement, check func(id uint64) error) error
	FindProbe(t *loop.Task, site loglet.Placement, id uint64) error
}

// ErrDamagedObject means that an archive has answered, with bytes that fail their checksum or are another segment's.
var ErrDamagedObject = errors.New("the object is damaged")

// ErrOutOfReach means that one of an archive's locations has stalled, or refused a request. Nothing shows that it has lost anything.
var ErrOutOfReach = errors.New("the archive is out of reach")

// UnknownOwner stands for the owner of an inherited log whose record is lost. Only an operator takes the log from that.
const UnknownOwner = "unknown"

// DisputedSuffix follows the owner's ID after an objection, which shows that two clusters have that ID. Only an operator takes the log back.
const DisputedSuffix = "-disputed"

// A NotOwnerError says that another cluster owns a log at a location.
type NotOwnerError struct{ Location, Owner string }

// Disputed reports whether no cluster owns the log, because one has objected to a deletion.
func (e *NotOwnerError) Disputed() bool { return strings.HasSuffix(e.Owner, DisputedSuffix) }

func (e *NotOwnerError) Error() string {
	if e.Disputed() {
		return fmt.Sprintf("two clusters that run on copies of the same disks disagree on this log's segments in %s", e.Location)
	}
	return fmt.Sprintf("cluster %s owns this log's segments in %s", e.Owner, e.Location)
}

// Archived is what a placement in an archive has in its Private field.
type Archived struct {
	// Log is the ID of the log.
	Log uint64
	// Mirror is a second location with the same data, if there is one.
	Mirror string
	// Stamped is set if the objects have format 5, in which each batch is stamped with its placement. Otherwise they have format 4.
	Stamped bool
	// Wide is set as well if they have format 6, whose batches may hold what only cluster version 3 writes, such as wide digests.
	Wide bool
	// Columns is set as well if they have format 7, whose batches may have tags or be compressed.
	Columns bool
}

// These begin the Private field of a placement in formats 5, 6 and 7.
const stampedPrefix, widePrefix, columnsPrefix = "5:", "6:", "7:"

// At returns the placement of a segment at a location.
func (a Archived) At(id uint64, location string) loglet.Placement {
	private := fmt.Sprintf("%x %s", a.Log, a.Mirror)
	if a.Columns {
		private = columnsPrefix + private
	} else if a.Wide {
		private = widePrefix + private
	} else if a.Stamped {
		private = stampedPrefix + private
	}
	return loglet.Placement{Protocol: api.ArchiveProtocol, ID: id, Location: location, Private: private}
}

// ArchivedOf is the inverse of [Archived.At]. It is zero for a placement of any other protocol.
func ArchivedOf(p loglet.Placement) Archived {
	if p.Protocol != api.ArchiveProtocol {
		return Archived{}
	}
	private, stamped := strings.CutPrefix(p.Private, stampedPrefix)
	private, wide := strings.CutPrefix(private, widePrefix)
	private, columns := strings.CutPrefix(private, columnsPrefix)
	digits, mirror, _ := strings.Cut(private, " ")
	log, _ := strconv.ParseUint(digits, 16, 64)
	return Archived{Log: log, Mirror: mirror, Stamped: stamped || wide || columns, Wide: wide || columns, Columns: columns}
}

// DestinationOf says where a placement is.
func DestinationOf(p loglet.Placement) Destination {
	return Destination{Protocol: p.Protocol, Location: p.Location, Mirror: ArchivedOf(p).Mirror}
}

// Sites returns p as it would be with each of its locations alone.
func Sites(p loglet.Placement) []loglet.Placement {
	a := ArchivedOf(p)
	if a.Mirror == "" {
		return []loglet.Placement{p}
	}
	p.Private = Archived{Log: a.Log, Stamped: a.Stamped, Wide: a.Wide, Columns: a.Columns}.At(p.ID, p.Location).Private
	mirror := p
	mirror.Location = a.Mirror
	return []loglet.Placement{p, mirror}
}

// ErrNotMounted means that a segment cannot be deleted from a directory, since that is missing or empty.
var ErrNotMounted = errors.New("a segment may still be in the archive")
