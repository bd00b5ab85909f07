package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newCursorCommand() *cobra.Command {
	return newGroup("cursor", "Hold trimming back for a reader", newCursorSetCommand(), newCursorDeleteCommand())
}

func newCursorSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set LOG NAME POSITION",
		Short: "Create or move a cursor",
		Long: `Create or move a cursor. The log is not trimmed beyond POSITION, the first one
that the cursor's owner still needs. 'switchyard chain' lists a log's cursors.`,
		Example: `  switchyard cursor set orders backup 52000`,
		Args:    takes("LOG", "NAME", "POSITION"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		position, err := strconv.ParseUint(args[2], 10, 64)
		if err != nil {
			return withHelpHint(cmd, fmt.Errorf("%q is not a position", args[2]))
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.Log(args[0]).SetCursor(ctx, args[1], position); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"cursor": args[1], "position": position}, func(w io.Writer) {
				fmt.Fprintf(w, "cursor %s is at %d\n", args[1], position)
			})
		})
	}
	return cmd
}

func newCursorDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete LOG NAME",
		Short:   "Delete a cursor, and let go of any trim that it held back",
		Example: `  switchyard cursor delete orders backup`,
		Args:    takes("LOG", "NAME"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.Log(args[0]).DeleteCursor(ctx, args[1]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"deleted": args[1]}, func(w io.Writer) {
				fmt.Fprintln(w, "deleted cursor", args[1])
			})
		})
	}
	return cmd
}
