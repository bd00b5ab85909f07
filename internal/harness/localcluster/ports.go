package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

const (
	// RangeSize is how many consecutive ports a cluster may use.
	RangeSize = 200

	// Free ranges lie below the ephemeral ports. Among those, any outgoing
	// connection could take a node's port while the node is down.
	lowestPort = 10_000
	// usualEphemeral is where they start on Linux by default, and lower than on macOS.
	usualEphemeral = 32_768
)

// firstEphemeral is where this machine's ephemeral ports start, if that leaves room below.
func firstEphemeral() int {
	var first int
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has it.
	if _, err := fmt.Sscan(string(setting), &first); err != nil || first < lowestPort+10*RangeSize {
		return usualEphemeral
	}
	return min(first, usualEphemeral)
}

// Ports is a range of loopback ports that no other caller of ReservePorts, in any
// process, gets until it is released. The reservation is a listener on the
// range's last port, so it needs no lock file and ends with its holder.
type Ports struct {
	// First starts the RangeSize-1 ports that are free to use.
	First int
	claim net.Listener
}

// ReservePorts finds a range in which nothing listens.
func ReservePorts() (*Ports, error) {
	for _, i := range rand.Perm((firstEphemeral() - lowestPort) / RangeSize) {
		first := lowestPort + i*RangeSize
		claim, err := net.Listen("tcp", loopback(first+RangeSize-1))
		if err != nil {
			continue
		}
		if checkFree(first, RangeSize-1) == nil {
			return &Ports{First: first, claim: claim}, nil
		}
		claim.Close()
	}
	return nil, errors.New("no range of loopback ports is free")
}

// Release gives the range up.
func (p *Ports) Release() { p.claim.Close() }

// checkFree connects to each port rather than listening on it. A child that is
// being started just then would inherit the listener and keep it until its exec,
// which on a busy machine can be after the port's rightful owner has started.
func checkFree(first, count int) error {
	for port := first; port < first+count; port++ {
		conn, err := net.DialTimeout("tcp", loopback(port), probeTimeout)
		if err == nil {
			conn.Close()
			return fmt.Errorf("something listens on %s", loopback(port))
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
	}
	return nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
