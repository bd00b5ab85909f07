package grpcapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// warnOfArchive fails if a destination would leave segments with one copy: in a directory, or anywhere if they have a mirror now.
// A bucket is not asked about otherwise, since its store keeps several copies itself.
func (s *Server) warnOfArchive(t *loop.Task, name string, to chain.Destination) error {
	if to.Protocol != api.ArchiveProtocol || to.Mirror != "" {
		return nil
	}
	log, err := s.Engine.Logs.Latest(t, name)
	if err == nil {
		err = s.Engine.Repairer.Check(log, to) // Nobody should be asked to confirm a URL that is no good.
	}
	if err != nil {
		return err
	}
	risk := fmt.Sprintf("without a mirror, %s will hold the only copy of what log %q archives, and one lost or deleted object there destroys entries", to.Location, name)
	for segment := range log.Chain.Segments.All() {
		if p := chain.DestinationOf(segment.Placement); p.Mirror != "" && !to.Holds(segment.Placement) {
			return unconfirmed("%s; segments that move there from %s also lose their mirror in %s", risk, p.Location, p.Mirror)
		}
	}
	if old := log.Chain.Policy.Archive; old.Mirror != "" {
		return unconfirmed("%s; its policy has had a mirror in %s", risk, old.Mirror)
	}
	if u, err := url.Parse(to.Location); err == nil && u.Scheme == "file" && log.Chain.Policy.Archive != to {
		return unconfirmed("%s", risk)
	}
	return nil
}

// warnOfArchivePolicy is warnOfArchive for a policy, which is not asked about a destination that it has already.
func (s *Server) warnOfArchivePolicy(t *loop.Task, name string, to chain.Destination) error {
	log, err := s.Engine.Logs.Latest(t, name)
	if err != nil || log.Chain.Policy.Archive == to {
		return err
	}
	return s.warnOfArchive(t, name, to)
}

// TakeArchives implements [api.AdminServer].
func (s *Server) TakeArchives(ctx context.Context, req *api.TakeArchivesRequest) (*api.TakeArchivesResponse, error) {
	return change(ctx, s, metastore.ArchiveChange, "", req, nil, func(t *loop.Task) (*api.TakeArchivesResponse, error) {
		claims, err := s.Engine.Repairer.ClaimArchives(t, "")
		owned := map[string][]repair.Claim{}
		for _, c := range claims {
			if c.Owner != "" && (req.From == "" || c.Owner == req.From) {
				owned[c.Owner] = append(owned[c.Owner], c)
			}
		}
		// An old backup may lead to an archive that no later restore knew of, and that an earlier ancestor therefore still owns.
		ancestors := s.Engine.Store.Restoration().Descent.Ancestors()
		stranger := func(owner string) bool { return !slices.Contains(ancestors, owner) }
		switch owners := slices.Sorted(maps.Keys(owned)); {
		case len(owners) > 1 && slices.ContainsFunc(owners, stranger):
			// One may be a live cluster, whose log a restore found in an archive that the two share.
			return nil, api.Errorf(api.Error_INVALID, "several clusters own segments, so name the one that is gone: %s", describeOwners(owned))
		case len(owners) > 0 && !req.Confirmed:
			return nil, unconfirmed("%s; if that cluster still runs, as it does during a rehearsal, this one will delete entries that it needs", describeOwners(owned))
		case len(owners) > 0:
			if err = s.Engine.Store.MarkAttempt(t); err == nil {
				for _, owner := range owners {
					_, failure := s.Engine.Repairer.ClaimArchives(t, owner)
					err = cmp.Or(err, failure)
				}
				s.Engine.Recorder.PublishTimelines(t)
			}
		case err == nil && req.Confirmed:
			// A late attempt that finds every archive taken succeeds, but vouches for nothing.
			if err = s.Engine.Store.CheckAttempt(t); api.AsError(err).GetCode() == api.Error_STALE {
				return &api.TakeArchivesResponse{}, nil
			}
		}
		if err == nil && req.Confirmed {
			s.Engine.Repairer.VouchOriginal(t)
		}
		return &api.TakeArchivesResponse{}, err
	})
}

// PurgeArchives implements [api.AdminServer].
func (s *Server) PurgeArchives(ctx context.Context, req *api.PurgeArchivesRequest) (*api.PurgeArchivesResponse, error) {
	return change(ctx, s, metastore.ArchiveChange, "", req, done, func(t *loop.Task) (*api.PurgeArchivesResponse, error) {
		garbage, err := s.Engine.Repairer.ArchivedGarbage(t)
		switch {
		case err != nil || len(garbage) == 0:
		case !req.Confirmed:
			err = unconfirmed("%d segments wait to be deleted from archives, such as %s; if this cluster runs on copies of another's disks, "+
				"or another on copies of this one's, deleting them now may destroy entries that the other needs", len(garbage), garbage[0].Location)
		default:
			if err = s.Engine.Store.CheckAttempt(t); err == nil {
				err = s.Engine.Repairer.Purge(t, garbage)
			}
		}
		return &api.PurgeArchivesResponse{}, err
	})
}

func describeOwners(owned map[string][]repair.Claim) string {
	const maxShown = 4
	var sentences []string
	for _, owner := range slices.Sorted(maps.Keys(owned)) {
		var parts []string
		for _, c := range owned[owner][:min(len(owned[owner]), maxShown)] {
			if c.Log == "" {
				parts = append(parts, "a deleted log in "+c.Location)
			} else {
				parts = append(parts, fmt.Sprintf("log %q in %s", c.Log, c.Location))
			}
		}
		if more := len(owned[owner]) - maxShown; more > 0 {
			parts = append(parts, fmt.Sprint(more, " more"))
		}
		if id, disputed := strings.CutSuffix(owner, chain.DisputedSuffix); disputed {
			sentences = append(sentences, fmt.Sprintf("a second cluster with the ID %s has disputed the segments of %s (as the owner %s)", id, strings.Join(parts, ", "), owner))
			continue
		}
		sentences = append(sentences, fmt.Sprintf("cluster %s owns the segments of %s", owner, strings.Join(parts, ", ")))
	}
	return strings.Join(sentences, "; ")
}
