package memfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

const (
	pageSize   = 4096
	sectorSize = 512 // written whole or not at all
)

// An image is a file's contents. Pages are never modified, so images share
// them. A nil page is zeros, as is all of the last page beyond size.
type image struct {
	pages []*page
	size  int64
}

// A page has its bytes, or once it is packed a function that appends them to a slice.
type page struct {
	bytes  *[pageSize]byte
	unpack func([]byte) []byte
}

func (im image) clone() image { return image{slices.Clone(im.pages), im.size} }

var zeros [pageSize]byte

func (im *image) page(i int64) *[pageSize]byte {
	if i >= int64(len(im.pages)) || im.pages[i] == nil {
		return &zeros
	}
	if p := im.pages[i]; p.bytes != nil {
		return p.bytes
	}
	return (*[pageSize]byte)(im.pages[i].unpack(make([]byte, 0, pageSize)))
}

func (im *image) resize(size int64) {
	if tail := size % pageSize; size < im.size && tail > 0 {
		im.write(zeros[tail:], size)
	}
	count := int((size + pageSize - 1) / pageSize)
	im.pages = append(im.pages[:min(count, len(im.pages))], make([]*page, max(0, count-len(im.pages)))...)
	im.size = size
}

// write changes pages that the image has.
func (im *image) write(data []byte, at int64) {
	for len(data) > 0 {
		bytes := *im.page(at / pageSize)
		n := copy(bytes[at%pageSize:], data)
		im.pages[at/pageSize] = &page{bytes: &bytes}
		data, at = data[n:], at+int64(n)
	}
}

func (im *image) flip(bit int64) {
	if at := bit / 8; at < im.size {
		im.write([]byte{im.page(at / pageSize)[at%pageSize] ^ 1<<(bit%8)}, at)
	}
}

type inode struct {
	visible, durable image
	dirty            []int64 // the pages that the next sync writes
}

func (n *inode) clone() *inode {
	return &inode{n.visible.clone(), n.durable.clone(), slices.Clone(n.dirty)}
}

func (n *inode) sync() {
	n.durable.resize(n.visible.size)
	for _, i := range n.dirty {
		if i < int64(len(n.durable.pages)) {
			n.durable.pages[i] = n.visible.pages[i]
		}
	}
	n.dirty = nil
}

func (n *inode) crash(r *rand.Rand) *inode {
	im := n.durable.clone()
	if r != nil {
		if r.IntN(4) > 0 {
			im.resize(n.visible.size)
		}
		survival := []float64{0, 0.5, 0.95, 1}[r.IntN(4)]
		for _, i := range n.dirty {
			for at := i * pageSize; at < min((i+1)*pageSize, im.size, n.visible.size); at += sectorSize {
				if r.Float64() < survival {
					im.write(n.visible.page(i)[at%pageSize:][:min(sectorSize, im.size-at)], at)
				}
			}
		}
	}
	return &inode{visible: im, durable: im.clone()}
}

type file struct {
	fs     *FS
	name   string
	inode  *inode
	closed bool
}

// do is [FS.do] for a file that must be open.
func (f *file) do(op Op, run func(injected error) error) error {
	return f.fs.do(op, f.name, func(injected error) error {
		if f.closed {
			return fs.ErrClosed
		}
		return run(injected)
	})
}

func (f *file) ReadAt(buf []byte, at int64) (n int, err error) {
	err = f.do(Read, func(injected error) error {
		im := &f.inode.visible
		for injected == nil && n < len(buf) && at < im.size {
			copied := copy(buf[n:], im.page(at / pageSize)[at%pageSize:min(pageSize, at%pageSize+im.size-at)])
			n, at = n+copied, at+int64(copied)
		}
		f.fs.bytesRead += int64(n)
		return injected
	})
	if err == nil && n < len(buf) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(data []byte, at int64) (int, error) {
	err := f.do(Write, func(err error) error {
		im := &f.inode.visible
		if err != nil {
			data = data[:len(data)/2]
		}
		if end := at + int64(len(data)); end > im.size {
			if room := im.size + f.fs.free(); end > room {
				data, err = data[:max(0, room-at)], syscall.ENOSPC
			}
			if len(data) > 0 {
				im.resize(max(im.size, at+int64(len(data))))
			}
		}
		im.write(data, at)
		for i := at / pageSize; i*pageSize < at+int64(len(data)); i++ {
			f.inode.dirty = append(f.inode.dirty, i)
		}
		return err
	})
	return len(data), err
}

func (f *file) Truncate(size int64) error {
	return f.do(Truncate, func(injected error) error {
		if injected != nil {
			return injected
		}
		n := f.inode
		for i := size / pageSize; i < int64(len(n.visible.pages)); i++ {
			n.dirty = append(n.dirty, i) // zeros, should the file grow again before a sync
		}
		n.visible.resize(size)
		return nil
	})
}

func (f *file) Sync() error {
	return f.do(Sync, func(injected error) error {
		if injected != nil {
			f.inode.dirty = nil
			return injected
		}
		f.inode.sync()
		return nil
	})
}

func (f *file) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.inode.visible.size, nil
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	f.fs.handles--
	return nil
}
