package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A Plan is what all the machines of a run have in common.
type Plan struct {
	// The machines, as host or host:port. The servers' nodes are named n1, n2 and so on.
	Servers, Writers, Readers []string

	// Rate is appends a second from all the writers together. Zero is as fast as they are answered.
	Rate float64
	Size int
	// Clients is the number of writing connections in all, and ReadersEach that of the readers on each of their machines.
	Clients, ReadersEach int
	Skew                 float64
	Warmup, Duration     time.Duration
	Layout               *api.Layout

	// SwapEvery, if set, moves the sequencer to the next server that often.
	SwapEvery time.Duration
	// DeployAt, if set, restarts the nodes one after another, from that long after the warm-up began.
	DeployAt time.Duration
	// Kill names a node that is killed at KillAt: for good, or with KillEvery again and again.
	// With Freeze it is first stopped for a second, so that no closed connection tells of its loss.
	Kill              string
	KillAt, KillEvery time.Duration
	Freeze            bool
}

// A machine uses the seven ports of a node, and the one after them.
const (
	defaultPort = 7400
	meetingPort = 7
)

// logName is the log that a run makes.
const logName = "sizing"

// A Role is what a machine does in a run.
type Role string

// The roles.
const (
	Server Role = "server"
	Writer Role = "writer"
	Reader Role = "reader"
)

// A Machine is one entry of a plan's lists.
type Machine struct {
	Role    Role   `json:"role"`
	Index   int    `json:"index"` // within its role
	Address string `json:"address"`
}

func (m Machine) String() string {
	if m.Role == Server {
		return fmt.Sprintf("%s %s (%s)", m.Role, m.Address, m.node())
	}
	return fmt.Sprintf("%s %s", m.Role, m.Address)
}

func (m Machine) node() string { return fmt.Sprint("n", m.Index+1) }

func (m Machine) split() (host string, port int) {
	host, text, err := net.SplitHostPort(m.Address)
	if port, _ = strconv.Atoi(text); err != nil {
		return m.Address, defaultPort
	}
	return host, port
}

// at returns the address of one of the machine's ports, counted from its first.
func (m Machine) at(offset int) string {
	host, port := m.split()
	return net.JoinHostPort(host, strconv.Itoa(port+offset))
}

// machines lists those that have any of the roles, or all of them.
func (p *Plan) machines(roles ...Role) (all []Machine) {
	for _, list := range []struct {
		role      Role
		addresses []string
	}{{Server, p.Servers}, {Writer, p.Writers}, {Reader, p.Readers}} {
		for i, address := range list.addresses {
			if len(roles) == 0 || slices.Contains(roles, list.role) {
				all = append(all, Machine{list.role, i, address})
			}
		}
	}
	return all
}

func (p *Plan) endpoints() (endpoints []string) {
	for _, m := range p.machines(Server) {
		endpoints = append(endpoints, m.at(0))
	}
	return endpoints
}

func (p *Plan) end() time.Duration { return p.Warmup + p.Duration }

// Check returns an error for a plan that cannot be run.
func (p *Plan) Check() error {
	seen := map[string]bool{}
	for _, m := range p.machines() {
		if seen[m.at(0)] {
			return fmt.Errorf("%s is listed twice; to give a machine two roles, list it with two ports, ten apart", m.Address)
		}
		seen[m.at(0)] = true
	}
	switch {
	case len(p.Servers) < 3 || len(p.Writers) == 0:
		return errors.New("a run needs at least three --servers and one of --writers")
	case p.Duration < time.Second:
		return errors.New("the duration must be at least a second")
	case p.Rate < 0 || min(p.Warmup, p.SwapEvery, p.DeployAt, p.KillAt, p.KillEvery) < 0:
		return errors.New("rates and durations cannot be negative")
	case p.Clients < len(p.Writers) || p.ReadersEach < 1:
		return errors.New("every machine needs at least one client or reader")
	case p.Kill != "" && !slices.ContainsFunc(p.machines(Server), func(m Machine) bool { return m.node() == p.Kill }):
		return fmt.Errorf("there is no node %s to kill: the servers' nodes are n1 to n%d", p.Kill, len(p.Servers))
	}
	return nil
}

// Find returns the machine with the given address, among those with any of the roles.
// Without an address it returns the only one whose host is this machine.
func (p *Plan) Find(address string, roles ...Role) (Machine, error) {
	found := slices.DeleteFunc(p.machines(roles...), func(m Machine) bool {
		if address != "" {
			return m.at(0) != Machine{Address: address}.at(0)
		}
		return m.link() == ""
	})
	if len(found) != 1 {
		return Machine{}, fmt.Errorf("%d of the machines listed for this role could be this one; say which with --me", len(found))
	}
	return found[0], nil
}

// link returns the name of the local interface that has the machine's address, if there is one.
func (m Machine) link() string {
	host, _ := m.split()
	ips, _ := net.LookupIP(host)
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		for _, a := range addresses {
			if own, ok := a.(*net.IPNet); ok && slices.ContainsFunc(ips, own.IP.Equal) {
				return i.Name
			}
		}
	}
	return ""
}
