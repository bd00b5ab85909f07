//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The clients are in the recorder's own network namespace, at nearAddress and farAddress. Each node has a
// namespace, and so has the router between them all, which drops what the State says.
const (
	nodes       = 5
	allNodes    = Set(1<<nodes - 1)
	nearAddress = "10.88.0.2"
	farAddress  = "10.88.0.3"
	// strangeAddress is that of callers without a credential.
	strangeAddress = "10.88.0.4"
	// diskMiB is the size of each node's tmpfs, of which a run uses about half.
	diskMiB = 1600
)

func name(n int) string     { return "n" + strconv.Itoa(n+1) }
func address(n int) string  { return fmt.Sprintf("10.88.%d.2", n+1) }
func endpoint(n int) string { return address(n) + ":7400" }

func numberOf(node string) int {
	n, _ := strconv.Atoi(strings.TrimPrefix(node, "n"))
	return n - 1
}

func setOf(members ...int) (s Set) {
	for _, n := range members {
		s |= 1 << n
	}
	return s
}

func (s Set) members() (members []int) {
	for n := range nodes {
		if s.has(n) {
			members = append(members, n)
		}
	}
	return members
}

func (s Set) String() string {
	var names []string
	for _, n := range s.members() {
		names = append(names, name(n))
	}
	return strings.Join(names, ",")
}

type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool
	exited   chan struct{}
	frozen   bool
}

// void ends a run that shows nothing, because the recorder or its machine failed.
func void(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "VOID: "+format+"\n", args...)
	os.Exit(2)
}

func must(err error) {
	if err != nil {
		void("%v", err)
	}
}

func shell(script string) {
	if out, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		void("%v: %s\n%s", err, out, script)
	}
}

func (r *rig) in(namespace string) string {
	return "nsenter --net=" + filepath.Join(r.work, "net", namespace) + " "
}

func (r *rig) disk(n int) string { return filepath.Join(r.work, name(n)) }
func (r *rig) dir(n int) string  { return filepath.Join(r.disk(n), "data") }

func (r *rig) build() {
	if os.Getpid() != 1 {
		void("start the recorder with its script, which gives it namespaces of its own")
	}
	must(os.Mkdir(filepath.Join(r.work, "net"), 0o755))
	var s strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&s, format+"\n", args...) }
	namespace := func(name string) string {
		path := filepath.Join(r.work, "net", name)
		line("touch %s; unshare --net=%[1]s ip link set lo up", path)
		return path
	}
	router, there := namespace("router"), r.in("router")
	line("%s bash -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'", there)
	line("ip link set lo up; ip link add eth0 type veth peer name clients netns %s", router)
	line("ip addr add %s/24 dev eth0; ip addr add %s/24 dev eth0; ip link set eth0 up; ip route add default via 10.88.0.1", nearAddress, farAddress)
	line("ip addr add %s/24 dev eth0", strangeAddress)
	line("echo 8000 65000 > /proc/sys/net/ipv4/ip_local_port_range; echo 1 > /proc/sys/net/ipv4/tcp_tw_reuse") // The clients stand for many machines.
	line("%s ip addr add 10.88.0.1/24 dev clients; %[1]s ip link set clients up", there)
	for n := range nodes {
		own, here := namespace(name(n)), r.in(name(n))
		line("%s ip link add %s type veth peer name eth0 netns %s", there, name(n), own)
		line("%s ip addr add 10.88.%d.1/24 dev %s; %[1]s ip link set %[3]s up", there, n+1, name(n))
		line("%s ip addr add %s/24 dev eth0; %[1]s ip link set eth0 up; %[1]s ip route add default via 10.88.%[3]d.1", here, address(n), n+1)
		if r.linkMbit > 0 {
			line("%s tc qdisc add dev eth0 root tbf rate %dmbit burst 128k latency 20ms", here, r.linkMbit)
		}
		must(os.Mkdir(r.disk(n), 0o755))
		if !r.onDisk || r.smallDisks {
			must(syscall.Mount("tmpfs", r.disk(n), "tmpfs", 0, fmt.Sprintf("size=%dm", diskMiB)))
		}
	}
	line(`%s nft -f - <<END
table ip cuts {
	set links { type ipv4_addr . ipv4_addr; }
	set ports { type inet_service; }
	chain some { }
	chain forward {
		type filter hook forward priority 0;
		ip saddr . ip daddr @links drop
		tcp dport @ports drop
		tcp sport @ports drop
		jump some
	}
}
END`, there)
	shell(s.String())
}

