package logcopy

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	saveEvery        = time.Second
	maxManifestBytes = 1 << 20
)

// A Backup is a log's entries in a blob store, as a [Target] or a [Source]. See format.go.
type Backup struct {
	Store blob.Store
	URL   string
	// Recipients are the age public keys to which a target is encrypted. Identities decrypt a source.
	Recipients []string
	Identities []age.Identity

	manifest manifest
	// parts reach from the manifest's start to end, without a hole.
	parts      []part
	end        Place
	recipients []age.Recipient
}

func (b *Backup) String() string { return "the backup at " + b.URL }

// load reads the manifest and lists the parts. It reports whether the store has a backup, and fails if it has anything else.
func (b *Backup) load(ctx context.Context) (found bool, _ error) {
	objects, err := b.Store.List(ctx, "")
	if err != nil || len(objects) == 0 {
		return false, err
	}
	var manifests []string
	for _, o := range objects {
		if is, _ := path.Match("*/"+manifestName, o.Name); is {
			manifests = append(manifests, o.Name)
		}
	}
	if len(manifests) == 0 {
		return false, refusal("%s holds %s, but no folder there has a %s: it is no backup, or an incomplete one", b.URL, objects[0].Name, manifestName)
	} else if len(manifests) > 1 {
		return false, refusal("%s holds several backups, in %s and %s: move each folder under a URL of its own", b.URL, path.Dir(manifests[0]), path.Dir(manifests[1]))
	}
	if err := b.loadManifest(ctx, manifests[0]); err != nil {
		return false, err
	}
	folder := b.manifest.folder()
	b.parts, b.end = nil, Place{Position: b.manifest.Start}
	for _, o := range objects { // They are in order of their first positions. A copier that was killed may have left some beyond a hole.
		if p, ok := parsePart(strings.TrimPrefix(o.Name, folder)); ok && p.from <= b.end.Position && p.to.Position > b.end.Position {
			p.size = o.Size
			b.parts, b.end = append(b.parts, p), p.to
		}
	}
	return true, nil
}

func (b *Backup) loadManifest(ctx context.Context, name string) error {
	r, err := b.Store.Get(ctx, name)
	if err != nil {
		return err
	}
	defer r.Close()
	text, err := io.ReadAll(io.LimitReader(r, maxManifestBytes))
	if err != nil {
		return err
	}
	var m manifest
	switch err := json.Unmarshal(text, &m); {
	case err == nil && m.Format > backupFormat:
		return refusal("%s has format %d, which needs a later version of this program", b, m.Format)
	case err != nil || m.Checksum != m.sum() || name != m.folder()+manifestName:
		return refusal("%s is damaged: %s fails its checksum", b, name)
	}
	b.manifest = m
	return nil
}

func (b *Backup) key(context.Context) (string, error) { return strings.TrimRight(b.URL, "/"), nil }

// find returns the end of the parts that follow one another. So a backup that has lost a part gets it again, if the log still has those entries.
func (b *Backup) find(ctx context.Context) (_ *api.Source, _ Place, err error) {
	b.Recipients = slices.Compact(slices.Sorted(slices.Values(b.Recipients)))
	if len(b.Recipients) > 0 {
		//lint:ignore SA1019 The operator chooses the kind of key, and this takes post-quantum ones too.
		if b.recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(b.Recipients, "\n"))); err != nil {
			return nil, Place{}, refusal("a backup is encrypted to public keys that begin with age1, as age-keygen prints them")
		}
	}
	if found, err := b.load(ctx); !found {
		return nil, Place{}, err
	}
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
	return &api.Source{ClusterId: m.Cluster, Log: m.Log, LogId: m.LogID, Start: m.Start}
}

func (b *Backup) create(ctx context.Context, of *api.Source) error {
	m := manifest{Format: backupFormat, Cluster: of.ClusterId, Log: of.Log, LogID: of.LogId, Recipients: b.Recipients, Start: of.Start, End: of.Start}
	return m.save(ctx, b.Store)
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
				err = putPart(ctx, b.Store, m.folder()+u.name(), u.pieces, b.recipients)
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
	changed, saved := false, time.Now()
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
		raise(&m.Generation, u.report.GetGeneration())
		raise(&m.Epoch, u.report.GetEpoch())
		if changed && (len(uploads) == 0 || time.Since(saved) >= saveEvery) {
			if err := m.save(ctx, b.Store); err != nil {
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
