package vouch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"syscall"
)

// A File is a witness's place on a real disk: two files, overwritten in turn, so
// that a torn write leaves the one before. Replacing one by a rename would commit
// the filesystem's journal beside the appends' syncs, and fail on a full disk.
//
//	| CRC32 (4) | length (4) | sequence (8) | contents | zeros, to a multiple of slotStep |
type File struct {
	slots    [2]*os.File
	sequence uint64
	// block is what was last written. Its memory is used again, since a witness may save hundreds of times a second.
	block []byte
}

const (
	slotHeader = 16
	slotStep   = 4 << 10
)

var le = binary.LittleEndian

// OpenFile opens or makes the files whose names begin with path, and returns what
// was last saved. If that is damaged it returns less, which the witnesses refute.
// The caller syncs the directory.
func OpenFile(path string) (f *File, found []byte, err error) {
	f = new(File)
	for i, suffix := range []string{".0", ".1"} {
		var b []byte
		if f.slots[i], err = os.OpenFile(path+suffix, os.O_RDWR|os.O_CREATE|syscall.O_DSYNC, 0o600); err == nil {
			b, err = io.ReadAll(f.slots[i])
		}
		if err != nil {
			return nil, nil, errors.Join(err, f.Close())
		}
		if len(b) < slotHeader || int(le.Uint32(b[4:])) > len(b)-slotHeader {
			continue
		}
		b = b[:slotHeader+le.Uint32(b[4:])]
		if sequence := le.Uint64(b[8:]); le.Uint32(b) == crc32.ChecksumIEEE(b[4:]) && sequence > f.sequence {
			f.sequence, found = sequence, b[slotHeader:]
		}
	}
	return f, found, nil
}

// Save is for [Config.Save].
func (f *File) Save(contents []byte) error {
	size, next := slotHeader+len(contents), f.sequence+1
	f.block = append(f.block[:0], make([]byte, (size/slotStep+1)*slotStep)...)
	b := f.block
	le.PutUint32(b[4:], uint32(len(contents)))
	le.PutUint64(b[8:], next)
	copy(b[slotHeader:], contents)
	le.PutUint32(b, crc32.ChecksumIEEE(b[4:size]))
	if _, err := f.slots[next%2].WriteAt(b, 0); err != nil {
		return err
	}
	f.sequence = next
	return nil
}

// Close closes the files.
func (f *File) Close() error {
	var errs []error
	for _, slot := range f.slots {
		if slot != nil {
			errs = append(errs, slot.Close())
		}
	}
	return errors.Join(errs...)
}
