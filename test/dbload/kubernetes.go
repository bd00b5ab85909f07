package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// staleAfter is how long a watch may lag behind an answered update. Both systems take
	// about three seconds to notice that a server is cut off.
	staleAfter = 10 * time.Second
	// cutFor is longer, so that a watch that only waits for the cut to heal counts as stale.
	cutFor = 15 * time.Second
)

// A backend is three servers of etcd's API under TLS, and the faults that they can be given.
type backend interface {
	// swap makes a planned change of what orders the writes.
	swap(context.Context) error
	// orderer is the process that orders them now.
	orderer(context.Context) (*localcluster.Process, error)
	// cut parts a server from the rest of its system, but not from its clients.
	cut(server *localcluster.Process) (heal func(reset bool))
}

// runKubernetes gives a real API server the same load and faults on the database and on
// etcd. Only the database can fail the run.
func runKubernetes(ctx context.Context, s settings, apiServer, etcd string) (failure error) {
	text := fmt.Sprintf("# Kubernetes\n\nOn %d cores, with %d updates and %d consistent reads a second, and %d watches. Latencies are p50 / p99 / max in milliseconds.\n"+
		"A watch's lag is from the answer to an update until the watch has it.\n", runtime.NumCPU(), updateRate, updateRate, watchers)
	for _, system := range []struct {
		name, swap, kill, server string
		start                    func(context.Context, *secureSite) (backend, error)
	}{
		{"switchyard", "protocol swapped", "sequencer killed", "replica", startSecureSwitchyard},
		{"etcd", "leader moved", "leader killed", "member", func(ctx context.Context, site *secureSite) (backend, error) { return startSecureEtcd(ctx, site, etcd) }},
	} {
		log.Printf("starting %s and an API server", system.name)
		site, err := newSecureSite(s, "kubernetes-"+system.name)
		if err != nil {
			return err
		}
		var record *apiRecord
		b, err := system.start(ctx, site)
		if err == nil {
			record, err = site.exercise(ctx, apiServer, site.faults(b, system.swap, system.kill, system.server))
		}
		site.close()
		if err != nil {
			return fmt.Errorf("%s: %w; the logs are in %s", system.name, err, site.dir)
		}
		rows, violations := record.judge()
		verdict := "no watch went stale or missed an event, and no read was stale"
		if violations != nil {
			verdict = "FAILED: " + violations.Error()
		}
		text += fmt.Sprintf("\n## On %s\n\n%s\n- Verdict: %s\n", system.name, table(rows...), verdict)
		if system.name == "switchyard" {
			failure = violations
		}
	}
	fmt.Print("\n", text)
	return errors.Join(failure, os.WriteFile(filepath.Join(s.out, "kubernetes.md"), []byte(text), 0o644))
}

// A fault includes the time in which its effects show, and the recovery from it.
type fault struct {
	title  string
	inject func(context.Context) error
}

func (s *secureSite) faults(b backend, swap, kill, server string) []fault {
	faults := []fault{
		{"calm", func(ctx context.Context) error { return pause(ctx, s.phase) }},
		{swap, func(ctx context.Context) error { return errors.Join(b.swap(ctx), pause(ctx, s.phase)) }},
		{kill, func(ctx context.Context) error {
			victim, err := b.orderer(ctx)
			if err != nil {
				return err
			}
			victim.Kill()
			err = errors.Join(pause(ctx, s.phase), start(ctx, victim))
			s.network.Know(victim.Name, victim.PID())
			return errors.Join(err, pause(ctx, s.phase/2))
		}},
	}
	// The API server's own watch is on one of the servers, and it does not say on which.
	for i, victim := range s.servers {
		faults = append(faults, fault{fmt.Sprint(server, " ", i+1, " cut off"), func(ctx context.Context) error {
			heal := b.cut(victim)
			err := pause(ctx, cutFor)
			heal(false)
			return errors.Join(err, victim.WaitReady(ctx), pause(ctx, s.phase/2))
		}})
	}
	return faults
}

// exercise runs an API server on the site's servers, under load and through the faults.
func (s *secureSite) exercise(ctx context.Context, binary string, faults []fault) (*apiRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	server, err := s.startAPIServer(ctx, binary)
	if server != nil {
		defer server.Kill()
	}
	if err != nil {
		return nil, err
	}
	load, err := startAPILoad(ctx, server.HTTP, s.asAdmin)
	if err != nil {
		return nil, err
	}
	for _, f := range faults {
		log.Print(f.title)
		load.record.begin(f.title)
		// A request counts under the fault during which it was sent, so the last one's must be answered first.
		if err = errors.Join(pause(ctx, time.Second), f.inject(ctx)); err != nil {
			err = fmt.Errorf("%s: %w", f.title, err)
			break
		}
	}
	return load.stop(), err
}
