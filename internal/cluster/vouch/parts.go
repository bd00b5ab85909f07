package vouch

import "maps"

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
	w.parts[part] = measure
	return w.found[part]
}

func (w *Witness) measure() map[string]Extents {
	parts := map[string]Extents{}
	maps.Copy(parts, w.found)
	for part, measure := range w.parts {
		parts[part] = measure()
	}
	return parts
}
