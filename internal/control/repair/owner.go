package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A restored cluster reads its archives, but the cluster that it was restored from still owns them: see
// [chain.Archive]. Only an operator knows whether that one is gone for good, or whether this is a rehearsal.

func ownerAdvice(other *chain.NotOwnerError) string {
	if other.Disputed() {
		return finding.EndDispute
	}
	return "if that cluster is gone for good, see 'switchyard metadata take-archives'"
}

// A logPlace is one log's part of a destination.
type logPlace struct {
	chain.Destination
	log uint64
}

// A placeUse says what a log has to do with a place. The record of its owner outlives its segments.
type placeUse int

const (
	pastUse placeUse = iota
	futureUse
	// garbageUse is that of a place where the log has nothing but garbage.
	garbageUse
	presentUse
)

// A Claim is the outcome of claiming one log at one location.
type Claim struct {
	// Log is its name, or empty if it has been deleted.
	Log, Location string
	// Owner is the other cluster that has it, or is empty if this one does.
	Owner string
}

// ClaimArchives claims each log wherever it has segments or garbage, is to have segments, or has had some. It takes over
// those that the cluster named from owns, if any is named. It goes on past a location that fails.
//
// A location that a log has only used in the past, even if garbage is left there, may have been closed for good, so its failure is no error. If nobody
// ever claimed a location that holds no segment, it goes with whichever owner is named, and counts as one more only if there is no other.
func (k *Repairer) ClaimArchives(t *loop.Task, from string) ([]Claim, error) {
	places, uses, err := k.ownedPlaces(t)
	if err != nil {
		return nil, err
	}
	names := map[uint64]string{}
	for _, c := range k.logs.Store.Chains() {
		names[c.ID] = c.Name
	}
	var claims, unclaimed []Claim
	for some := range slices.Chunk(places, deletesAtOnce) {
		err = cmp.Or(loop.Each(t, some, func(t *loop.Task, _ int, place logPlace) error {
			claim, err := Claim{Log: names[place.log], Location: place.Location}, k.claim(t, place, from)
			if other, ok := errors.AsType[*chain.NotOwnerError](err); ok {
				claim.Owner, err = other.Owner, nil
			}
			if from != "" && claim.Owner == chain.UnknownOwner && uses[place] < garbageUse {
				claim.Owner, err = "", k.claim(t, place, chain.UnknownOwner)
			}
			switch {
			case err != nil && uses[place] != pastUse && uses[place] != garbageUse:
				return fmt.Errorf("%s: %w", place.Location, err)
			case err != nil:
				k.logger.Warn("an archive that a log no longer uses cannot be claimed", "log", claim.Log, "location", place.Location, "error", err)
			case claim.Owner == chain.UnknownOwner && uses[place] < garbageUse:
				unclaimed = append(unclaimed, claim)
			default:
				claims = append(claims, claim)
			}
			return nil
		}), err)
	}
	if !slices.ContainsFunc(claims, func(c Claim) bool { return c.Owner != "" }) {
		claims = append(claims, unclaimed...)
	}
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Log, b.Log), cmp.Compare(a.Location, b.Location)) })
	return claims, err
}

// Reserve claims a log at a destination that it has yet to use, so that no cluster restored from a backup of
// this one gets there first. It does not wait. If it fails, the first segment that is moved there tries again.
func (k *Repairer) Reserve(c *chain.Chain, to chain.Destination) {
	for _, place := range k.placesAt(to, c.ID) {
		k.Go(func(t *loop.Task) { _ = k.claim(t, place, "") })
	}
}

func (k *Repairer) claim(t *loop.Task, place logPlace, from string) error {
	site := chain.Archived{Log: place.log}.At(0, place.Location)
	return k.logs.Protocols[place.Protocol].(chain.Archive).Claim(t, site, from)
}

// placesAt lists a log's part of each of a destination's locations, if they have owners.
func (k *Repairer) placesAt(d chain.Destination, log uint64) (places []logPlace) {
	if _, owned := k.logs.Protocols[d.Protocol].(chain.Archive); !owned {
		return nil
	}
	for _, location := range []string{d.Location, d.Mirror} {
		if location != "" {
			places = append(places, logPlace{chain.Destination{Protocol: d.Protocol, Location: location}, log})
		}
	}
	return places
}

// ownedPlaces reads the chains before the garbage, which is the order in which a placement passes through them.
func (k *Repairer) ownedPlaces(t *loop.Task) (places []logPlace, uses map[logPlace]placeUse, _ error) {
	store, found := k.logs.Store, map[logPlace]placeUse{}
	add := func(d chain.Destination, log uint64, use placeUse) {
		for _, place := range k.placesAt(d, log) {
			found[place] = max(found[place], use)
		}
	}
	if err := cmp.Or(store.Sync(t), store.Inventoried()); err != nil {
		return nil, nil, err
	}
	for _, c := range store.Chains() {
		add(c.Migration.Destination, c.ID, pastUse)
		for _, location := range c.Inherited {
			add(chain.Destination{Protocol: api.ArchiveProtocol, Location: location}, c.ID, pastUse)
		}
		add(c.Policy.Archive, c.ID, futureUse)
	}
	for c, s := range k.Segments(t) {
		add(k.migrationTarget(c, s), c.ID, futureUse) // A log that is recovering begins no move.
		for _, p := range s.Placements() {
			use := presentUse
			if s.Moving != nil && p.ID == s.Moving.ID && p.ID != s.Placement.ID {
				use = futureUse
			}
			add(chain.DestinationOf(p), chain.ArchivedOf(p).Log, use)
		}
	}
	if err := store.SortGarbage(t); err != nil {
		return nil, nil, err
	}
	garbage, err := store.Garbage(t, metastore.Shared)
	for _, g := range garbage {
		for _, place := range k.placesAt(chain.DestinationOf(g.Placement), chain.ArchivedOf(g.Placement).Log) {
			if found[place] == futureUse {
				found[place] = presentUse
			}
			found[place] = max(found[place], garbageUse)
		}
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b logPlace) int {
		return cmp.Or(cmp.Compare(a.Location, b.Location), cmp.Compare(a.log, b.log))
	}), found, err
}

// Warnings says if this node leaves garbage in an archive because another cluster owns it, or may need it.
func (k *Repairer) Warnings() []finding.Finding {
	if k.notOwned == nil {
		return k.withheldWarnings()
	}
	return finding.ArchiveNotOwned.Only(k.notOwned.Location, k.notOwned.Owner, ownerAdvice(k.notOwned))
}
