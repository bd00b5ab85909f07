package partition

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"strings"
)

const socketTable = "/proc/net/tcp"

// A portPair names the calling end of a loopback connection.
type portPair struct{ caller, callee int }

func portsOf(accepted net.Conn) portPair {
	return portPair{accepted.RemoteAddr().(*net.TCPAddr).Port, accepted.LocalAddr().(*net.TCPAddr).Port}
}

// origins returns the owner of each of the calls that this process or one of the
// named ones has made. What cannot be read, as when a process has just died, is left out.
func origins(calls []portPair, pids map[string]int) map[portPair]string {
	sockets, found := findSockets(calls), map[portPair]string{}
	claim := func(name string, pid int) {
		if len(sockets) == 0 {
			return
		}
		folder := fmt.Sprintf("/proc/%d/fd/", pid)
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			target, _ := os.Readlink(folder + file.Name())
			if ports, wanted := sockets[target]; wanted {
				found[ports] = name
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

// findSockets returns those of the calls that are open, by what their descriptors
// link to. The table has every socket of the machine, so few lines are parsed.
//
//	sl  local_address rem_address   st tx_queue:rx_queue tr:when     retrnsmt uid  timeout inode
//	0:  0100007F:A1B2 0100007F:2710 01 00000000:00000000 00:00000000 00000000 1000 0       81234
func findSockets(calls []portPair) map[string]portPair {
	wanted, sockets := map[string]portPair{}, map[string]portPair{}
	for _, call := range calls {
		wanted[fmt.Sprintf("%04X%04X", call.caller, call.callee)] = call
	}
	table, err := os.Open(socketTable)
	if err != nil {
		return nil
	}
	defer table.Close()
	for lines := bufio.NewScanner(table); len(wanted) > 0 && lines.Scan(); {
		_, addresses, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		if len(addresses) < len("0100007F:A1B2 0100007F:2710") {
			continue
		}
		ports := string(addresses[9:13]) + string(addresses[23:27])
		if call, ok := wanted[ports]; ok {
			if fields := strings.Fields(lines.Text()); len(fields) > 9 && fields[9] != "0" {
				sockets["socket:["+fields[9]+"]"] = call
				delete(wanted, ports)
			}
		}
	}
	return sockets
}