// route has the router drop what a state says, in one step.
func (r *rig) route(s State) {
	var rules strings.Builder
	drop := func(when bool, from, to string) {
		if when {
			fmt.Fprintf(&rules, "add element ip cuts links { %s . %s }\n", from, to)
		}
	}
	for a := range nodes {
		for b := range nodes {
			drop(s.Cut[a].has(b), address(a), address(b))
		}
		drop(s.Unreached.has(a), nearAddress, address(a))
		drop(s.Unheard.has(a), address(a), nearAddress)
		drop(s.Unreached.has(a) || s.FarCut, farAddress, address(a))
		drop(s.Unheard.has(a) || s.FarCut || s.FarDeaf, address(a), farAddress)
	}
	if s.MetaCut {
		rules.WriteString("add element ip cuts ports { 7403, 7404 }\n")
	}
	if s.EtcdCut {
		rules.WriteString("add element ip cuts ports { 7405, 7406 }\n")
	}
	if rules.String() != r.rules {
		r.rules = rules.String()
		shell(r.in("router") + "nft -f - <<END\nflush set ip cuts links\nflush set ip cuts ports\n" + r.rules + "END")
	}
}

// dropSome drops the packets that match, both ways between a node and the other nodes or the clients. Without a match it drops none.
func (r *rig) dropSome(n int, clients bool, match string) {
	others, rules := "!= 10.88.0.0/24", ""
	if clients {
		others = "10.88.0.0/24"
	}
	if match != "" {
		rules = fmt.Sprintf("add rule ip cuts some ip saddr %s ip daddr %s %s drop\nadd rule ip cuts some ip daddr %[1]s ip saddr %[2]s %[3]s drop\n", address(n), others, match)
	}
	shell(r.in("router") + "nft -f - <<END\nflush chain ip cuts some\n" + rules + "END")
}

// nodeCPUs are the processors that the nodes share, if the scenario keeps them short of those.
func (r *rig) nodeCPUs() string {
	var own unix.CPUSet
	must(unix.SchedGetaffinity(0, &own))
	var list []string
	for cpu := 0; len(list) < min(r.cores, own.Count()); cpu++ {
		if own.IsSet(cpu) {
			list = append(list, strconv.Itoa(cpu))
		}
	}
	return strings.Join(list, ",")
}

// compete has other programs take part of the nodes' processors, until stop is called.
func (r *rig) compete(each int) (stop func()) {
	var busy []*exec.Cmd
	for range each {
		for cpu := range strings.SplitSeq(r.nodeCPUs(), ",") {
			cmd := exec.Command("taskset", "-c", cpu, "bash", "-c", "while :; do :; done")
			must(cmd.Start())
			busy = append(busy, cmd)
		}
	}
	return func() {
		for _, cmd := range busy {
			_, _ = cmd.Process.Kill(), cmd.Wait()
		}
	}
}

