package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node listens on seven ports in a row. These are their distances from the first.
const (
	clientPort = iota
	httpPort
	meshPort
	metadataPeerPort
	metadataClientPort
	etcdPeerPort
	etcdClientPort
	// Ports is how many there are.
	Ports
)

// Config describes a node.
type Config struct {
	// Name is unique in the cluster, and Dir is the node's data directory. The name defaults to that in the certificate.
	Name, Dir string
	// RunDir is a directory on a tmpfs, where the node keeps a memo of how far its disk has got. With that, a
	// restart of the process needs no word from a node that is down. It is /dev/shm by default, or "none".
	RunDir string
	// Listen is the host and the first of the node's ports. Advertise is the same
	// as others see it, if that differs.
	Listen, Advertise string
	// Zone names what the node may fail together with. Copies are spread over zones. A node that has had one does not start without.
	Zone string
	// Witness makes this a small node that votes and witnesses, and holds no segments, sequencer or clients. A node keeps its role.
	// With one, three other nodes need no operator after a reboot beside a dead one. It is off because appends then wait for
	// the witnesses, as on five nodes. Set it on a fourth machine. See journal/memo.md.
	Witness bool
	// Version names this build in the cluster's status.
	Version string
	// InitialClusterVersion is for tests: the cluster version at which a new cluster starts. Zero means the newest.
	InitialClusterVersion uint32
	// HTTPHosts are further DNS names by which the JSON API may be asked.
	HTTPHosts []string

	// A node finds its cluster in one of three ways, and then remembers it.
	//
	// InitialMembers gives the advertised address, by name, of each node that embeds one of
	// the first members of the metadata store. All must be up to found the cluster.
	InitialMembers map[string]string
	// Join lists the addresses of any nodes of a cluster that is running.
	Join []string
	// Metadata lists the endpoints of an operator's own etcd, to hold the metadata.
	Metadata []string

	// Certs is a directory with ca.crt, tls.crt and tls.key, from `switchyard certs`. It turns on
	// TLS and access control. Without it a node listens only on loopback, unless it is Insecure.
	//
	// Both are off: certificates must be made first, and without them whoever reaches a port owns the cluster. Set Certs for any
	// cluster that is not on loopback, and Insecure only for a trial on a closed network. At 150,000 appends a second, TLS took
	// 3.42 cores for 2.22. See journal/security.md.
	Certs    string
	Insecure bool
	// MetadataCerts is such a directory for calling an operator's own etcd.
	MetadataCerts string

	// RepairAfter is how long a node may be away before its segments are copied
	// again and its memberships in the embedded etcd clusters go to another,
	// RepairRate how many bytes a second this node copies at most, and
	// ScrubEvery how often it reads all that it holds. Zero means the default.
	RepairAfter, ScrubEvery time.Duration
	RepairRate              uint64
	// ScrubArchiveEvery is how often each archived segment is read. Zero means ScrubEvery.
	ScrubArchiveEvery time.Duration
	// ArchiveDeleteAfter is how long a segment stays in an archive once it is no longer needed, so that a
	// cluster on copies of this one's disks can object to its deletion. Zero means the default.
	ArchiveDeleteAfter time.Duration

	// ClockError is added to the node's wall clock. It is for fault tests.
	// It spares them root, and is off because it falsifies entries' times. See journal/clocks.md.
	ClockError time.Duration
	// LeastSilence is how long a peer that keeps its connections may always be silent before it is suspected.
	// It is for tests that are not about failover, in which a busy machine would otherwise cause one.
	// How many it spares was not measured. It is off because it delays real failovers. See journal/runs/suite.md.
	LeastSilence time.Duration

	// Loglets adds protocols, by name. Every node of a cluster needs the same ones.
	Loglets map[string]func(*loop.Loop) loglet.Loglet
	Logger  *slog.Logger
}

func (c *Config) settle() (err error) {
	if c.Name == "" && c.Certs == "" {
		return errors.New("a node needs a --name, or --certs to take it from")
	} else if c.Name == "" {
		if c.Name, err = certs.NodeIn(c.Certs); err != nil {
			return err
		}
	}
	for _, name := range []string{"quorum", "striped", metastore.EtcdProtocol, api.ArchiveProtocol} {
		if c.Loglets[name] != nil {
			return fmt.Errorf("a loglet cannot be called %q: that protocol is built in", name)
		}
	}
	if v := version.Version(c.InitialClusterVersion); v != 0 && (v < version.Oldest || v > version.Newest) {
		return fmt.Errorf("the initial cluster version is from %d to %d, not %d", version.Oldest, version.Newest, v)
	}
	if c.Advertise == "" {
		c.Advertise = c.Listen
	}
	if c.RepairAfter == 0 {
		c.RepairAfter = repair.Defaults.RepairAfter
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	c.Logger = c.Logger.With("node", c.Name)
	if err := controller.CheckName("node", c.Name); err != nil {
		return err
	}
	if c.Dir == "" {
		return errors.New("a node needs a directory")
	}
	if min(len(c.InitialMembers), 1)+min(len(c.Join), 1)+min(len(c.Metadata), 1) != 1 {
		return errors.New("a node needs exactly one of --initial-members, --join and --metadata")
	}
	if c.Witness && len(c.Metadata) > 0 {
		return errors.New("--witness is a vote in the embedded metadata store, so it cannot be used with --metadata")
	}
	for _, address := range append([]string{c.Listen, c.Advertise}, c.seeds()...) {
		_, port, err := net.SplitHostPort(address)
		if n, _ := strconv.Atoi(port); err != nil || n < 1 || n > 1<<16-Ports || strings.Contains(address, " ") {
			return fmt.Errorf("%q is not a host and a port with %d more after it", address, Ports-1)
		}
	}
	for _, endpoint := range c.Metadata { // While the others answer, nothing else would show that one is malformed.
		if !etcdEndpoint.MatchString(endpoint) {
			return fmt.Errorf("%q is not an endpoint of etcd: give --metadata as host:port, http://host:port or https://host:port", endpoint)
		}
	}
	if host, _, _ := net.SplitHostPort(c.Advertise); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("others cannot reach this node at %q: advertise an address", c.Advertise)
	}
	if address, ok := c.InitialMembers[c.Name]; ok && address != c.Advertise {
		return fmt.Errorf("the initial members have %s at %s, but it advertises %s; if it has moved since the cluster was founded, use --join instead", c.Name, address, c.Advertise)
	}
	return nil
}

var etcdEndpoint = regexp.MustCompile(`^(https?://)?[^\s/]*:[\w-]+$`)

// seeds lists the addresses at which a node looks for its cluster.
func (c *Config) seeds() []string {
	return slices.AppendSeq(slices.Clone(c.Join), maps.Values(c.InitialMembers))
}

// founding spells the initial members in one way.
func (c *Config) founding() string {
	var initialMembers []string
	for _, name := range slices.Sorted(maps.Keys(c.InitialMembers)) {
		initialMembers = append(initialMembers, name+"="+c.InitialMembers[name])
	}
	return strings.Join(initialMembers, ",")
}

// shift returns the address of another of a node's ports.
func shift(address string, distance int) string {
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+distance))
}
