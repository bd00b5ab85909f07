package archive

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// A batch's header has headerBytes. The segment's ID and the batch's offset are next to each other in it.
const segmentInHeader, offsetInHeader, headerBytes = 8, 16, 64

// A stamp says which placement a stored batch belongs to. It is a hash of the placement's ID, and is XORed over the batch's
// segment ID and offset. So the batch passes its own checksum only once the right stamp has been taken off.
//
// That tells a true batch from one in another placement's part, and from one that a writer has made up inside an entry:
// a placement's ID is drawn after the segment is sealed, so no entry can depend on it. Format 4 has the zero stamp.
type stamp [16]byte

func stampOf(p loglet.Placement) stamp {
	if !chain.ArchivedOf(p).Stamped {
		return stamp{}
	}
	hash := sha256.Sum256(le.AppendUint64(nil, p.ID))
	return stamp(hash[:])
}

// toggle puts the stamp on a batch or takes it off, in place, and returns the batch.
func (s stamp) toggle(raw []byte) []byte {
	fields := raw[min(len(raw), segmentInHeader):]
	subtle.XORBytes(fields, fields, s[:])
	return raw
}
