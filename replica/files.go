package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The files of an [Image] are cut into pieces, each an object of its own, and the
// snapshot lists them. A piece that the store has already is not written again.
//
// If each snapshot shared pieces with the one before, one damaged piece would take
// both of those that are kept. So a snapshot shares only with the one that it is
// about to replace, and the two that are kept have nothing in common.
const (
	piecePrefix = "pieces/"
	// A piece's name has the position of the snapshot that wrote it, and its SHA-256.
	pieceName  = piecePrefix + "%020d-%s"
	pieceBytes = 8 << 20
	// transfers is how many pieces are on their way at once.
	transfers = 4
	// A piece is written afresh after between one and two times this many reuses, so
	// that damage which nobody has noticed is not handed down for ever.
	pieceLife = 16
)

// A file is an entry in a snapshot's list.
type file struct {
	Name   string
	Pieces []piece
}

type piece struct {
	Hash string
	Size int64
	// Origin is the position of the snapshot that wrote it, and Reuses counts the later ones.
	Origin uint64
	Reuses int
}

func (p piece) name() string { return fmt.Sprintf(pieceName, p.Origin, p.Hash) }

// worn spreads the rewriting of pieces that were written together.
func (p piece) worn() bool { return p.Reuses >= pieceLife+int(p.Hash[0])%pieceLife }

func hashOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// A hashedFile spares the next snapshot from reading a file that has not changed,
// such as a hard link to an LSM tree's table.
type hashedFile struct {
	info   fs.FileInfo
	pieces []piece
}

func (h hashedFile) describes(info fs.FileInfo) bool {
	return h.info != nil && os.SameFile(h.info, info) && h.info.Size() == info.Size() && h.info.ModTime().Equal(info.ModTime())
}

// An upload puts one image's files in the store.
type upload struct {
	store    blob.Store
	position uint64
	// reusable has, by hash, the pieces of the snapshot that this one will replace.
	reusable map[string]piece
	// before is the snapshots that the store had at the start.
	before []uint64
	files  []file
}

// upload writes the pieces of the files in dir that the store lacks.
func (r *Replica[R]) upload(ctx context.Context, dir string, position uint64) (*upload, error) {
	u := &upload{store: r.config.Snapshots, position: position, reusable: map[string]piece{}}
	if dir == "" {
		return u, nil
	}
	if err := r.findReusable(ctx, u); err != nil {
		return nil, err
	}
	r.hashed.Lock()
	defer r.hashed.Unlock()
	hashed := map[string]hashedFile{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transfers)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path := filepath.Join(dir, filepath.FromSlash(name))
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		pieces := make([]piece, (info.Size()+pieceBytes-1)/pieceBytes)
		if known := r.hashed.files[name]; known.describes(info) {
			copy(pieces, known.pieces)
		}
		for i := range pieces {
			offset := int64(i) * pieceBytes
			pieces[i].Size = min(pieceBytes, info.Size()-offset)
			group.Go(func() error { return u.put(ctx, &pieces[i], path, offset) })
		}
		u.files = append(u.files, file{name, pieces})
		// A file that has only just been written could change again within one tick of its clock.
		if time.Since(info.ModTime()) > time.Second {
			hashed[name] = hashedFile{info, pieces}
		}
		return ctx.Err()
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	r.hashed.files = hashed
	return u, nil
}

// hashedFiles is what the last upload learned, by the files' names.
type hashedFiles struct {
	sync.Mutex
	files map[string]hashedFile
}

func (r *Replica[R]) findReusable(ctx context.Context, u *upload) error {
	held, err := r.takeStock(ctx)
	u.before = held.own
	if err != nil || len(u.before) < kept || r.afresh.Load() {
		return err
	}
	replaced, err := r.store().piecesOf(ctx, u.before[kept-1])
	if err != nil {
		r.config.Logger.Warn("cannot read the older snapshot, so all files are written afresh", "error", err)
	}
	objects, err := u.store.List(ctx, piecePrefix)
	for _, object := range objects {
		if p, ok := replaced[object.Name]; ok && p.Size == object.Size && !p.worn() {
			p.Reuses++
			u.reusable[p.Hash] = p
		}
	}
	return err
}

// put fills in a piece, whose hash may be known already.
func (u *upload) put(ctx context.Context, p *piece, path string, offset int64) error {
	if old, ok := u.reusable[p.Hash]; ok {
		*p = old
		return nil
	}
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	data := make([]byte, p.Size)
	if _, err := from.ReadAt(data, offset); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	*p = piece{Hash: hashOf(data), Size: p.Size, Origin: u.position}
	if old, ok := u.reusable[p.Hash]; ok {
		*p = old
		return nil
	}
	return u.store.Put(ctx, p.name(), bytes.NewReader(data))
}

