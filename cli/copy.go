package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"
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
	endpoints := cmd.Flags().StringSlice("target-endpoints", nil, "`host:port` of some nodes of the target's cluster; by default the source's")
	ca := cmd.Flags().String("target-ca", "", "the ca.crt `file` of the target's cluster; by default the source's")
	token := cmd.Flags().String("target-access-token-file", "", "a `file` with an access token for the target's cluster; by default the source's")
	layout := addLayoutFlags(cmd, "protocol")
	confirm := addConfirmation(cmd, "accept the risk of --replicas 1")
	flags.clientFlags = addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		there := *flags.clientFlags
		if cmd.Flags().Changed("target-endpoints") {
			there.endpoints = *endpoints
		} else if args[0] == args[1] {
			return withHelpHint(cmd, errors.New("a log cannot be copied onto itself: give another TARGET, or --target-endpoints"))
		}
		if c := &there.credentials; *ca != "" || *token != "" {
			if c.ca, c.asNode = cmp.Or(*ca, c.ca), ""; *token != "" {
				c.accessToken, c.accessTokenFile = "", *token
			}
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
		target := flags.logAt(&there, to, args[1])
		target.Layout, target.Options = layout, confirm.options()
		return flags.run(cmd, flags.logAt(flags.clientFlags, from, args[0]), target)
	}
	return cmd
}
