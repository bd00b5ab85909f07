//go:build linux

// Diskrig gives a real process a disk that can be made to fail. It mounts a FUSE loopback over
// a directory, and takes one command on each line of its input:
//
//	slow DURATION   every fsync takes this much longer; a long one is a hung disk
//	lag DURATION    the same, but a synchronous write stays quick
//	dead            every open, read, write and fsync fails with EIO
//	full            every write fails with ENOSPC, and no space is free
//	heal            the disk works again, and fsyncs that wait are let through
//
// It prints "ok" once it has mounted and after each command, and unmounts when its input ends.
// It is a module of its own, so that Switchyard does not depend on FUSE.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: diskrig DIR")
	}
	dir, d := os.Args[1], new(disk)
	d.fault.Store(&fault{})
	server, err := mount(dir, d)
	if err != nil {
		log.Fatalf("cannot mount %s: %v", dir, err)
	}
	fmt.Println("ok")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if f, err := parse(lines.Text()); err != nil {
			fmt.Println(err)
		} else {
			d.fault.Store(f)
			fmt.Println("ok")
		}
	}
	d.fault.Store(&fault{})
	if syscall.Unmount(dir, syscall.MNT_DETACH) != nil {
		_ = server.Unmount() // Without root, that takes fusermount.
	}
}

func parse(command string) (*fault, error) {
	switch verb, argument, _ := strings.Cut(command, " "); verb {
	case "slow", "lag":
		delay, err := time.ParseDuration(argument)
		return &fault{delay: delay, onlyFsync: verb == "lag"}, err
	case "dead":
		return &fault{read: syscall.EIO, write: syscall.EIO}, nil
	case "full":
		return &fault{write: syscall.ENOSPC}, nil
	case "heal":
		return &fault{}, nil
	}
	return nil, fmt.Errorf("there is no command %q", command)
}

// mount covers dir, and reaches what is underneath through a descriptor that it opened before.
func mount(dir string, d *disk) (*fuse.Server, error) {
	under, err := syscall.Open(dir, syscall.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	if err := syscall.Fstat(under, &stat); err != nil {
		return nil, err
	}
	d.under = fmt.Sprintf("/proc/self/fd/%d/", under)
	root := &fs.LoopbackRoot{Path: d.under, Dev: stat.Dev}
	root.RootNode = &node{&fs.LoopbackNode{RootData: root}, d}
	syscall.Umask(0)
	return fs.Mount(dir, root.RootNode, &fs.Options{
		EntryTimeout: new(time.Second), AttrTimeout: new(time.Second),
		MountOptions: fuse.MountOptions{
			DirectMount: true, FsName: "diskrig", Name: "diskrig",
			MaxWrite: 1 << 20, MaxBackground: 128, DisableXAttrs: true, ExplicitDataCacheControl: true,
		},
	})
}
