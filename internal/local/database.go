package local

import (
	"context"
)

// Database returns a process, not yet started, that serves etcd's API at a port:
// a replica of the config database, or etcd itself. Its Dir and Log are in dir,
// and the caller gives it a Command.
func Database(name, dir string, port int) *Process {
	p := newProcess(name, dir, port, 1)
	p.probe = func(ctx context.Context) error { return probeEtcd(ctx, p.Endpoint, nil) }
	return p
}
