package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Prepare a node for maintenance, and wait until it may be stopped",
		Long: `Prepare a node for maintenance, and wait until it leads nothing and may be stopped.
Its open copies move if there is a spare node. Its sealed copies stay, and are not
made again until the time is up, unless another copy of them is lost. The drain is
refused if the node's stop would cost any majority, counting the nodes that are down
or drained already. Repeating the command sets the time anew.`,
		Example:           `  switchyard node drain n4 --for 30m`,
		Args:              takes("NAME"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	duration := cmd.Flags().Duration("for", 30*time.Minute, "how long the maintenance may take, up to 168h")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		name := args[0]
		err = flags.bounded(cmd, func(ctx context.Context) error { return c.DrainNode(ctx, name, *duration) })
		for began, done := time.Now(), false; err == nil && !done; {
			err = flags.bounded(cmd, func(ctx context.Context) error {
				p, err := c.Drainage(ctx, name)
				if done = p.GetDone(); err != nil || done {
					return err
				}
				if time.Since(began) > flags.timeout || !sleep.For(ctx, pollEvery) {
					return fmt.Errorf("do not stop %s yet: %s; it stays drained, unless you run 'switchyard node undrain %[1]s'", name, strings.Join(p.Stuck, "; "))
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
		return flags.print(cmd, map[string]any{"drained": name}, func(w io.Writer) { fmt.Fprintln(w, name, "is drained, and may be stopped") })
	}
	return cmd
}

func newUndrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "undrain NAME",
		Short:             "End a node's maintenance",
		Long:              `End a node's maintenance. It takes work again, or if it is down its copies are made again.`,
		Example:           `  switchyard node undrain n4 && switchyard status --wait`,
		Args:              takes("NAME"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		if err := flags.bounded(cmd, func(ctx context.Context) error { return c.UndrainNode(ctx, args[0]) }); err != nil {
			return err
		}
		return flags.print(cmd, map[string]any{"serving": args[0]}, func(w io.Writer) { fmt.Fprintln(w, args[0], "is in service") })
	}
	return cmd
}
