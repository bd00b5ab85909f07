// Package e2e tests the built binary from outside: real processes, sockets and
// disks, driven by the command line, the Go client and bare gRPC.
package e2e
