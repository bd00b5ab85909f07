// Command copyrates measures a standby under load, and then a plain read, a backup, a restore and a fork of the same log.
// It starts two clusters on loopback. With -rtt, the standby's copier and one more fork reach both over delayed connections.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

var (
	binary   = flag.String("binary", "bin/switchyard", "the build to measure")
	rate     = flag.Int("rate", 150_000, "appends a second, of 1 KiB each")
	duration = flag.Duration("duration", 20*time.Second, "how long to append; the disk needs room for seven copies")
	rtt      = flag.Duration("rtt", 0, "the round trip between the copier and both clusters")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	dir, err := os.MkdirTemp("", "copyrates")
	if err == nil {
		err = cmp.Or(measure(context.Background(), dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// A site is a cluster, and its handle on the log.
type site struct {
	endpoints string
	log       *client.Log
	// distant is the log as a copier reaches it, over the round trip.
	distant logcopy.Log
}

func (s site) command(args ...string) *exec.Cmd {
	cmd := exec.Command(*binary, append(args, "--endpoints", s.endpoints)...)
	cmd.Stderr = new(strings.Builder)
	return cmd
}

func explain(cmd *exec.Cmd, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, cmd.Stderr)
	}
	return nil
}

func cost(cmd *exec.Cmd, entries uint64) string {
	p := cmd.ProcessState
	return fmt.Sprintf("%v of the command's CPU for each, %d MiB at most", (p.UserTime()+p.SystemTime())/time.Duration(entries), p.SysUsage().(*syscall.Rusage).Maxrss>>10)
}

func measure(ctx context.Context, dir string) error {
	var sites [2]site
	for i := range sites {
		cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: *binary, Dir: filepath.Join(dir, fmt.Sprint(i)), Nodes: 3})
		if err != nil {
			return err
		}
		defer cluster.Kill()
		c, err := client.Dial(cluster.Endpoints())
		if err != nil {
			return err
		}
		defer c.Close()
		far, err := dialDelayed(cluster.Endpoints(), *rtt)
		if err != nil {
			return err
		}
		defer far.Close()
		sites[i] = site{strings.Join(cluster.Endpoints(), ","), c.Log("orders"), logcopy.Log{Client: far, Name: "orders"}}
	}
	east, west, backup := sites[0], sites[1], "file://"+filepath.Join(dir, "backup")
	entries, err := follow(ctx, east, west)
	if err != nil {
		return err
	}
	began := time.Now()
	for _, err := range east.log.ReadChunks(ctx, client.Borrow()) {
		if err != nil {
			return err
		}
	}
	fmt.Printf("read     %9.0f entries a second\n", float64(entries)/time.Since(began).Seconds())
	for _, cmd := range []*exec.Cmd{
		west.command("log", "delete", "orders", "--yes"),
		east.command("log", "backup", "orders", "--to", backup),
		west.command("log", "restore", "orders", "--from", backup),
		west.command("log", "delete", "orders", "--yes"),
		east.command("log", "copy", "orders", "orders", "--target-endpoints", west.endpoints),
	} {
		began := time.Now()
		if err := cmd.Run(); err != nil {
			return explain(cmd, err)
		} else if step := cmd.Args[2]; step != "delete" {
			fmt.Printf("%-8s %9.0f entries a second; %s\n", step, float64(entries)/time.Since(began).Seconds(), cost(cmd, entries))
		}
	}
	if err := west.distant.Client.DeleteLog(ctx, "orders"); err != nil || *rtt == 0 {
		return err
	}
	began = time.Now()
	if err := copyFromAfar(ctx, east, west, false); err != nil {
		return err
	}
	fmt.Printf("copy     %9.0f entries a second, over a round trip of %v\n", float64(entries)/time.Since(began).Seconds(), *rtt)
	return nil
}

func copyFromAfar(ctx context.Context, from, to site, follow bool) error {
	copier := logcopy.Copier{
		Source: &from.distant, Target: &to.distant, Follow: follow, Timeout: time.Minute,
		OnProgress: func(logcopy.Progress) {}, OnWarning: func(err error) { log.Print(err) },
	}
	_, err := copier.Run(ctx)
	return err
}

// follow loads one site while the other keeps a standby, and returns how many entries that made.
func follow(ctx context.Context, east, west site) (entries uint64, _ error) {
	if err := east.distant.Client.CreateLog(ctx, "orders", nil); err != nil {
		return 0, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	followed := make(chan error, 1)
	go func() { followed <- copyFromAfar(ctx, east, west, true) }()
	for _, err := west.log.Tail(ctx); err != nil && len(followed) == 0; _, err = west.log.Tail(ctx) {
		time.Sleep(2 * time.Second)
	}
	load := east.command("bench", "--log", "orders", "--rate", fmt.Sprint(*rate), "--size", "1024", "--duration", duration.String(), "--clients", "16", "--readers", "1")
	loaded := make(chan error, 1)
	go func() { loaded <- explain(load, load.Run()) }()
	var lags []uint64
	for caughtUp := false; !caughtUp; time.Sleep(100 * time.Millisecond) {
		if len(followed) > 0 {
			return 0, <-followed
		}
		over, copied := len(loaded) > 0, make(chan uint64, 1)
		go func() {
			tail, _ := west.log.Tail(ctx) // A failure counts as the longest lag.
			copied <- tail
		}()
		tail, err := east.log.Tail(ctx)
		if err != nil {
			return 0, err
		}
		lag := tail - min(tail, <-copied)
		if tail > entries || lag > 0 {
			lags = append(lags, lag)
		}
		entries, caughtUp = tail, over && lag == 0
	}
	stop()
	if err := cmp.Or(<-loaded, <-followed); err != nil {
		return 0, err
	}
	slices.Sort(lags)
	fmt.Printf("standby  lagged by a median of %d entries and at most %d, of %d\n", lags[len(lags)/2], lags[len(lags)-1], entries)
	return entries, nil
}
