package vouch

// The witnesses judge only the file that has the count. An operator who puts back an older
// copy of the segments, or of one file among them, leaves that file as it was. So with each
// count the node records how far the rest of its data directory has been synced, and after a
// restart the owner of each part compares. The witnesses vouch for the record, and the
// record vouches for the parts.

// Extents say how far each of a part's files, by some ID, has been synced. An extent
// never goes back, and no power cut can leave its file short of it.
type Extents = map[uint64]uint64

// SegmentsPart names the part that has the node's copies of segments.
const SegmentsPart = "segments"

// Track has a part's extents recorded with each count from now on. Until then the
// record keeps those that the last incarnation left, which Track returns.
func (w *Witness) Track(part string, measure func() Extents) (found Extents) {
	w.parts[part] = func() *table { return newTable(measure()) }
	return w.found[part]
}

// TrackChanges is [Witness.Track] for a part with many files. The first call of changes returns all its extents.
// Each later call returns those that have changed since, with zero for a file that no longer has one.
func (w *Witness) TrackChanges(part string, changes func() Extents) {
	t := newTable(nil)
	w.parts[part] = func() *table { return t.change(changes()) }
}

// keepFound has the record keep what the last incarnation left of each part, until the part is tracked.
func (w *Witness) keepFound() {
	for part, extents := range w.found {
		t := newTable(extents)
		w.parts[part] = func() *table { return t }
	}
}

// measure returns tables that stay as they are until the next call, so a save may read them away from the loop.
func (w *Witness) measure() map[string]*table {
	parts := make(map[string]*table, len(w.parts))
	for part, measure := range w.parts {
		parts[part] = measure()
	}
	return parts
}