// stillWhole fails if another snapshot has landed during the upload. That one has
// taken the place of the one whose pieces were reused, and may have deleted them.
func (r *Replica[R]) stillWhole(ctx context.Context, u *upload) error {
	if len(u.reusable) == 0 {
		return nil
	}
	held, err := r.takeStock(ctx)
	now := slices.DeleteFunc(held.own, func(position uint64) bool { return position == u.position })
	if err == nil && !slices.Equal(now[:min(kept, len(now))], u.before[:kept]) {
		return errors.New("another replica has written one meanwhile")
	}
	return err
}

// piecesOf returns a snapshot's pieces, by name.
func (s snapshotStore) piecesOf(ctx context.Context, position uint64) (map[string]piece, error) {
	_, source, err := s.open(ctx, fmt.Sprintf(snapshotName, position))
	if err != nil {
		return nil, err
	}
	defer source.body.Close()
	pieces := map[string]piece{}
	for _, f := range source.files {
		for _, p := range f.Pieces {
			pieces[p.name()] = p
		}
	}
	return pieces, nil
}

// collect deletes the pieces that none of the given snapshots lists. It spares those
// of any later snapshot than the oldest, which may still be being written.
func (r *Replica[R]) collect(ctx context.Context, positions []uint64) error {
	objects, err := r.config.Snapshots.List(ctx, piecePrefix)
	if err != nil || len(objects) == 0 {
		return err
	}
	needed := map[string]piece{}
	for _, position := range positions {
		pieces, err := r.store().piecesOf(ctx, position)
		if errors.Is(err, errDamaged) || errors.Is(err, blob.ErrNotFound) {
			return nil // The next snapshot's writer collects them.
		} else if err != nil {
			return err
		}
		maps.Copy(needed, pieces)
	}
	spared := piece{Origin: slices.Min(positions)}.name()
	for _, object := range objects {
		if _, ok := needed[object.Name]; !ok && object.Name < spared {
			err = errors.Join(err, r.config.Snapshots.Delete(ctx, object.Name))
		}
	}
	return err
}

// Fetch makes a directory, which must not exist, with the files of [Image.Dir].
// They are checked and synced when it returns. If it fails, it leaves nothing.
func (s *Source) Fetch(dir string) (err error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			os.RemoveAll(dir)
		}
	}()
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(transfers)
	for _, f := range s.files {
		var path string
		if path, err = create(dir, f.Name); err != nil {
			break
		}
		// A database may be one file, so it is pieces that go side by side.
		for i, offset := 0, int64(0); i < len(f.Pieces) && ctx.Err() == nil; i, offset = i+1, offset+f.Pieces[i].Size {
			group.Go(func() error {
				return retryPiece(ctx, func() error { return s.fetch(ctx, f.Pieces[i], path, offset) })
			})
		}
	}
	if err := cmp.Or(group.Wait(), err, s.ctx.Err()); err != nil {
		return err
	}
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		written, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(written.Sync(), written.Close())
	})
}

// create makes an empty file with a name from a snapshot's list.
func create(dir, listed string) (path string, err error) {
	name, err := filepath.Localize(listed)
	if err != nil {
		return "", fmt.Errorf("%w: it has a file named %q", errDamaged, listed)
	}
	path = filepath.Join(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	return path, os.WriteFile(path, nil, 0o666)
}

// retryPiece tries a piece a few times, so that one broken connection does not undo the fetching of thousands.
func retryPiece(ctx context.Context, fetch func() error) error {
	for pause := 100 * time.Millisecond; ; pause *= 4 {
		err := fetch()
		if err == nil || errors.Is(err, errDamaged) || pause > 2*time.Second || !sleep.For(ctx, pause) {
			return err
		}
	}
}

func (s *Source) fetch(ctx context.Context, p piece, path string, offset int64) error {
	to, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(s.copyPiece(ctx, io.NewOffsetWriter(to, offset), p), to.Close())
}

func (s *Source) copyPiece(ctx context.Context, to io.Writer, p piece) error {
	body, err := s.store.Get(ctx, p.name())
	if errors.Is(err, blob.ErrNotFound) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return err
	}
	defer body.Close()
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(to, hash), io.LimitReader(body, p.Size))
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != p.Hash {
		return fmt.Errorf("%w: %s has the wrong hash", errDamaged, p.name())
	}
	return nil
}
