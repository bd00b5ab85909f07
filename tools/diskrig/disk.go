//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A fault is what is wrong with a disk. The zero value is nothing.
type fault struct {
	delay       time.Duration
	onlyFsync   bool // Synchronous writes are not delayed.
	read, write syscall.Errno
}

type disk struct {
	under string
	fault atomic.Pointer[fault]
}

// await holds an fsync for as long as the fault says, and returns its outcome.
func (d *disk) await(ctx context.Context) syscall.Errno {
	for began := time.Now(); ; {
		f := d.fault.Load()
		left := f.delay - time.Since(began)
		if left <= 0 {
			return f.read
		}
		if time.Sleep(min(left, 20*time.Millisecond)); killed(ctx) {
			return syscall.EINTR
		}
	}
}

// killed reports whether the caller has SIGKILL pending. It cannot die until it is answered.
func killed(ctx context.Context) bool {
	caller, ok := fuse.FromContext(ctx)
	if !ok || ctx.Err() == nil {
		return false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", caller.Pid))
	_, rest, _ := strings.Cut(string(status), "SigPnd:\t")
	mask, _, _ := strings.Cut(rest, "\n")
	pending, _ := strconv.ParseUint(mask, 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}

// A node is a file or a directory of the disk.
type node struct {
	*fs.LoopbackNode
	disk *disk
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.disk}
}

// The kernel turns a synchronous write into a write and an fsync, so those flags are not passed on.
const (
	execFlag = 0x20
	ownFlags = syscall.O_DIRECT | syscall.O_SYNC | syscall.O_DSYNC | syscall.O_APPEND | execFlag
)

func (n *node) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if errno := n.disk.fault.Load().read; errno != 0 {
		return nil, 0, errno
	}
	fd, err := syscall.Open(n.disk.under+n.Path(nil), int(flags)&^ownFlags, 0)
	return &file{n.disk, fd, flags}, 0, fs.ToErrno(err)
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	if errno := n.disk.fault.Load().write; errno != 0 {
		return nil, nil, 0, errno
	}
	fd, err := syscall.Open(n.disk.under+n.Path(nil)+"/"+name, int(flags)&^ownFlags|syscall.O_CREAT, mode)
	if err != nil {
		return nil, nil, 0, fs.ToErrno(err)
	}
	inode, errno := n.Lookup(ctx, name, out)
	if errno != 0 {
		syscall.Close(fd)
	}
	return inode, &file{n.disk, fd, flags}, 0, errno
}

func (n *node) Setattr(ctx context.Context, f fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	size, truncates := in.GetSize()
	open, ok := f.(*file)
	if !truncates || !ok {
		return n.LoopbackNode.Setattr(ctx, nil, in, out)
	}
	if err := syscall.Ftruncate(open.fd, int64(size)); err != nil { // The file may no longer have a name.
		return fs.ToErrno(err)
	}
	return open.Getattr(ctx, out)
}

func (n *node) Statfs(ctx context.Context, out *fuse.StatfsOut) syscall.Errno {
	errno := n.LoopbackNode.Statfs(ctx, out)
	if n.disk.fault.Load().write == syscall.ENOSPC {
		out.Bfree, out.Bavail = 0, 0
	}
	return errno
}

func (n *node) CopyFileRange(context.Context, fs.FileHandle, uint64, *fs.Inode, fs.FileHandle, uint64, uint64, uint64) (uint32, syscall.Errno) {
	return 0, syscall.ENOSYS // The kernel then reads and writes.
}

type file struct {
	disk  *disk
	fd    int
	flags uint32
}

func (f *file) Release(context.Context) syscall.Errno { return fs.ToErrno(syscall.Close(f.fd)) }

func (f *file) Getattr(_ context.Context, out *fuse.AttrOut) syscall.Errno {
	var stat syscall.Stat_t
	err := syscall.Fstat(f.fd, &stat)
	out.FromStat(&stat)
	return fs.ToErrno(err)
}

func (f *file) Read(_ context.Context, buf []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	if errno := f.disk.fault.Load().read; errno != 0 {
		return nil, errno
	}
	n, err := syscall.Pread(f.fd, buf, at)
	return fuse.ReadResultData(buf[:max(n, 0)]), fs.ToErrno(err)
}

func (f *file) Write(_ context.Context, data []byte, at int64) (uint32, syscall.Errno) {
	if errno := f.disk.fault.Load().write; errno != 0 {
		return 0, errno
	}
	n, err := syscall.Pwrite(f.fd, data, at)
	return uint32(max(n, 0)), fs.ToErrno(err)
}

func (f *file) Allocate(_ context.Context, at, length uint64, mode uint32) syscall.Errno {
	if errno := f.disk.fault.Load().write; errno != 0 {
		return errno
	}
	return fs.ToErrno(syscall.Fallocate(f.fd, mode, int64(at), int64(length)))
}

func (f *file) Fsync(ctx context.Context, _ uint32) syscall.Errno {
	if !f.disk.fault.Load().onlyFsync || f.flags&syscall.O_DSYNC == 0 {
		if errno := f.disk.await(ctx); errno != 0 {
			return errno
		}
	}
	return fs.ToErrno(syscall.Fdatasync(f.fd))
}
