package logcopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
)

const (
	// partsAtOnce is how many parts are compressed and stored, or fetched and decoded, at a time. It bounds the memory.
	partsAtOnce = 6
	// A part that is not full is stored once it is partAge old.
	partAge = 5 * time.Second
	// While parts follow one another without a pause, the manifest is saved every saveEvery.
	saveEvery = time.Second
)

// A Backup is a log's entries in a blob store, as a [Target] or a [Source]. See format.go. As a target it keeps to the first backup that it finds at its URL.
type Backup struct {
	Store blob.Store
	URL   string
	// Recipients are the age public keys to which a target is encrypted. Identities decrypt a source.
	Recipients []string
	Identities []age.Identity

	contents
	// idName is the object with the ID that the target was first seen to have.
	idName     string
	recipients []age.Recipient
	// intact has the parts that seemed to be cut short, and have been read.
	intact []part
}

func (b *Backup) String() string { return "the backup at " + b.URL }

func (b *Backup) address(context.Context) (string, error) { return strings.TrimRight(b.URL, "/"), nil }

// present fails if the store no longer has the backup that the copier found there. That may pass, as when a volume is mounted again.
func (b *Backup) present(ctx context.Context) error {
	if b.idName == "" {
		return nil
	}
	r, err := b.Store.Get(ctx, b.idName)
	if errors.Is(err, blob.ErrNotFound) {
		return b.errAway()
	} else if err != nil {
		return err
	}
	return r.Close()
}

func (b *Backup) errAway() error {
	return fmt.Errorf("%s no longer holds the backup that this command was writing; put that back, or mount its volume", b.URL)
}

// listAgain is [Backup.list] for a target that must be the one that the copier has been writing.
func (b *Backup) listAgain(ctx context.Context) (*contents, error) {
	if err := b.present(ctx); err != nil {
		return nil, err
	}
	now, err := b.list(ctx)
	if err == nil && b.idName != "" && (now == nil || !slices.Contains(now.idNames, b.idName)) {
		return nil, b.errAway()
	}
	if now != nil { // The cursor will pass the parts that were listed.
		if err := blob.Confirm(ctx, b.Store, now.lastObject()); err != nil {
			return nil, fmt.Errorf("%s: %w", b, err)
		}
	}
	return now, err
}

// find returns the end of the parts that follow one another. So a backup that has lost a part gets it again, if the log still has those entries.
func (b *Backup) find(ctx context.Context) (_ *api.Source, _ Place, err error) {
	b.Recipients = slices.Compact(slices.Sorted(slices.Values(b.Recipients)))
	if len(b.Recipients) > 0 {
		//lint:ignore SA1019 The operator chooses the kind of key, and this takes post-quantum ones too.
		if b.recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(b.Recipients, "\n"))); err != nil {
			return nil, Place{}, refusal("a backup is encrypted to public keys that begin with age1, as age-keygen prints them")
		}
	}
	now, err := b.listAgain(ctx)
	if now == nil {
		return nil, Place{}, err
	}
	b.contents = *now
	switch has := b.manifest.Recipients; {
	case slices.Equal(has, b.Recipients):
		return b.source(), b.end, nil
	case len(has) == 0:
		return nil, Place{}, refusal("%s is not encrypted; go on without a key, or choose another URL", b)
	default:
		return nil, Place{}, refusal("%s is encrypted to %s; give the same keys, or choose another URL", b, strings.Join(has, ","))
	}
}

func (b *Backup) source() *api.Source {
	m := b.manifest
	return &api.Source{ClusterId: m.Cluster, Log: m.Log, LogId: m.LogID, Start: m.Start, Compressed: m.Compressed}
}

func (b *Backup) create(ctx context.Context, of *api.Source) error {
	m := manifest{Format: backupFormat, Cluster: of.ClusterId, Log: of.Log, LogID: of.LogId, Recipients: b.Recipients, Start: of.Start, End: of.Start, Compressed: of.Compressed}
	if now, err := b.list(ctx); now != nil || err != nil {
		return err
	} else if _, err := b.putID(ctx, m, ""); err != nil {
		return err
	}
	return m.save(ctx, b.Store)
}

func (b *Backup) putID(ctx context.Context, m manifest, suffix string) (name string, _ error) {
	name = fmt.Sprintf("%s%s%016x%s", m.folder(), idsFolder, rand.Uint64(), suffix)
	return name, b.Store.Put(ctx, name, bytes.NewReader(nil))
}

func (b *Backup) identify(ctx context.Context) (identity, error) {
	if len(b.idNames) == 0 {
		name, err := b.putID(ctx, b.manifest, inheritsSuffix)
		if err != nil {
			return identity{}, err
		}
		b.idNames = []string{name}
	}
	b.idName = cmp.Or(b.idName, b.idNames[0])
	return b.identityOf(ctx, b.idNames)
}

// identityOf mixes into each ID the time at which its file was made. So two disks that take
// turns at one mount point have a cursor each, even if one began as a duplicate of the other's files.
func (b *Backup) identityOf(ctx context.Context, idNames []string) (i identity, _ error) {
	for _, name := range idNames {
		id, inherits := strings.CutSuffix(path.Base(name), inheritsSuffix)
		if dir, ok := b.Store.(blob.Directory); ok {
			if born, err := dir.Birth(ctx, name); err != nil {
				return identity{}, err
			} else if !born.IsZero() {
				id = fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, id, born.UnixNano())))
			}
		}
		i.ids, i.inherits = append(i.ids, id), i.inherits || inherits
	}
	return i, nil
}

