package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// A silent cut needs real packets to be lost, and a proxy would add its own latency to every figure.
// So each node gets a network namespace, and a router in another drops what a case tells it to:
//
//	clients 10.232.0.2 ── router ── n1 10.231.1.2, n2 10.231.2.2, ...
const (
	nodeNetworks  = "10.231.0.0/16"
	clientNetwork = "10.232.0.0/24"
	clientAddress = "10.232.0.2"
	// isolatedMark is set in the environment once this process has a namespace of its own.
	isolatedMark = "SWITCHYARD_BENCHMARKS_ISOLATED"
)

// isolate starts this program again in a network namespace, so that it changes nothing of the machine's network.
func isolate() error {
	if os.Getenv(isolatedMark) != "" {
		return exec.Command("ip", "link", "set", "lo", "up").Run()
	}
	unshare, err := exec.LookPath("unshare")
	self, err2 := os.Executable()
	if err := errors.Join(err, err2); err != nil {
		return fmt.Errorf("cutting links needs Linux, with unshare, nsenter and ip: %w", err)
	}
	args := []string{unshare, "--net"}
	if os.Getuid() != 0 {
		args = append(args, "--map-root-user")
	}
	return syscall.Exec(unshare, slices.Concat(args, []string{self}, os.Args[1:]), append(os.Environ(), isolatedMark+"=1"))
}

// A namespace lasts for as long as its holder's input is open, and so ends with this process at the latest.
type namespace struct {
	holder *exec.Cmd
	input  io.Closer
}

func newNamespace() (*namespace, error) {
	n := &namespace{holder: exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up && echo 1 >/proc/sys/net/ipv4/ip_forward && echo && exec cat")}
	input, err := n.holder.StdinPipe()
	output, err2 := n.holder.StdoutPipe()
	if err := errors.Join(err, err2); err != nil {
		return nil, err
	}
	n.input, n.holder.Stderr = input, os.Stderr
	if err := n.holder.Start(); err != nil {
		return nil, err
	}
	if !bufio.NewScanner(output).Scan() {
		return nil, fmt.Errorf("make a network namespace: %w", n.holder.Wait())
	}
	return n, nil
}

// enter is what goes before a command to run it in a namespace, given by a process that is in it.
func enter(pid int) []string { return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", pid)} }

func runIP(pid int, commands string) error {
	argv := append(enter(pid), "ip", "-batch", "-")
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(commands)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

type links struct {
	router *namespace
	nodes  map[string]*namespace
}

func newLinks(nodes int) (_ *links, err error) {
	l := &links{nodes: map[string]*namespace{}}
	if l.router, err = newNamespace(); err != nil {
		return nil, err
	}
	err = l.plug("clients", os.Getpid(), "10.232.0")
	for i := 1; i <= nodes && err == nil; i++ {
		name := fmt.Sprint("n", i)
		var n *namespace
		if n, err = newNamespace(); err == nil {
			l.nodes[name] = n
			err = l.plug(name, n.holder.Process.Pid, subnet(name))
		}
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func subnet(node string) string { return "10.231." + strings.TrimPrefix(node, "n") }

// plug connects a namespace to the router, with packets as large as loopback's.
func (l *links) plug(name string, pid int, subnet string) error {
	err := runIP(l.router.holder.Process.Pid, fmt.Sprintf(`link add to-%s mtu 65000 type veth peer name uplink mtu 65000 netns %d
		address add %s.1/24 dev to-%[1]s
		link set to-%[1]s up
		`, name, pid, subnet))
	return errors.Join(err, runIP(pid, fmt.Sprintf(`address add %s.2/24 dev uplink
		link set uplink up
		route add default via %[1]s.1
		`, subnet)))
}

// machine is a [localcluster.Config.Machine].
func (l *links) machine(name string) (host string, prefix []string) {
	return subnet(name) + ".2", enter(l.nodes[name].holder.Process.Pid)
}

// rules adds or deletes the router's rules that drop all packets between a node and some networks.
func (l *links) rules(verb, node string, networks []string) error {
	var commands strings.Builder
	for _, network := range networks {
		fmt.Fprintf(&commands, "rule %s from %s.2 to %s blackhole\nrule %[1]s from %[3]s to %[2]s.2 blackhole\n", verb, subnet(node), network)
	}
	return runIP(l.router.holder.Process.Pid, commands.String())
}

func (l *links) close() {
	_ = runIP(os.Getpid(), "link del uplink\n") // The kernel would remove it too late for the next case.
	for _, n := range l.nodes {
		n.close()
	}
	l.router.close()
}

func (n *namespace) close() {
	n.input.Close()
	_ = n.holder.Wait() // It ends when its input does.
}
