package client

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/compression"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// Field numbers from log.proto.
const (
	responsePieces                          = 14
	pieceEntries, pieceZstd, piecePlainSize = 1, 2, 3
)

// addPiece adds the entries of an encoded api.Piece.
func (r *readResponse) addPiece(piece []byte) error {
	frame, size, err := r.parsePiece(piece)
	if err != nil || frame == nil {
		return err
	} else if size > uint64(api.MaxMessageBytes-r.expanded) {
		return errors.New("the node sent compressed entries that are larger than a message may be")
	}
	var plain []byte
	if room := int(size) + compression.Slack; r.borrow {
		lent := direct.Buffers.Get(room)
		r.lentPlain, plain = append(r.lentPlain, lent), (*lent)[:size]
	} else {
		plain = make([]byte, size, room)
	}
	r.expanded += len(plain)
	if err := compression.Expand(plain, frame); err != nil {
		return err
	}
	if frame, _, err = r.parsePiece(plain); frame != nil {
		return errors.New("the node sent entries that are compressed twice")
	}
	return err
}

// parsePiece adds the plain entries of an encoded api.Piece, and returns its other fields.
func (r *readResponse) parsePiece(piece []byte) (frame []byte, size uint64, _ error) {
	for len(piece) > 0 {
		field, kind, n := protowire.ConsumeTag(piece)
		if n < 0 {
			return nil, 0, protowire.ParseError(n)
		}
		switch piece = piece[n:]; {
		case field == pieceEntries && kind == protowire.BytesType:
			var entry []byte
			entry, n = protowire.ConsumeBytes(piece)
			r.Entries = append(r.Entries, slices.Clip(entry))
		case field == pieceZstd && kind == protowire.BytesType:
			frame, n = protowire.ConsumeBytes(piece)
		case field == piecePlainSize && kind == protowire.VarintType:
			size, n = protowire.ConsumeVarint(piece)
		default:
			n = protowire.ConsumeFieldValue(field, kind, piece)
		}
		if n < 0 {
			return nil, 0, protowire.ParseError(n)
		}
		piece = piece[n:]
	}
	return frame, size, nil
}
