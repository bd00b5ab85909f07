package partition

import (
	"fmt"
	"net"
	"net/netip"
	"os"
)

// A addressPair names the calling end of a loopback connection.
type addressPair struct{ caller, callee netip.AddrPort }

func addressesOf(accepted net.Conn) addressPair {
	return addressPair{accepted.RemoteAddr().(*net.TCPAddr).AddrPort(), accepted.LocalAddr().(*net.TCPAddr).AddrPort()}
}

// origins returns the owner of each of the calls that this process or one of the
// named ones has made. What cannot be read, as when a process has just died, is left out.
func origins(calls []addressPair, pids map[string]int) map[addressPair]string {
	sockets, _ := findSockets(calls)
	found := map[addressPair]string{}
	claim := func(name string, pid int) {
		if len(sockets) == 0 {
			return
		}
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			target, _ := os.Readlink(dir + file.Name())
			if call, wanted := sockets[target]; wanted {
				found[call] = name
				delete(sockets, target)
			}
		}
	}
	for name, pid := range pids {
		claim(name, pid)
	}
	claim(outsider, os.Getpid())
	return found
}
