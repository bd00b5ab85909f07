package network

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A portPair names the calling end of a loopback connection.
type portPair struct{ caller, callee int }

func portsOf(accepted net.Conn) portPair {
	return portPair{accepted.RemoteAddr().(*net.TCPAddr).Port, accepted.LocalAddr().(*net.TCPAddr).Port}
}

// origins returns the owner of each TCP socket that this process or one of the
// named ones has. What cannot be read, as when a process has just died, is left out.
func origins(pids map[string]int) map[portPair]string {
	sockets, _ := listSockets()
	found := map[portPair]string{}
	claim := func(name string, pid int) {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, file := range files {
			target, _ := os.Readlink(file)
			if ports, isTCP := sockets[target]; isTCP {
				found[ports] = name
			}
		}
	}
	claim(outsider, os.Getpid())
	for name, pid := range pids {
		claim(name, pid)
	}
	return found
}

// listSockets returns the machine's TCP sockets, by what their descriptors link to.
//
//	sl  local_address rem_address   st tx_queue:rx_queue tr:when     retrnsmt uid  timeout inode
//	0:  0100007F:A1B2 0100007F:2710 01 00000000:00000000 00:00000000 00000000 1000 0       81234
func listSockets() (map[string]portPair, error) {
	table, err := os.ReadFile("/proc/net/tcp")
	port := func(address string) int {
		_, hex, _ := strings.Cut(address, ":")
		port, _ := strconv.ParseUint(hex, 16, 16)
		return int(port)
	}
	sockets := map[string]portPair{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 9 {
			sockets["socket:["+fields[9]+"]"] = portPair{port(fields[1]), port(fields[2])}
		}
	}
	return sockets, err
}