func (r *rig) launch(n int) {
	var members []string
	for _, m := range cmp.Or(r.founders[n], allNodes).members() {
		members = append(members, name(m)+"="+endpoint(m))
	}
	args := strings.Fields(r.in(name(n)))
	if r.cores > 0 {
		args = append(args, "taskset", "-c", r.nodeCPUs())
	}
	binary := r.binary
	if r.outdated.has(n) {
		binary = r.release
	}
	args = append(args, binary, "node", "--name", name(n), "--dir", r.dir(n), "--listen", endpoint(n),
		"--initial-members", strings.Join(members, ","), "--cores", "4", "--memory", "1GiB")
	if r.secure {
		args = append(args, "--certs", r.certs(name(n)))
	} else {
		args = append(args, "--insecure")
	}
	// Each node's starts are a reboot, which loses its memo, and a restart of its process in turn.
	memory := filepath.Join(r.work, name(n)+".run")
	if r.starts[n]++; r.starts[n]%2 == 1 {
		_ = syscall.Unmount(memory, syscall.MNT_DETACH) // At first nothing is mounted.
		must(os.MkdirAll(memory, 0o700))
		must(syscall.Mount("tmpfs", memory, "tmpfs", 0, "size=16m"))
	}
	out, err := os.OpenFile(filepath.Join(r.work, name(n)+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer out.Close()
	p := &process{cmd: exec.Command(args[0], args[1:]...), exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.Env = append(os.Environ(), "SWITCHYARD_RUN_DIR="+cmp.Or(os.Getenv("SWITCHYARD_RUN_DIR"), memory))
	if r.slowDisks {
		startSlowed(p.cmd, &r.syncDelay[n], &r.onlyFsync)
	} else {
		must(p.cmd.Start())
	}
	r.procs[n] = p
	go func() {
		err := p.cmd.Wait()
		if !p.expected.Load() {
			r.say("%s ended by itself: %v", name(n), err)
			keep(r, &r.rec.Exits, Exit{r.now(), n, fmt.Sprint(err)})
		}
		close(p.exited)
	}()
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// worsen records a fault, and then makes its cuts.
func (r *rig) worsen(change func(*State)) {
	change(&r.state)
	r.note(true)
	r.route(r.state)
}

// mend removes cuts, and then records that.
func (r *rig) mend(change func(*State)) {
	change(&r.state)
	r.route(r.state)
	r.note(false)
}

func (r *rig) note(worse bool) {
	s := r.state
	s.At, s.Worse = r.now(), worse
	keep(r, &r.rec.States, s)
}

func (r *rig) signal(which Set, signal syscall.Signal) {
	r.worsen(func(s *State) { s.Down |= which })
	for _, n := range which.members() {
		p := r.procs[n]
		p.frozen = signal == syscall.SIGSTOP
		if !p.frozen {
			p.expected.Store(true)
		}
		_ = p.cmd.Process.Signal(signal) // It may have ended, which is recorded.
	}
}

func (r *rig) freeze(which Set) { r.signal(which, syscall.SIGSTOP) }

func (r *rig) kill(which Set) {
	r.signal(which, syscall.SIGKILL)
	for _, n := range which.members() {
		<-r.procs[n].exited
	}
}

func (r *rig) terminate(n int) {
	r.signal(setOf(n), syscall.SIGTERM)
	r.await("M6", name(n)+" ends after SIGTERM", 30*time.Second, func() string {
		select {
		case <-r.procs[n].exited:
			return ""
		case <-time.After(time.Second):
			return "it still runs"
		}
	})
	if r.procs[n].running() {
		r.kill(setOf(n))
	}
}

// revive thaws or starts nodes.
func (r *rig) revive(which Set) {
	which &^= r.gone
	for _, n := range which.members() {
		if p := r.procs[n]; p == nil || !p.running() {
			r.launch(n)
		} else if p.frozen {
			p.frozen = false
			_ = p.cmd.Process.Signal(syscall.SIGCONT)
		}
	}
	r.mend(func(s *State) { s.Down &^= which })
}

// heal mends everything but the nodes that are gone for good.
func (r *rig) heal() {
	r.revive(allNodes)
	r.mend(func(s *State) { *s = State{Down: r.gone, Retired: r.gone, Limited: s.Limited} })
}

// cut drops the packets from some nodes to others.
func (s *State) cut(from, to Set) {
	for _, a := range from.members() {
		s.Cut[a] |= to &^ setOf(a)
	}
}

func (s *State) separate(a, b Set) {
	s.cut(a, b)
	s.cut(b, a)
}

// snapshot copies a node's directory, as it is at one moment.
func (r *rig) snapshot(n int) {
	r.freeze(setOf(n))
	time.Sleep(20 * time.Millisecond)
	shell(fmt.Sprintf("rm -rf %s.old; cp -a --sparse=always %[1]s %[1]s.old", r.dir(n)))
	r.revive(setOf(n))
}

func (r *rig) putBack(n int) { shell(fmt.Sprintf("rm -rf %s; mv %[1]s.old %[1]s", r.dir(n))) }
func (r *rig) wipe(n int)    { must(os.RemoveAll(r.dir(n))) }

// free returns a disk's free space, in MiB.
func (r *rig) free(n int) int {
	var fs unix.Statfs_t
	must(unix.Statfs(r.disk(n), &fs))
	return int(fs.Bavail * uint64(fs.Bsize) >> 20)
}

func (r *rig) frees() (free []int) {
	for n := range nodes {
		free = append(free, r.free(n))
	}
	return free
}

// squeeze leaves so many MiB free on each disk, as if another program had taken the rest. With none it gives all back.
func (r *rig) squeeze(leave int) {
	for n := range nodes {
		var err error = syscall.EINVAL // It says that the node has written more meanwhile.
		for try := 0; try < 100 && err == syscall.EINVAL; try++ {
			var fs unix.Statfs_t
			must(unix.Statfs(r.disk(n), &fs))
			size := int64(fs.Blocks-fs.Bfree)*fs.Bsize + int64(leave)<<20
			if leave == none {
				size = int64(diskMiB) << 20
			}
			err = syscall.Mount("tmpfs", r.disk(n), "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
		}
		must(err)
	}
}
