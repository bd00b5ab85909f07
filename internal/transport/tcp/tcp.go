// Package tcp makes connections on which a lost packet costs less than a failover.
//
// When the last packet of a burst is lost, Linux waits 200 ms before it sends it
// again, however short the round trip. That is longer than a node or a client waits
// before it gives a peer up.
package tcp

import (
	"context"
	"net"
	"net/netip"
)

// Connect connects to one address. Package dial does so by name.
func Connect(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return (&net.Dialer{Control: hasten}).DialContext(ctx, "tcp", address.String())
}

// Listen listens on a host:port.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: hasten}
	config.SetMultipathTCP(false) // Such a socket would refuse the option.
	return config.Listen(context.Background(), "tcp", address)
}
