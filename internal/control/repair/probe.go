package repair

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A URL may lead to another directory on each machine. That another node reads a segment there does not rule this out,
// since it may have written the same objects itself in an earlier attempt. So before any copy is given up for an archive,
// every node that is up must see an object whose name has only just been drawn.

// proofLasts spares a run of small segments a probe each.
const proofLasts = 10 * time.Second

// A proof is when a probe succeeded, and how often the view had changed by then.
type proof struct {
	at      time.Time
	changes int
}

type probe struct {
	Site loglet.Placement
	ID   uint64
}

var probeMethod = rpc.Method[probe, rpc.Nothing]{Name: "repair.probe"}

// proveShared fails if a placement is in an archive that some node does not see.
func (k *Repairer) proveShared(t *loop.Task, site loglet.Placement) error {
	maps.DeleteFunc(k.probed, func(_ string, p proof) bool { return t.Since(p.at) > proofLasts || p.changes != k.view.changes })
	archive, ok := k.logs.Protocols[site.Protocol].(chain.Archive)
	if _, proven := k.probed[site.Location]; !ok || proven {
		return nil
	}
	others, now := k.others(), proof{t.Now(), k.view.changes}
	if len(others) == 0 && len(k.logs.Store.StorageNodes()) > 1 {
		return fmt.Errorf("no other node is up to show that it sees %s", site.Location)
	}
	err := archive.Probe(t, site, func(id uint64) error {
		return loop.Each(t, others, func(t *loop.Task, _ int, name string) error {
			if _, err := probeMethod.Call(t, k.Endpoint, name, &probe{site, id}, verifyTimeout); err != nil {
				return fmt.Errorf("%s does not see what %s writes to %s: %w", name, k.Name, site.Location, err)
			}
			return nil
		})
	})
	if err == nil {
		k.probed[site.Location] = now
	}
	return err
}

// mendsArchive reports whether p is in an archive, and is where a segment is already.
func (k *Repairer) mendsArchive(s *chain.Segment, p loglet.Placement) bool {
	return k.inArchive(p) && p.ID == s.Placement.ID
}

// allRead fails unless every other node that is up reads a segment's last batch at one location.
// It writes nothing, so it serves for an archive that is full or read-only, and whose objects an operator has put back.
func (k *Repairer) allRead(t *loop.Task, w *logState, s *chain.Segment, site loglet.Placement) error {
	return loop.Each(t, k.others(), func(t *loop.Task, _ int, name string) error { return k.reads(t, name, w, s, site) })
}

// anyReads is like [Repairer.allRead], but one of those nodes is enough.
func (k *Repairer) anyReads(t *loop.Task, w *logState, s *chain.Segment, site loglet.Placement) (err error) {
	for _, name := range k.others() {
		if err = k.reads(t, name, w, s, site); err == nil {
			break
		}
	}
	return err
}

func (k *Repairer) reads(t *loop.Task, name string, w *logState, s *chain.Segment, site loglet.Placement) error {
	there := *s
	there.Placement, there.Moving = site, nil
	if _, err := verifyMethod.Call(t, k.Endpoint, name, &there, k.readPatience(w, s, site)); err != nil {
		return fmt.Errorf("%s does not see what %s has in %s: %w", name, k.Name, site.Location, err)
	}
	return nil
}

func (k *Repairer) serveProbe(t *loop.Task, _ string, p *probe) (*rpc.Nothing, error) {
	archive, ok := k.logs.Protocols[p.Site.Protocol].(chain.Archive)
	if !ok {
		return nil, errors.New("it has no such protocol")
	}
	return &rpc.Nothing{}, archive.FindProbe(t, p.Site, p.ID)
}
