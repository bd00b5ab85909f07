package verify

import (
	"fmt"
	"net"
	"os"

	"github.com/prometheus/procfs"
)

// A portPair names the calling end of a loopback connection.
type portPair struct{ caller, callee uint64 }

func portsOf(accepted net.Conn) portPair {
	return portPair{uint64(accepted.RemoteAddr().(*net.TCPAddr).Port), uint64(accepted.LocalAddr().(*net.TCPAddr).Port)}
}

// origins returns the owner of each TCP socket that this process or one of the
// named ones has. What cannot be read, as when a process has just died, is left out.
func origins(pids map[string]int) map[portPair]string {
	inodes, _ := socketInodes()
	found := map[portPair]string{}
	claim := func(name string, pid int) {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return
		}
		files, _ := process.FileDescriptorTargets()
		for _, file := range files {
			var inode uint64
			if _, err := fmt.Sscanf(file, "socket:[%d]", &inode); err == nil {
				found[inodes[inode]] = name
			}
		}
	}
	claim(outsider, os.Getpid())
	for name, pid := range pids {
		claim(name, pid)
	}
	return found
}

func socketInodes() (map[uint64]portPair, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	sockets, err := proc.NetTCP()
	inodes := map[uint64]portPair{}
	for _, s := range sockets {
		inodes[s.Inode] = portPair{s.LocalPort, s.RemPort}
	}
	return inodes, err
}
