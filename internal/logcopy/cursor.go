package logcopy

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/client"
)

// A copier holds its source's trims with a cursor, whose name has the target's address and the target's ID:
//
//	PRINCIPAL.copy-ADDRESS-ID        of a standby, a fork, or a backup that has been followed
//	PRINCIPAL.copy-ADDRESS-ID-once   of any other backup, while a run lasts
//	PRINCIPAL.copy-ADDRESS-new       of a target that is being made, and has no ID yet
//	PRINCIPAL.copy-ADDRESS           as version 0.2.0 named it
//
// An address alone does not tell copies apart: two machines may use one path, a volume may not be mounted, and a deleted standby's
// name may be used again. Nor does an ID alone, since a backup's folder or a standby's cluster may have been cloned.
// A copier moves or removes only the cursors of a target that it has found, so no other copy's hold depends on it.
const (
	onceSuffix = "-once"
	newSuffix  = "-new"
)

// An identity tells a target from every other that has, or once had, its address.
type identity struct {
	// ids is sorted, and the first names the cursor. A backup has several if copiers began it at once.
	ids []string
	// inherits is set if a cursor that is named for the address alone may be this target's.
	inherits bool
}

// A hold is a copier's dealings with the cursors of its source.
type hold struct {
	source Source
	warn   func(error)
	// address is the target's, and isBackup says what kind that is.
	address  string
	isBackup bool
	identity identity

	// seen has the positions of the principal's cursors at the last look, and prefix begins all their names.
	seen   map[string]uint64
	prefix string
	// name is the cursor that the copier moves. If that is lasting, it stays for the next copier. The passing ones go when the run ends.
	name    string
	lasting bool
	passing []string
}

func (h *hold) look(ctx context.Context) (err error) {
	h.prefix, h.seen, err = h.source.cursors(ctx)
	return err
}

func (h *hold) nameFor(address string) string {
	return fmt.Sprintf("%s%.6x", h.prefix, sha256.Sum256([]byte(address)))
}

// reserve holds the source for a target that is about to be made.
func (h *hold) reserve(ctx context.Context, position uint64) error {
	name := h.nameFor(h.address) + newSuffix
	if _, exists := h.seen[name]; !exists {
		h.passing = append(h.passing, name)
	}
	return h.source.hold(ctx, name, position)
}

// own returns the cursors of the target, which ends at a position, that were there at the last look.
// It reports whether one of them is of the kind that a follower of a backup leaves.
func (h *hold) own(end uint64) (names []string, followed bool) {
	base := h.nameFor(h.address)
	add := func(name string, follows bool) {
		if _, exists := h.seen[name]; exists {
			names, followed = append(names, name), followed || follows
		}
	}
	for _, id := range h.identity.ids {
		add(base+"-"+id, true)
		add(base+"-"+id+onceSuffix, false)
	}
	add(base+newSuffix, false)
	// No copier moves a cursor beyond its target's end, so a cursor that is further on is another copy's.
	if h.identity.inherits && h.seen[base] <= end {
		add(base, true)
		add(h.nameFor("once "+h.address), false)
	}
	return names, followed
}

// claim puts the target's cursor at a position. Only then does it remove the target's other cursors, so the source is held throughout.
//
// A log records whether it follows its source, but a backup may be brought up to date in either way, even at the same time.
// So a single run of a backup has a cursor of its own kind. If the backup has a follower's cursor, the run moves that one instead.
func (h *hold) claim(ctx context.Context, position uint64) error {
	others, followed := h.own(position)
	others = append(others, h.passing...)
	h.name, h.lasting = h.nameFor(h.address)+"-"+h.identity.ids[0], h.lasting || h.isBackup && followed
	if h.isBackup && !h.lasting {
		h.name += onceSuffix
	}
	if h.lasting {
		h.passing = nil
	} else {
		h.passing = append(h.passing, h.name)
	}
	if err := h.source.hold(ctx, h.name, position); err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(name string) bool { return name == h.name })
	if h.release(ctx, others...) && !h.lasting {
		h.passing = []string{h.name}
	}
	return nil
}

// move puts the cursor at a position up to which the target has been confirmed.
func (h *hold) move(ctx context.Context, position uint64) error {
	if len(h.identity.ids) == 1 {
		return h.source.hold(ctx, h.name, position)
	}
	// A copier that had not yet seen the first ID may have set a cursor under another, and been killed.
	if err := h.look(ctx); err != nil {
		return err
	}
	return h.claim(ctx, position)
}

// release removes some cursors, and reports whether all are gone.
func (h *hold) release(ctx context.Context, names ...string) bool {
	gone := true
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if err := h.source.release(ctx, name); err != nil && !errors.Is(err, client.ErrNoSuchLog) {
			h.warn(fmt.Errorf("cursor %s may still hold back the source's trims, until 'switchyard cursor delete': %w", name, err))
			gone = false
		}
	}
	return gone
}

// warnOfNamesakes names the cursors that have the target's address or its ID, but not both. Only an operator can tell whether their copies are gone.
func (h *hold) warnOfNamesakes(end uint64) {
	own, _ := h.own(end)
	for _, name := range slices.Sorted(maps.Keys(h.seen)) {
		if !slices.Contains(own, name) && (strings.HasPrefix(name, h.nameFor(h.address)) || strings.HasSuffix(name, "-"+h.identity.ids[0])) {
			h.warn(fmt.Errorf("cursor %s holds the source's trims at position %d for another copy with this one's address or ID; "+
				"check that the right volume is mounted, and if that copy is gone, run 'switchyard cursor delete'", name, h.seen[name]))
		}
	}
}
