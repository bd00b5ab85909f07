package disk

import (
	"errors"
	"slices"
)

// A recovery works out what a copy's file holds.
//
// Only the last group can be torn, and then none of it was acknowledged. So a
// flaw below a position that a later frame, the sidecar or this incarnation's memory proves
// synced is damage: the batches around it are kept, and the copy says that it is damaged.
// A flaw that nothing proves synced is where the file ends, unless its frame has a
// sector that no tear could have left. Then that is damage too.
//
// The search for proof runs to the end of the file, since damage has no
// greatest length. The commit hint plays no part: batches beyond it may be
// committed too.
type recovery struct {
	identity
	file       File
	size       int64
	frameBytes int64

	index   index
	changed bool    // the index differs from the sidecar
	found   bool    // it shows damage of which the sidecar did not know
	proven  int64   // what lies between here and the index's end may never have been synced
	pending []frame // found beyond the index's end

	window   []byte // of the file
	windowAt int64
	gathered []byte // the last frame, since settle needs the window as it was read
}

// A frame is a header that was found, and those of its batches that are intact.
type frame struct {
	header
	intact  []Range
	entries positions
}

func (f frame) whole() bool { return f.From == f.To || slices.Equal(f.intact, []Range{f.Range}) }

// scanBytes is how much is read at a time.
const scanBytes = 1 << 20

// recoverFile opens a copy's file and leaves it ready for reads and writes.
// The caller knows that it was synced as far as position synced.
func recoverFile(fs FS, i identity, synced, frameBytes int64) (*recovery, error) {
	file, err := fs.Create(i.name(copySuffix)) // empty if only the sidecar is left
	if err != nil {
		return nil, err
	}
	r, err := scan(fs, file, i, synced, frameBytes)
	if err == nil {
		err = r.settle()
	}
	if err == nil && r.size == 0 {
		err = fs.SyncDir()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if r.changed && r.index.damaged { // before a write can hide that the file was cut short
		r.changed = writeSidecar(fs, i, r.index) != nil
	}
	return r, nil
}

// scan reads the sidecar and whatever follows it in the file. It changes neither.
func scan(fs FS, file File, i identity, synced, frameBytes int64) (*recovery, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	r := &recovery{identity: i, file: file, size: size, frameBytes: frameBytes}
	if r.index, err = readSidecar(fs, i); err != nil {
		return nil, err
	}
	saved := r.index
	if size < saved.end {
		r.index.noteDamage()
		r.index.points = slices.DeleteFunc(saved.points, func(p point) bool { return p.position >= size })
	}
	for position := saved.end; position < size; {
		f, ok, err := r.frameAt(position)
		if err != nil {
			return nil, err
		}
		if !ok {
			position += blockSize
			continue
		}
		r.prove(f.synced)
		r.pending = append(r.pending, f)
		position = f.end()
	}
	r.prove(synced)
	r.proven = r.index.end
	for len(r.pending) > 0 && r.pending[0].position == r.index.end && r.pending[0].whole() && r.pending[0].end() <= size {
		r.keep(shift(&r.pending))
	}
	if err := r.judgeEnd(); err != nil {
		return nil, err
	}
	r.found = r.index.damaged && !saved.damaged
	r.changed = r.index.end != saved.end || r.index.damaged != saved.damaged || r.index.repaired != saved.repaired
	return r, nil
}

// judgeEnd looks at the frame that is missing or flawed at the index's end. If it
// was not torn, then its group may have been acknowledged.
func (r *recovery) judgeEnd() error {
	position, end := r.index.end, r.index.end+sectorSize
	if position >= r.size {
		return nil
	}
	if len(r.pending) > 0 && r.pending[0].position == position {
		end = r.pending[0].end()
	}
	end = min(end, r.size)
	data, err := r.bytesAt(position, roundUp(end)-position)
	if err != nil || !showsDamage(data[:end-position], position) {
		return err
	}
	if n := len(r.pending); n > 0 {
		end = r.pending[n-1].end()
	}
	r.prove(roundUp(end))
	return nil
}

// prove takes everything below synced to have been durable.
func (r *recovery) prove(synced int64) {
	for len(r.pending) > 0 && r.pending[0].position < synced {
		f := shift(&r.pending)
		if f.position != r.index.end || !f.whole() {
			r.index.noteDamage()
		}
		r.keep(f)
	}
	if r.index.end < synced {
		r.index.noteDamage()
		r.index.end = synced
	}
}

func (r *recovery) keep(f frame) {
	for _, batches := range f.intact {
		r.index.add(point{Range: batches, position: f.position, size: f.size}, f.entries, r.frameBytes)
	}
	r.index.commit = max(r.index.commit, f.commit)
	r.index.end = f.end()
}

// settle makes the file durably say what the scan found.
//
// A sync alone would not do: after a failed one, the page cache goes on showing
// blocks that the disk lacks, and no later sync writes them. So the frames that
// are not proven are written again. Those behind a torn one are erased, or they
// would come back once the gap before them was filled.
func (r *recovery) settle() error {
	if r.proven == r.index.end && len(r.pending) == 0 {
		return nil
	}
	if r.proven < r.index.end {
		unproven, err := r.bytesAt(r.proven, r.index.end-r.proven)
		if err != nil {
			return err
		}
		if _, err := r.file.WriteAt(unproven, r.proven); err != nil {
			return err
		}
	}
	zeros := aligned(blockSize)
	for _, f := range r.pending {
		if _, err := r.file.WriteAt(zeros, f.position); err != nil {
			return err
		}
	}
	return r.file.Sync()
}

func (r *recovery) frameAt(position int64) (f frame, ok bool, err error) {
	data, err := r.bytesAt(position, blockSize)
	if err != nil {
		return f, false, err
	}
	if f.header, ok, err = r.decodeHeader(data, position); !ok {
		return f, false, err
	}
	if data, err = r.bytesAt(position, min(f.size, roundUp(r.size)-position)); err != nil {
		return f, false, err
	}
	r.gathered = append(r.gathered[:0], data...)
	for offset, batch := range r.intactBatches(gather(r.gathered), f.header, f.Range) {
		f.entries.extend(batch, f.intact == nil)
		f.intact = appendRange(f.intact, Range{offset, offset + 1})
	}
	return f, true, nil
}

// bytesAt returns n bytes of the file, which are good until the next call.
func (r *recovery) bytesAt(position, n int64) ([]byte, error) {
	if position < r.windowAt || position+n > r.windowAt+int64(len(r.window)) {
		size := max(n, min(scanBytes, roundUp(r.size)-position))
		if size > int64(cap(r.window)) {
			r.window = aligned(size)
		}
		r.window, r.windowAt = r.window[:size], position
		if err := readPadded(r.file, r.window, position); err != nil {
			return nil, err
		}
	}
	return r.window[position-r.windowAt:][:n], nil
}
