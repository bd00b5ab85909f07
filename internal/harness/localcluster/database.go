package localcluster

import (
	"context"
	"crypto/tls"
)

// Database returns a process, not yet started, that serves etcd's API at a port:
// a replica of the config database, or etcd itself. Its Dir and Log are in dir,
// and the caller gives it a Command.
func Database(name, dir string, port int) *Process {
	p := newProcess(name, dir, port, 1)
	p.probe = func(ctx context.Context) error { return probeEtcd(ctx, p.Endpoint, nil) }
	return p
}

// SecureDatabase is [Database] for a server that lets in only those who call with secure.
func SecureDatabase(name, dir string, port int, secure *tls.Config) *Process {
	p := newProcess(name, dir, port, 1)
	p.probe = func(ctx context.Context) error { return probeEtcd(ctx, p.Endpoint, secure) }
	return p
}

// WebServer returns a process, not yet started, that serves HTTPS at a port, and is ready when /readyz says so.
func WebServer(name, dir string, port int, secure *tls.Config) *Process {
	p := newProcess(name, dir, port, 1)
	p.HTTP = "https://" + p.Endpoint
	p.probe = func(ctx context.Context) error { return probeHTTP(ctx, p.HTTP+"/readyz", secure) }
	return p
}
