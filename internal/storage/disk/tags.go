package disk

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/tagindex"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A copy with a tagged batch has a file of package tagindex. A chunk is added with each sidecar, from the batches
// that have been written since. The file is never synced: what a crash takes is scanned, until the scrub has made it anew.
// A copy without tags needs no file, since its sidecar says so.

const (
	// A chunk costs each search two reads, so it has so many tags, or that share of [Options.SidecarBytes].
	leastChunkTags, leastChunkShare = 4096, 16
	// maxHeldTags is what all the copies may hold before they write smaller chunks: 32 MiB.
	maxHeldTags = 4 << 20
)

// noteTags takes in a group that has been synced, before the index has it.
func (c *copyFile) noteTags(g *group) {
	c.tags.CellBytes = c.store.opts.TagCellBytes
	if !c.index.tagged {
		if !slices.ContainsFunc(g.frames, func(f plannedFrame) bool { return f.entries.tagged }) {
			return
		}
		for _, p := range c.index.points {
			c.tags.AddUntagged(loglet.Run(p.Range), int(p.size))
		}
	}
	before, batches := c.tags.Tags(), g.batches
	for _, f := range g.frames {
		for offset := f.From; offset < f.To; offset++ {
			c.tags.Add(offset, shift(&batches))
		}
	}
	c.store.heldTags += c.tags.Tags() - before
}

func (c *copyFile) tagsDue() bool {
	return c.tags.Full() || c.store.heldTags > maxHeldTags && c.tags.Tags() >= leastChunkTags
}

// takeTags empties the copy's builder.
func (c *copyFile) takeTags() (b tagindex.Builder) {
	b, c.tags = c.tags, b
	c.store.heldTags -= b.Tags()
	return b
}

// saveTags adds a chunk to the file, if there is enough for one.
func (c *copyFile) saveTags(t *loop.Task) {
	if c.tags.Full() || c.tags.Tags() >= leastChunkTags || int64(c.tags.Bytes()) > c.store.opts.SidecarBytes/leastChunkShare {
		_ = c.appendChunk(t, tagsSuffix, false, c.takeTags) // Its batches will be scanned.
	}
}

// appendChunk writes a chunk at the end of a file, or as the first of an empty one. It leaves the last of the disk's space to the entries.
func (c *copyFile) appendChunk(t *loop.Task, suffix string, first bool, take func() tagindex.Builder) error {
	s := c.store
	s.tagWrites.wait(t)
	defer s.tagWrites.leave()
	b := take()
	if s.full() {
		return ErrFull
	}
	if err := c.acquire(t); err != nil {
		return err
	}
	defer c.release()
	var size int64
	err := s.block(t, func() error {
		chunk := b.Encode(c.nonce)
		size = int64(len(chunk))
		return appendTo(s.fs, c.name(suffix), first, append(aligned(size)[:0], chunk...))
	})
	s.space.free -= size
	return err
}

func appendTo(fs FS, name string, empty bool, data []byte) error {
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if empty {
		if err := f.Truncate(0); err != nil {
			return err
		}
	}
	end, err := f.Size()
	if err != nil {
		return err
	}
	if _, err := f.WriteAt(data, end); err != nil {
		return errors.Join(err, f.Truncate(end)) // A torn chunk would hide all later ones.
	}
	return nil
}

// A retagging is a scrub's making of a new file of tags.
type retagging struct {
	tags   tagindex.Builder
	end    int64 // of the copy, when it began
	begun  bool  // the new file has a chunk
	failed bool
}

// add takes in what the scrub has read from an offset on.
func (r *retagging) add(c *copyFile, from loglet.Offset, batches [][]byte) {
	if r.tags.CellBytes = c.store.opts.TagCellBytes; r.end == 0 {
		r.end = c.index.end
	}
	for i := 0; i < len(batches) && c.index.tagged; i++ {
		r.tags.Add(from+loglet.Offset(i), batches[i])
	}
}

// advance writes a chunk if one is due. After the last, the new file replaces the old, unless that has been getting chunks of later batches.
func (r *retagging) advance(t *loop.Task, c *copyFile, last bool) {
	if r.tags.Full() || last && r.tags.Bytes() > 0 {
		err := c.appendChunk(t, newTagsSuffix, !r.begun, func() tagindex.Builder { return r.tags })
		r.tags, r.begun, r.failed = tagindex.Builder{}, true, r.failed || err != nil
	}
	if !last || !r.begun || c.acquire(t) != nil {
		return
	}
	defer c.release()
	fs, whole := c.store.fs, !r.failed && c.index.end == r.end
	_ = c.store.block(t, func() error { // The next scrub tries again.
		if whole {
			return fs.Rename(c.name(newTagsSuffix), c.name(tagsSuffix))
		}
		return fs.Remove(c.name(newTagsSuffix))
	})
}

// Sift is [loglet.Sifter.Sift] for one copy, and fails as [Store.Read] does.
func (s *Store) Sift(id uint64, q loglet.TagQuery, done func([]loglet.Run, error)) {
	c := s.copies[id]
	if c == nil || c.deleted || !c.made {
		done(nil, ErrAbsent)
		return
	}
	leave, ok := s.admit(q.Priority, maxPointSize)
	if !ok {
		done(nil, loglet.ErrOverloaded)
		return
	}
	s.loop.Go(func(t *loop.Task) {
		defer leave()
		without, err := c.sift(t, q)
		done(tagindex.Merge(without, q.Run), err)
	})
}

func (c *copyFile) sift(t *loop.Task, q loglet.TagQuery) (without []loglet.Run, _ error) {
	s, u := c.store, &turn{flowKey: flowKey{q.Priority, true}, copy: c, bytes: maxPointSize}
	if err := s.awaitTurn(t, u); err != nil {
		return nil, err
	}
	defer s.endTurn(u)
	if err := c.acquire(t); err != nil {
		return nil, err
	}
	defer c.release()
	if !c.index.tagged {
		if !slices.Contains(q.Tags, 0) {
			for _, r := range c.index.contents().Stored {
				without = append(without, loglet.Run(r))
			}
		}
		return without, nil
	}
	var found []loglet.Run
	err := s.block(t, func() error {
		f, err := s.fs.Open(c.name(tagsSuffix))
		if err != nil {
			return ifExists(err)
		}
		defer f.Close()
		size, err := f.Size()
		found = tagindex.Search(tagindex.File{Size: size, Read: func(at, size int64) ([]byte, error) {
			buf := aligned(size)
			return buf, readPadded(f, buf, at)
		}}, c.nonce, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}
