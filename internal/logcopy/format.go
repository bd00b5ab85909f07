package logcopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/blob"
)

// A backup is a manifest and any number of parts, in a folder that is named for the log's ID and the keys:
//
//	FOLDER/backup.json
//	FOLDER/FROM-TO-SEGMENT-SIZE-bytes
//	FOLDER/FROM-TO-SEGMENT.part
//	FOLDER/ids/ID
//	FOLDER/marks/START-END-GENERATION-EPOCH
//
// A part has the positions from FROM to before TO, and SEGMENT is as in [Place]. It is a series of pieces, each
// after its length as a varint, in one zstd frame with a checksum. If the backup has recipients, that is encrypted with age.
//
// Earlier releases would cut a run with tags in the wrong place. So a part that has tags begins with an empty piece, which they
// refuse. The manifest then gets format 2, by which they say why. That alone would not do, since it is stored after the part.
//
// A store has no compare-and-swap, so only the manifest is ever replaced by something else. Backups of different logs or with different keys have
// different folders, and two parts with one name have the same entries. Parts may overlap, as when two copiers run at once.
//
// IDs and marks are objects with no bytes. An ID is random, and is written once, before the first manifest. A backup that version 0.2.0
// began gets one later, whose name says so. A mark has the numbers of a manifest, and is deleted only after one that covers it has been stored.
// So those numbers never fall, whichever copier's manifest comes last.
//
// An object that is stored before each part has the part's size in its name. So a listing shows a part that has been cut short.
// If the part is encrypted, that name ends with a dot and a hash of its age header. The header is random, so it shows without a key whether the size is that of the part which is there now.

const (
	backupFormat, taggedFormat = 1, 2

	manifestName   = "backup.json"
	partName       = "%020d-%020d-%016x.part"
	sizeName       = "%020d-%020d-%016x-%d-bytes"
	idsFolder      = "ids/"
	inheritsSuffix = ".inherits"
	markName       = "marks/%020d-%020d-%d-%d"
	// A part ends with the piece that takes it to partBytes, before compression.
	partBytes    = 8 << 20
	maxPartBytes = 2 * partBytes
)

// A manifest says what a backup holds.
type manifest struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster_id"`
	Log     string `json:"log"`
	LogID   uint64 `json:"log_id,string"`
	// Recipients are the public keys to which the parts are encrypted, in order.
	Recipients []string `json:"recipients,omitempty"`
	// The parts reach from Start at least to End, so the loss of the last one is noticed too.
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
	// Generation and Epoch are the highest that the log was seen to have.
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	Checksum   string `json:"sha256"`
	// Compressed is set if the log was when the backup began. It is only a default for a restore. The checksum leaves it out, since earlier releases would.
	Compressed bool `json:"compressed,omitempty"`
}

func (m manifest) sum() string {
	m.Checksum, m.Compressed = "", false
	text, _ := json.Marshal(m) // Numbers and strings always encode.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

func (m manifest) folder() string {
	return manifest{LogID: m.LogID, Recipients: m.Recipients}.sum()[:16] + "/"
}

func (m manifest) save(ctx context.Context, store blob.Store) error {
	m.Checksum = m.sum()
	text, _ := json.MarshalIndent(m, "", "  ")
	return store.Put(ctx, m.folder()+manifestName, bytes.NewReader(append(text, '\n')))
}

func (m manifest) mark() string { return fmt.Sprintf(markName, m.Start, m.End, m.Generation, m.Epoch) }

func parseMark(name string) (m manifest, ok bool) {
	_, err := fmt.Sscanf(name, markName, &m.Start, &m.End, &m.Generation, &m.Epoch)
	return m, err == nil && m.mark() == name
}

// A part is one object of a backup.
type part struct {
	from uint64
	to   Place
	size int64
}

func (p part) name() string { return fmt.Sprintf(partName, p.from, p.to.Position, p.to.Segment) }

func parsePart(name string) (p part, ok bool) {
	_, err := fmt.Sscanf(name, partName, &p.from, &p.to.Position, &p.to.Segment)
	return p, err == nil && p.name() == name
}

func (p part) sizeName() string {
	return fmt.Sprintf(sizeName, p.from, p.to.Position, p.to.Segment, p.size)
}

// headerTag ends the name of the object with an encrypted part's size.
func headerTag(object []byte) (string, error) {
	header, err := age.ExtractHeader(bytes.NewReader(object))
	return fmt.Sprintf(".%.8x", sha256.Sum256(header)), err
}

func parseSize(name string) (p part, ok bool) {
	name, _, _ = strings.Cut(name, ".")
	_, err := fmt.Sscanf(name, sizeName, &p.from, &p.to.Position, &p.to.Segment, &p.size)
	return p, err == nil && p.sizeName() == name
}

// The options are constant, so neither constructor fails.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(partsAtOnce), zstd.WithWindowSize(1<<20))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(partsAtOnce), zstd.WithDecoderMaxMemory(maxPartBytes))
		return d
	})
	scratch = sync.Pool{New: func() any { return new(make([]byte, 0, partBytes+2*pieceBytes)) }}
)

