// Squeezefs mounts one flat directory that lives in memory, for a node's segments. It gives back exactly the bytes
// that were written, whatever they are, but keeps the entries of test/largelog several hundred times smaller.
// A sync does nothing, and the files end with the process.
//
// It prints "ok" once it has mounted, and unmounts when its input ends.
// It is a module of its own, so that Switchyard does not depend on FUSE.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func main() {
	log.SetFlags(0)
	root := new(directory)
	flag.Int64Var(&root.capacity, "capacity", 4e12, "the size that the disk claims to have, in bytes")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: squeezefs [-capacity BYTES] DIR")
	}
	debug.SetGCPercent(50)                       // Nearly all of the heap is files.
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // A signal to the whole group must not leave a dead mount behind.
	server, err := fs.Mount(flag.Arg(0), root, &fs.Options{
		EntryTimeout: new(time.Second), AttrTimeout: new(time.Second), UID: uint32(os.Getuid()), GID: uint32(os.Getgid()),
		MountOptions: fuse.MountOptions{DirectMount: true, FsName: "squeezefs", Name: "squeezefs", MaxWrite: 1 << 20, MaxBackground: 128, DisableXAttrs: true},
	})
	if err != nil {
		log.Fatalf("cannot mount %s: %v", flag.Arg(0), err)
	}
	fmt.Println("ok")
	_, _ = io.Copy(io.Discard, os.Stdin)
	if err := server.Unmount(); err != nil {
		log.Fatal(err)
	}
}

// A directory leaves the names to the library, which keeps them in the inode.
type directory struct {
	fs.Inode
	capacity int64
	used     atomic.Int64
}

func (d *directory) Create(ctx context.Context, _ string, _, _ uint32, _ *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	return d.NewPersistentInode(ctx, &file{directory: d}, fs.StableAttr{Mode: syscall.S_IFREG}), nil, fuse.FOPEN_DIRECT_IO, 0
}

func (d *directory) Unlink(_ context.Context, name string) syscall.Errno {
	if child := d.GetChild(name); child != nil {
		child.ForgetPersistent()
	}
	return 0
}

func (d *directory) Rename(ctx context.Context, _ string, _ fs.InodeEmbedder, to string, flags uint32) syscall.Errno {
	if flags != 0 {
		return syscall.EINVAL
	}
	return d.Unlink(ctx, to)
}

func (d *directory) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (d *directory) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const block = 4096
	free := uint64(max(0, d.capacity-d.used.Load()) / block)
	*out = fuse.StatfsOut{Bsize: block, Frsize: block, Blocks: uint64(d.capacity / block), Bfree: free, Bavail: free, NameLen: 255}
	return 0
}

type file struct {
	fs.Inode
	contents
	directory *directory
}

// OnForget is called once the file has no name and is not open.
func (f *file) OnForget() { f.directory.used.Add(f.truncate(0)) }

func (f *file) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *file) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Nlink, out.Size = 0o600, 1, uint64(f.length())
	return 0
}

func (f *file) Setattr(ctx context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if size, ok := in.GetSize(); ok {
		f.directory.used.Add(f.truncate(int64(size)))
	}
	return f.Getattr(ctx, nil, out)
}

func (f *file) Read(_ context.Context, _ fs.FileHandle, buf []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(f.read(buf, at)), 0
}

func (f *file) Write(_ context.Context, _ fs.FileHandle, data []byte, at int64) (uint32, syscall.Errno) {
	if d := f.directory; d.used.Load()+at+int64(len(data))-f.length() > d.capacity {
		return 0, syscall.ENOSPC
	}
	f.directory.used.Add(f.write(data, at))
	return uint32(len(data)), 0
}

func (f *file) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }
