package disk

import (
	"errors"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// lookupBytes is about what finding one small entry reads.
const lookupBytes = 32 << 10

// errNoShortcut means that something on the short way to an entry was damaged or unreadable.
var errNoShortcut = errors.New("the batches must be read whole")

// Find is [loglet.Finder.Find] for one copy, and fails as [Store.Read] does.
//
// It reads little more than it returns. The index in memory leads to a point, a search
// that reads one block at each step leads to a frame, and that frame is either small or
// has a directory.
func (s *Store) Find(id uint64, q loglet.Query, done func(loglet.Excerpt, error)) {
	c := s.copies[id]
	if c == nil || c.deleted {
		s.onMiss(id)
		done(loglet.Excerpt{}, ErrAbsent)
		return
	}
	if e := batch.Find(c.recent.from, c.recent.batches.Items(), q); e.Next > c.recent.from && (len(e.Entries) > 0 || c.recent.has(e.Next)) {
		done(e, nil)
		return
	}
	if !c.made {
		done(loglet.Excerpt{}, ErrAbsent)
		return
	}
	leave, ok := s.admit(q.Priority, lookupBytes)
	if !ok {
		done(loglet.Excerpt{}, loglet.ErrOverloaded)
		return
	}
	s.loop.Go(func(t *loop.Task) {
		defer leave()
		done(c.find(t, q))
	})
}

func (c *copyFile) find(t *loop.Task, q loglet.Query) (e loglet.Excerpt, err error) {
	// The turn covers opening the file too, or a seal could wait there behind any number of lookups.
	s, u := c.store, &turn{flowKey: flowKey{q.Priority, true}, copy: c, bytes: lookupBytes}
	if err := s.awaitTurn(t, u); err != nil {
		return e, err
	}
	defer s.endTurn(u)
	if err := c.acquire(t); err != nil {
		return e, err
	}
	defer c.release()
	// The batch after the point begins beyond the position only if it is in the index now. One that is synced during the read may not.
	p, ok := c.index.floor(q.From)
	followed := c.index.has(p.To)
	if ok {
		file := c.file
		err = s.block(t, func() (err error) {
			e, err = c.identity.findIn(file, p, q)
			return err
		})
		if err != nil { // A full read tells damage from other failures, and records it.
			batches, holder, err := c.fetch(t, []point{p})
			defer holder.Release()
			if err != nil {
				return e, err
			}
			intact := prefix(batches, p.To-p.From, maxFrameSize)
			e = batch.Find(p.From, intact, q)
			if len(e.Entries) == 0 && len(intact) < len(batches) {
				return e, c.miss()
			}
		}
	}
	// An excerpt without entries stands only if the copy lacks no batch that could have them.
	if len(e.Entries) > 0 || e.Next >= q.Length || p.From <= e.Next && e.Next < p.To || e.Next == p.To && followed {
		return e, nil
	}
	return loglet.Excerpt{}, c.miss()
}

// An opening is the first block of a frame.
type opening struct {
	header
	block []byte // gathered
	first uint64 // the position of the frame's first entry
}

// findIn answers a query from the last of a point's frames that begins at or before its position.
func (i identity) findIn(file File, p point, q loglet.Query) (loglet.Excerpt, error) {
	var found *opening
	for frames := p.frames(); len(frames) > 0; {
		middle := len(frames) / 2
		o, err := i.readOpening(file, frames[middle])
		switch {
		case err != nil:
			return loglet.Excerpt{}, err
		case o.first <= q.From:
			found, frames = o, frames[middle+1:]
		default:
			frames = frames[:middle]
		}
	}
	if found == nil {
		return loglet.Excerpt{}, errNoShortcut
	}
	if d := i.decodeDirectory(found.block[headerSize:], found.From); d != nil && d.verified() {
		return i.findByDirectory(file, found, d, q)
	}
	frame, err := i.readPart(file, found, 0, int(found.size/blockSize)*len(found.block))
	if err != nil {
		return loglet.Excerpt{}, err
	}
	var batches [][]byte
	for _, b := range i.intactBatches(frame, found.header, found.Range) {
		if batch.Unchanged(b) {
			batches = append(batches, b)
		}
	}
	if len(batches) != int(found.To-found.From) {
		return loglet.Excerpt{}, errNoShortcut
	}
	return batch.Find(found.From, batches, q), nil
}

func (i identity) readOpening(file File, position int64) (*opening, error) {
	block := aligned(blockSize)
	if err := readPadded(file, block, position); err != nil {
		return nil, err
	}
	// The header shows that the first sector is this copy's, and the sector's checksum
	// then covers the header of the first batch, which is in it.
	h, ok, _ := i.decodeHeader(block, position)
	if !ok || showsDamage(block[:sectorSize], position) {
		return nil, errNoShortcut
	}
	o := &opening{header: h, block: gather(block)}
	first, ok := batch.Header(o.block[headerSize+batchOverhead:])
	if !ok {
		return nil, errNoShortcut
	}
	o.first = uint64(first.Start().Position)
	return o, nil
}

func (i identity) findByDirectory(file File, o *opening, d directory, q loglet.Query) (loglet.Excerpt, error) {
	if q.From >= uint64(d.header().End().Position) {
		return loglet.Excerpt{Next: o.To}, nil
	}
	if d.header().InColumns() {
		e := batch.Referral(d.header().Segment(), d.header().Start().Offset, q)
		e.Next = o.To
		return e, nil
	}
	low, high := d.below(q.From+1)-1, d.below(q.To)
	if low < 0 || high <= low {
		return loglet.Excerpt{}, errNoShortcut
	}
	first, _ := d.section(low)
	last, _ := d.section(high - 1)
	base := headerSize + batchOverhead + len(d) + batchOverhead
	data, err := i.readPart(file, o, base+first.From, base+last.To)
	if err != nil {
		return loglet.Excerpt{}, err
	}
	// The heads of records may lie between two sections, where no checksum covers them. So each is parsed alone.
	x := batch.Extract{Query: q, Segment: d.header().Segment(), Offset: d.header().Start().Offset, Time: d.header().Time()}
	for n := low; n < high; n++ {
		s, crc := d.section(n)
		bytes := data[s.From-first.From : s.To-first.From]
		if crc != i.batchCRC(o.From, bytes) {
			return loglet.Excerpt{}, errNoShortcut
		}
		x.Add(s, bytes)
	}
	e := x.Excerpt()
	e.Next = o.To
	return e, nil
}

// readPart returns the bytes between two places of a frame, as it was before it was spread over sectors.
func (i identity) readPart(file File, o *opening, from, to int) ([]byte, error) {
	if to <= len(o.block) {
		return o.block[from:to], nil
	}
	perBlock := len(o.block)
	skipped := from / perBlock
	buf := aligned(int64((to+perBlock-1)/perBlock-skipped) * blockSize)
	if err := readPadded(file, buf, o.position+int64(skipped)*blockSize); err != nil {
		return nil, err
	}
	return gather(buf)[from-skipped*perBlock : to-skipped*perBlock], nil
}
