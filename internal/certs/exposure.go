package certs

import (
	"fmt"
	"net"
)

// RequireLoopback is for a process that would serve in the clear. It refuses an
// address that other machines can reach.
func RequireLoopback(listen string) error {
	host, _, _ := net.SplitHostPort(listen)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return nil
	}
	return fmt.Errorf("%s is open to other machines, and nothing guards it: give --certs (see 'switchyard certs --help'), or --insecure to let anyone in", listen)
}
