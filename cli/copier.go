package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// copyFlags are what copy, backup and restore share.
type copyFlags struct {
	*clientFlags
	before uint64
	until  moment
	follow bool
}

func (f *copyFlags) addBounds(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.before, "before", 0, "leave out the entries from this `position` on, and all of an atomic batch that it would cut")
	cmd.Flags().Var(&f.until, "until", "leave out the entries of this time or later, such as 2026-03-01T09:30:00Z, or 2h for two hours ago")
	cmd.MarkFlagsMutuallyExclusive("before", "until")
}

// logAt returns one end of the copy, in the cluster that some flags name.
func (f *copyFlags) logAt(cluster *clientFlags, c *client.Client, name string) *logcopy.Log {
	log := &logcopy.Log{Client: c, Name: name, Where: cluster.endpoints[0]}
	if !f.follow {
		log.Patience = f.timeout
	}
	return log
}

// otherCluster has the flags for the end of a copy that need not be in the command's own cluster.
type otherCluster struct {
	endpoints []string
	ca, token string
}

// addOtherCluster names the flags for one end. They default to the settings for the end that is called own.
func addOtherCluster(cmd *cobra.Command, end, own string) *otherCluster {
	o, suffix := new(otherCluster), fmt.Sprintf(" the %s's cluster; by default the %s's", end, own)
	cmd.Flags().StringSliceVar(&o.endpoints, end+"-endpoints", nil, "`host:port` of some nodes of"+suffix)
	cmd.Flags().StringVar(&o.ca, end+"-ca", "", "the ca.crt `file` of"+suffix)
	cmd.Flags().StringVar(&o.token, end+"-access-token-file", "", "a `file` with an access token for"+suffix)
	return o
}

// beside returns the settings for the other cluster, given the command's own.
func (o *otherCluster) beside(own *clientFlags) *clientFlags {
	there := *own
	if o.endpoints != nil {
		there.endpoints = o.endpoints
	}
	if c := &there.credentials; o.ca != "" || o.token != "" {
		if c.ca, c.asNode = cmp.Or(o.ca, c.ca), ""; o.token != "" {
			c.accessToken, c.accessTokenFile = "", o.token
		}
	}
	return &there
}

// copier returns one that shows its progress on standard error.
func (f *copyFlags) copier(cmd *cobra.Command, source logcopy.Source, target logcopy.Target) (*logcopy.Copier, *copyBar) {
	bar := &copyBar{progressBar: newProgressBar(cmd.ErrOrStderr()), follow: f.follow}
	bar.began = time.Now()
	return &logcopy.Copier{Source: source, Target: target, Follow: f.follow, Timeout: f.timeout, OnProgress: bar.update, OnWarning: bar.warn}, bar
}

// run copies, and prints the result.
func (f *copyFlags) run(cmd *cobra.Command, source logcopy.Source, target logcopy.Target) error {
	copier, bar := f.copier(cmd, source, target)
	if cmd.Flags().Changed("before") {
		copier.Before = &f.before
	}
	if cmd.Flags().Changed("until") {
		copier.Until = &f.until.Time
	}
	p, err := copier.Run(cmd.Context())
	bar.clear()
	if err != nil && cmd.Context().Err() != nil {
		return fmt.Errorf("%w; the same command goes on where this one stopped", errInterrupted)
	} else if err != nil {
		return f.explain(cmd.Context(), err)
	}
	_, isLog := target.(*logcopy.Log)
	standby := isLog && (p.Standby || f.follow) && !p.Promoted
	result := map[string]any{"start": p.Start, "tail": p.Tail, "entries": p.Entries, "bytes": p.Bytes, "standby": standby}
	return f.print(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "copied %d entries; the target has the positions from %d to before %d", p.Entries, p.Start, p.Tail)
		if standby {
			fmt.Fprint(w, ", and is a standby")
		} else if p.Promoted {
			fmt.Fprint(w, ", and has been promoted")
		}
		fmt.Fprintln(w)
	})
}

// Where there is no terminal, a copy prints a line this often, if it has moved.
const copyLineEvery = 2 * time.Second

// A copyBar shows the progress of a copy.
type copyBar struct {
	*progressBar
	follow bool

	mu      sync.Mutex
	shown   logcopy.Progress
	shownAt time.Duration
}

func (b *copyBar) update(p logcopy.Progress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p.Bytes < b.shown.Bytes { // Another pass has begun.
		b.shown = logcopy.Progress{}
	}
	elapsed, left := time.Since(b.began), p.Goal-p.Tail
	if !b.terminal && (p.Entries == b.shown.Entries || elapsed-b.shownAt < copyLineEvery) {
		return
	}
	line := fmt.Sprintf("%s at position %d, %d entries left, %s/s", gauge(p.Entries, left), p.Tail, left,
		humanize.IBytes(uint64(float64(p.Bytes-b.shown.Bytes)/(elapsed-b.shownAt).Seconds())))
	if toGo := elapsed.Seconds() * float64(left) / float64(p.Entries); !b.follow && left > 0 && toGo < 1e6 { // A gap ahead makes it endless.
		line += fmt.Sprintf(", about %s to go", time.Duration(toGo+1)*time.Second)
	}
	b.shown, b.shownAt = p, elapsed
	if b.clear(); !b.terminal {
		line += "\n"
	}
	fmt.Fprint(b.w, line)
}

func (b *copyBar) warn(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.clear()
	fmt.Fprintln(b.w, "warning:", strings.Join(strings.Fields(err.Error()), " "))
}
