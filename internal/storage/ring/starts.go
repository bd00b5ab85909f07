package ring

// Each start takes a place in the label, so a loop of crashes would push out the incarnation that an
// open segment names. So after loopStarts starts, an incarnation holds its place only on trial. The
// next start takes that very place, unless the ring has been needed meanwhile. To drop an
// incarnation is always safe, since the ring then only answers for less.
//
// The next start takes the boot's number too, so an incarnation writes no block while it is on trial.

const loopStarts = maxIncarnations / 2

func (l *label) onTrial() bool { return l.starts >= loopStarts }

// admit gives an incarnation the first place.
func (l *label) admit(incarnation uint64) {
	if !l.onTrial() {
		l.boot, l.starts = l.boot+1, l.starts+1
		copy(l.incarnations[1:], l.incarnations[:])
	}
	l.incarnations[0] = incarnation
}

// Named tells the ring that a segment names this incarnation as its holder, which may get no batch for long.
func (r *Ring) Named() {
	if r.named {
		return
	}
	r.named = true
	r.whenLoaded(func(err error) {
		if r.named = err == nil; r.named {
			r.flush()
		}
	})
}

// endTrial stores a label in which this incarnation keeps its place. Batches wait meanwhile.
func (r *Ring) endTrial() {
	r.busy = true
	file, kept, watch := r.file, r.label, r.watch()
	kept.starts = 0
	r.offload(func() error {
		return watch.Time(func() error {
			if _, err := file.WriteAt(kept.encode(), labelAt); err != nil {
				return err
			}
			return file.Sync()
		})
	}, func(err error) {
		if r.stopwatch = nil; err == nil {
			r.label = kept
		} else {
			r.named = false
			r.answer(r.queue.Len(), r.fail(err))
		}
		r.busy = false
		r.flush()
	})
}