var emptyPiece = []byte{0}

// putPart stores pieces as one object in a folder, after its size.
func putPart(ctx context.Context, store blob.Store, folder string, as part, pieces []*Piece, recipients []age.Recipient) (err error) {
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	plain := *room
	if slices.ContainsFunc(pieces, hasTags) {
		plain = append(plain, emptyPiece...)
	}
	for _, p := range pieces {
		plain = protowire.AppendVarint(plain, uint64(proto.Size(p)))
		if plain, err = (proto.MarshalOptions{}).MarshalAppend(plain, p); err != nil {
			return err
		}
	}
	// A Put that has failed may still be reading, so the object itself is not in pooled memory.
	object := compressor().EncodeAll(plain, make([]byte, 0, compressor().MaxEncodedSize(len(plain))))
	var tag string
	if len(recipients) > 0 {
		sealed := bytes.NewBuffer(make([]byte, 0, len(object)+len(object)/1024+4096))
		w, err := age.Encrypt(sealed, recipients...)
		if err != nil {
			return err
		}
		_, err = w.Write(object)
		if err := cmp.Or(err, w.Close()); err != nil {
			return err
		}
		object = sealed.Bytes()
		if tag, err = headerTag(object); err != nil {
			return err
		}
	}
	as.size = int64(len(object))
	if err := store.Put(ctx, folder+as.sizeName()+tag, bytes.NewReader(nil)); err != nil {
		return err
	}
	return store.Put(ctx, folder+as.name(), bytes.NewReader(object))
}

var errWrongKey = errors.New("none of the keys fits")

// decodePart undoes [putPart], and checks that the pieces are those of a log's part.
func decodePart(object []byte, logID uint64, of part, identities []age.Identity) (pieces []*Piece, _ error) {
	if len(identities) > 0 {
		r, err := age.Decrypt(bytes.NewReader(object), identities...)
		if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
			return nil, errWrongKey
		} else if err != nil {
			return nil, err
		}
		opened := bytes.NewBuffer(make([]byte, 0, len(object)+bytes.MinRead))
		if _, err := io.Copy(opened, r); err != nil {
			return nil, err
		}
		object = opened.Bytes()
	}
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	plain, err := decompressor().DecodeAll(object, *room)
	if err != nil {
		return nil, err
	}
	at := Place{Position: of.from}
	for plain = bytes.TrimPrefix(plain, emptyPiece); len(plain) > 0; {
		encoded, n := protowire.ConsumeBytes(plain)
		p := new(Piece)
		if err := cmp.Or(protowire.ParseError(n), proto.Unmarshal(encoded, p)); err != nil {
			return nil, err
		}
		from, to, ok := extent(p)
		for _, r := range p.Runs {
			ok = ok && r.EntriesEach() > 0 && (len(r.Tags) == 0 || uint64(len(r.Tags)) == endOf(r)-r.Position)
		}
		if !ok || p.LogId != logID || from != at.Position {
			return nil, errors.New("it has the entries of another log, or of other positions")
		}
		pieces, at, plain = append(pieces, p), to, plain[n:]
	}
	if at != of.to {
		return nil, fmt.Errorf("it ends at position %d", at.Position)
	}
	return pieces, nil
}
