package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/switchyard-log/switchyard/internal/certs"
	"github.com/switchyard-log/switchyard/internal/controller"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node listens on five ports in a row. These are their distances from the first.
const (
	clientPort = iota
	httpPort
	meshPort
	metadataPeerPort
	metadataClientPort
	// Ports is how many there are.
	Ports
)

// Config describes a node.
type Config struct {
	// Name is unique in the cluster, and Dir is the node's own folder.
	Name, Dir string
	// Listen is the host and the first of the node's ports. Advertise is the same
	// as others see it, if that differs.
	Listen, Advertise string
	// Zone names what the node may fail together with. Copies are spread over zones.
	Zone string
	// HTTPHosts are further DNS names by which the JSON API may be asked.
	HTTPHosts []string

	// Founders gives the advertised address of each node that embeds a member of
	// the metadata store, by name. Every node of a cluster is given the same.
	Founders map[string]string
	// Metadata lists the endpoints of an operator's own etcd, to use instead.
	Metadata []string
	// EtcdLoglet lists the endpoints of the etcd cluster that holds etcd segments.
	EtcdLoglet []string

	// Insecure lets a node that nothing guards listen beyond loopback.
	Insecure bool

	// Loglets adds protocols, by name. Every node of a cluster needs the same ones.
	Loglets map[string]func(*loop.Loop) loglet.Loglet
	Logger  *slog.Logger
}

func (c *Config) settle() error {
	if c.Advertise == "" {
		c.Advertise = c.Listen
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	c.Logger = c.Logger.With("node", c.Name)
	if err := controller.CheckName("node", c.Name); err != nil {
		return err
	}
	if c.Dir == "" {
		return errors.New("a node needs a folder")
	}
	if (len(c.Founders) == 0) == (len(c.Metadata) == 0) {
		return errors.New("a node needs either the founders or the endpoints of a metadata store, and not both")
	}
	for _, address := range append([]string{c.Listen, c.Advertise}, slices.Collect(maps.Values(c.Founders))...) {
		_, port, err := net.SplitHostPort(address)
		if n, _ := strconv.Atoi(port); err != nil || n < 1 || n > 1<<16-Ports {
			return fmt.Errorf("%q is not a host and a port with %d more after it", address, Ports-1)
		}
	}
	if err := certs.RequireLoopback(c.Listen); err != nil && !c.Insecure {
		return err
	}
	if host, _, _ := net.SplitHostPort(c.Advertise); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("others cannot reach this node at %q: advertise an address", c.Advertise)
	}
	if address, ok := c.Founders[c.Name]; ok && address != c.Advertise {
		return fmt.Errorf("the founders have %s at %s, but it advertises %s", c.Name, address, c.Advertise)
	}
	return nil
}

// shift returns the address of another of a node's ports.
func shift(address string, distance int) string {
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+distance))
}
