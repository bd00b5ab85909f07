package logcopy

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
)

// look tries the key on the first part, so that a wrong key makes no target.
func (b *Backup) look(ctx context.Context) (*api.Source, *api.SourceReport, error) {
	if b.manifest.LogID == 0 {
		found, err := b.load(ctx)
		switch encrypted := len(b.manifest.Recipients) > 0; {
		case err != nil:
		case !found:
			err = refusal("there is no backup at %s", b.URL)
		case encrypted && len(b.Identities) == 0:
			err = refusal("%s is encrypted: give the file with its key as --identity", b)
		case !encrypted && len(b.Identities) > 0:
			err = refusal("%s is not encrypted, and takes no key", b)
		case len(b.parts) > 0:
			_, err = b.fetch(ctx, b.parts[0])
		}
		if err != nil {
			return nil, nil, err
		}
	}
	m := b.manifest
	return b.source(), &api.SourceReport{Tail: max(m.End, b.end.Position), Generation: m.Generation, Epoch: m.Epoch}, nil
}

// load reports whether the store has a backup.
func (b *Backup) load(ctx context.Context) (found bool, _ error) {
	now, err := b.list(ctx)
	if now != nil && now.end.Position < now.manifest.End { // A copier may have added parts between the listing and the reading of the manifest.
		end := now.manifest.End
		if now, err = b.list(ctx); now != nil {
			now.manifest.End = end
		}
	}
	if now != nil {
		b.contents = *now
	}
	return now != nil, err
}

func (b *Backup) reaches(end uint64) error {
	if end <= b.end.Position {
		return nil
	} else if b.cut != nil {
		return refusal("%s is damaged from position %d on, since %s has been cut short; --before %[2]d restores what precedes that", b, b.end.Position, b.manifest.folder()+b.cut.name())
	}
	return refusal("%s is incomplete: it has no part with position %d; --before %[2]d restores what precedes that", b, b.end.Position)
}

func (b *Backup) fetch(ctx context.Context, p part) ([]*Piece, error) {
	name := b.manifest.folder() + p.name()
	object, err := b.Store.GetRange(ctx, name, 0, min(p.size, maxPartBytes))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b, err)
	}
	pieces, err := decodePart(object, b.manifest.LogID, p, b.Identities)
	if errors.Is(err, errWrongKey) {
		return nil, refusal("wrong key: %s is encrypted to %s", b, b.manifest.Recipients)
	} else if err != nil {
		return nil, refusal("%s is damaged from position %d on, in %s: %v", b, p.from, name, err)
	}
	return pieces, nil
}

// seek searches the parts by halves, since times never fall along a log. A part with only a gap counts as the next one does.
func (b *Backup) seek(ctx context.Context, t time.Time) (found uint64, err error) {
	found = endless
	sort.Search(len(b.parts), func(i int) bool {
		for earlier := false; err == nil && i < len(b.parts); i++ {
			var pieces []*Piece
			pieces, err = b.fetch(ctx, b.parts[i])
			for _, p := range pieces {
				for _, r := range p.Runs {
					if earlier = time.UnixMicro(r.Time).Before(t); !earlier {
						found = min(found, r.Position)
						return true
					}
				}
			}
			if earlier {
				return false
			}
		}
		return true
	})
	return found, err
}

func (b *Backup) read(ctx context.Context, from Place, to uint64, emit func(*Piece) error) error {
	if from.Position < b.manifest.Start {
		return trimmedPast(b, b.manifest.Start, from.Position)
	} else if from.Position > b.end.Position {
		return refusal("%s ends at position %d, and the target already goes on to %d; choose another target", b, b.end.Position, from.Position)
	}
	group, ctx := errgroup.WithContext(ctx)
	fetches := make(chan chan []*Piece, partsAtOnce-1)
	group.Go(func() error { return b.emitInOrder(ctx, fetches, from, to, emit) })
	for _, p := range b.parts {
		if p.to.Position <= from.Position || p.from >= to || ctx.Err() != nil {
			continue
		}
		fetched := make(chan []*Piece, 1)
		select {
		case fetches <- fetched:
			group.Go(func() error {
				pieces, err := b.fetch(ctx, p)
				if err == nil {
					fetched <- pieces
				}
				return err
			})
		case <-ctx.Done():
		}
	}
	close(fetches)
	return group.Wait()
}

// emitInOrder passes on each part's pieces, less what earlier parts had.
func (b *Backup) emitInOrder(ctx context.Context, fetches <-chan chan []*Piece, at Place, to uint64, emit func(*Piece) error) error {
	for fetched := range fetches {
		var pieces []*Piece
		select {
		case pieces = <-fetched:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, p := range pieces {
			if !clip(p, at.Position, to) {
				continue
			} else if len(p.Runs) > 0 && p.Runs[0].AfterSegmentId == 0 { // It was read at a node of version 0.1.0, which names no segments.
				p.Runs[0].AfterSegmentId = at.Segment
			} else if len(p.Runs) > 0 && at.Segment != 0 && p.Runs[0].AfterSegmentId != at.Segment {
				return refusal("%s goes on at position %d from another history of the log; --before %[2]d restores what precedes that", b, at.Position)
			}
			_, at, _ = extent(p)
			if err := emit(p); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// forks leaves the question to the read, and to the target, which checks each piece against its last entry.
func (b *Backup) forks(context.Context, Place) (bool, error) { return false, nil }

// Nothing trims a backup.
func (b *Backup) hold(context.Context, string, uint64) error { return nil }
func (b *Backup) release(context.Context, string) error      { return nil }

func (b *Backup) cursors(context.Context) (string, map[string]uint64, error) { return "", nil, nil }
