package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/verify"
)

func newVerifyCommand() *cobra.Command {
	var (
		config                verify.Config
		out                   *output
		check, save, timeline string
	)
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Start a cluster, hurt it under load, and check every promise",
		Long: `Starts a cluster of its own on this machine, and loads it while killing, freezing,
cutting off and swapping its nodes. Then it heals the cluster, and checks all that
clients sent and got back against each promise. It needs Linux, and not root.

If a promise is broken it fails, and keeps the cluster's directory with the history
and its timeline. An interrupt ends the faults early.`,
		Example: `  switchyard verify --seed 7 --duration 5m --timeline run.html
  switchyard verify --rate 150000 --size 1024 --protocols quorum --save run.history
  switchyard verify --check run.history`,
		Args: takes(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var h *checker.History
			var err error
			temporary := check == "" && config.Dir == ""
			if check != "" {
				h, err = loadHistory(check)
			} else {
				h, err = runVerify(cmd, &config)
			}
			if err != nil {
				return err
			}

			result := verify.Judge(h)
			keep := func(save, timeline string) error {
				return errors.Join(writeIfNamed(save, h.Save), writeIfNamed(timeline, func(w io.Writer) error { return verify.WriteTimeline(w, h, result) }))
			}
			err = errors.Join(out.print(cmd, result, func(w io.Writer) { printVerdict(w, result) }), keep(save, timeline))
			switch {
			case result.Violations > 0 && check != "":
				return errors.Join(fmt.Errorf("%d violations", result.Violations), err)
			case result.Violations > 0:
				return errors.Join(fmt.Errorf("%d violations with seed %d; the evidence is in %s", result.Violations, config.Seed, config.Dir),
					err, keep(filepath.Join(config.Dir, "history"), filepath.Join(config.Dir, "timeline.html")))
			case result.Undecided > 0:
				return errors.Join(fmt.Errorf("porcupine ran out of time on %d calls; check the history again on an idle machine, with --save and --check", result.Undecided), err)
			case temporary:
				return errors.Join(err, os.RemoveAll(config.Dir))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "picks the faults (default random)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long to inject faults")
	flags.IntVar(&config.Nodes, "nodes", localcluster.DefaultNodes, "how many nodes to start")
	flags.IntVar(&config.Rate, "rate", 5000, "appends a second")
	flags.IntVar(&config.Size, "size", 256, "the mean size of an entry in `bytes`")
	flags.StringSliceVar(&config.Protocols, "protocols", []string{"quorum", "striped", "etcd"}, "the `names` of the protocols to swap between")
	flags.StringSliceVar(&config.Faults, "faults", verify.FaultKinds(), "the `kinds` of fault to inject")
	// This puts TLS and access control under the faults too. It is off because it leaves a fault out, and costs load; at 150,000
	// appends a second TLS took half as much CPU again. Turn it on to check a change to either. See journal/security.md.
	flags.BoolVar(&config.Secure, "secure", false, "use TLS and access control, and leave out the retire fault")
	flags.StringVar(&config.DiskRig, "disk-rig", "", "the `program` built from tools/diskrig, which needs FUSE; without it no disk hangs, dies or limps")
	flags.DurationVar(&config.MaxOutage, "max-outage", verify.DefaultMaxOutage, "how long a cluster that ought to work may leave a client without service")
	flags.DurationVar(&config.Timeout, "step-timeout", time.Minute, "how long it may take over anything else, such as a repair")
	flags.StringVar(&config.Dir, "dir", "", "an empty `directory` for the cluster, which is kept (default a temporary one)")
	flags.StringVar(&save, "save", "", "save the history in this `file`")
	flags.StringVar(&check, "check", "", "check the history in this `file` instead of making one")
	flags.StringVar(&timeline, "timeline", "", "draw the latencies and faults in this HTML `file`")
	out = addJSONFlag(cmd)
	return cmd
}

// runVerify fills in what the flags left open, and makes a run.
func runVerify(cmd *cobra.Command, config *verify.Config) (h *checker.History, err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if config.Dir == "" {
		if config.Dir, err = os.MkdirTemp("", "switchyard-verify-"); err != nil {
			return nil, err
		}
		defer os.Remove(config.Dir) // only if the run never began, and left it empty
	}
	if !cmd.Flags().Changed("seed") {
		config.Seed = uint64(rand.Uint32())
	}
	config.Progress = cmd.ErrOrStderr()
	return verify.Run(cmd.Context(), *config)
}

func printVerdict(w io.Writer, r verify.Result) {
	for _, p := range checker.Promises {
		fmt.Fprintf(w, "%s\t%s\n", p, r.Verdict(p))
	}
	fmt.Fprintln(w)
	for _, v := range r.Examples {
		fmt.Fprintln(w, v)
	}
	fmt.Fprintf(w, "appends\t%d acknowledged, %d unknown, %d failed a condition\n", r.Appends, r.Unknown, r.FailedConditions)
	fmt.Fprintf(w, "checked\t%d retries, %d tail checks, %d entries read, %d positions filtered; %d calls by porcupine too\n", r.Retries, r.TailChecks, r.EntriesRead, r.Filtered, r.CrossChecked)
	fmt.Fprintf(w, "through\t%d faults, %d swaps, %d trims; %d seals, %d with appends in flight\n", r.Faults, r.Swaps, r.Trims, r.Seals, r.SealsInFlight)
	fmt.Fprintf(w, "violations\t%d\n", r.Violations)
}

func loadHistory(path string) (*checker.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return checker.Load(file)
}

func writeIfNamed(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}
