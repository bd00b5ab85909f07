package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
)

func newLogCopyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "copy SOURCE TARGET",
		Short: "Fork a log, or keep a standby of it, here or in another cluster",
		Long: `Copy a log from its trim point on, with its positions, times, fences and atomic batches.
The command makes TARGET, and if it is stopped, the same command goes on from there.

Without --follow the result is a fork, which takes appends of its own. With --follow it
is a standby: it can be read, and refuses appends until 'switchyard log promote'. A
cursor holds the source's trims for a standby, even while no copier runs. A standby
stays one if it is later brought up to date without --follow.

The copier needs to read SOURCE, and admin on TARGET.`,
		Example: `  switchyard log copy orders rehearsal
  switchyard log copy orders mended --until 2026-03-01T09:30:00Z
  switchyard log copy orders orders --follow --target-endpoints west-1:7400,west-2:7400`,
		Args: takes("SOURCE", "TARGET"),
	}
	flags := new(copyFlags)
	flags.addBounds(cmd)
	cmd.Flags().BoolVar(&flags.follow, "follow", false, "keep TARGET as a standby, until it is promoted or this command is interrupted")
	cmd.MarkFlagsMutuallyExclusive("follow", "before")
	cmd.MarkFlagsMutuallyExclusive("follow", "until")
	other := addOtherCluster(cmd, "target", "source")
	layout := addLayoutFlags(cmd, "protocol")
	confirm := addConfirmation(cmd, "accept the risk of --replicas 1")
	flags.clientFlags = addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if flags.follow {
			runAsService(cmd)
		}
		there := other.beside(flags.clientFlags)
		if other.endpoints == nil && args[0] == args[1] {
			return withHelpHint(cmd, errors.New("a log cannot be copied onto itself: give another TARGET, or --target-endpoints"))
		}
		from, err := flags.dial()
		if err != nil {
			return err
		}
		defer from.Close()
		to, err := there.dial()
		if err != nil {
			return err
		}
		defer to.Close()
		source, target := flags.logAt(flags.clientFlags, from, args[0]), flags.logAt(there, to, args[1])
		target.Layout, target.Options = layout, confirm.options()
		if flags.follow && other.endpoints != nil {
			source.Endpoints = flags.endpoints[:min(len(flags.endpoints), api.MaxSourceEndpoints)]
		}
		return flags.run(cmd, source, target)
	}
	return cmd
}