// confirm lists the whole backup, since a part that has gone cuts off all that follow it.
func (b *Backup) confirm(ctx context.Context, end uint64, check placeCheck) (identity, error) {
	now, err := b.listAgain(ctx)
	if err != nil {
		return identity{}, err
	} else if now.end.Position < end {
		return identity{}, fmt.Errorf("%s has lost the part with position %d", b, now.end.Position)
	} else if err := b.checkJoints(ctx, now, check); err != nil {
		return identity{}, err
	}
	return b.identityOf(ctx, now.idNames)
}

func (b *Backup) checkHistory(ctx context.Context, _ Place, check placeCheck) error {
	return b.checkJoints(ctx, &b.contents, check)
}

// checkJoints finds the parts that a copier of another history has stored, such as a rehearsal's. A store cannot refuse those.
func (b *Backup) checkJoints(ctx context.Context, of *contents, check placeCheck) error {
	for _, joint := range slices.Backward(of.joints) {
		if forks, err := check(ctx, joint); err != nil {
			return err
		} else if forks {
			p := of.parts[slices.IndexFunc(of.parts, func(p part) bool { return p.to == joint })]
			return refusal("the log does not have the entries of %s in %s, so its history has changed, or another cluster has written there; back it up to a new URL",
				of.manifest.folder()+p.name(), b)
		}
	}
	return nil
}

func (b *Backup) finish(context.Context, uint64, bool) error { return nil }

// An upload is the pieces of one part, and the last report that came before its end. Done is closed once the part is durable.
type upload struct {
	part
	pieces []*Piece
	report *api.SourceReport
	done   chan struct{}
}

func (b *Backup) write(ctx context.Context, pieces <-chan *Piece, stored func(*Piece)) error {
	group, ctx := errgroup.WithContext(ctx)
	uploads, m := make(chan *upload, partsAtOnce-1), b.manifest
	group.Go(func() error { return b.record(ctx, m, uploads, stored) })
	for more := true; more; {
		u := &upload{done: make(chan struct{})}
		more = u.gather(ctx, pieces, m.LogID)
		select {
		case uploads <- u:
		case <-ctx.Done():
			continue
		}
		group.Go(func() (err error) {
			if len(u.pieces) > 0 {
				if err = b.present(ctx); err == nil {
					err = putPart(ctx, b.Store, m.folder(), u.part, u.pieces, b.recipients)
				}
			}
			if err == nil {
				close(u.done)
			}
			return err
		})
	}
	close(uploads)
	group.Go(ctx.Err)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", b, err)
	}
	return nil
}

// gather takes pieces until the part is full or old, and reports whether more may follow.
func (u *upload) gather(ctx context.Context, pieces <-chan *Piece, logID uint64) (more bool) {
	var due <-chan time.Time
	for u.size < partBytes {
		select {
		case <-ctx.Done():
			return false
		case <-due:
			return true
		case p, open := <-pieces:
			if !open {
				return false
			} else if due == nil {
				due = time.After(partAge)
			}
			from, to, ok := extent(p)
			if !ok {
				u.report = p.Report
				continue
			} else if len(u.pieces) == 0 {
				u.from = from
			}
			p.LogId = logID
			u.pieces, u.to, u.size = append(u.pieces, p), to, u.size+int64(proto.Size(p))
		}
	}
	return true
}

// record waits for the uploads in order, and keeps the manifest up with them.
func (b *Backup) record(ctx context.Context, m manifest, uploads <-chan *upload, stored func(*Piece)) error {
	changed, saved := b.outdated, time.Now()
	raise := func(field *uint64, to uint64) {
		if to > *field {
			*field, changed = to, true
		}
	}
	for u := range uploads {
		select {
		case <-u.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		raise(&m.End, max(b.end.Position, u.to.Position))
		if m.Format < taggedFormat && slices.ContainsFunc(u.pieces, hasTags) {
			m.Format, changed = taggedFormat, true
		}
		raise(&m.Generation, u.report.GetGeneration())
		raise(&m.Epoch, u.report.GetEpoch())
		if changed && (len(uploads) == 0 || time.Since(saved) >= saveEvery) {
			if err := b.save(ctx, m); err != nil {
				return err
			}
			changed, saved = false, time.Now()
		}
		for _, p := range u.pieces {
			stored(p)
		}
	}
	return nil
}

// save stores a manifest and its mark, which covers every mark that the copier knows of.
func (b *Backup) save(ctx context.Context, m manifest) error {
	mark := m.folder() + m.mark()
	if err := b.present(ctx); err != nil {
		return err
	} else if err := b.Store.Put(ctx, mark, bytes.NewReader(nil)); err != nil {
		return err
	} else if err := m.save(ctx, b.Store); err != nil {
		return err
	}
	for _, old := range b.marks {
		if old != mark && b.Store.Delete(ctx, old) != nil { // A bucket may forbid deletions, and an old mark does no harm.
			break
		}
	}
	b.marks = []string{mark}
	return nil
}
