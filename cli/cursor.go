package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

func newCursorCommand() *cobra.Command {
	return newGroup("cursor", "Hold trimming back for a reader", newCursorListCommand(), newCursorSetCommand(), newCursorDeleteCommand())
}

func newCursorListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list LOG",
		Short: "List a log's cursors, the slowest first",
		Long: `List a log's cursors, the slowest first, with how many entries each is behind the
tail.`,
		Example: `  switchyard cursor list orders
  switchyard cursor list orders --prefix billing- --json`,
		Args: takes("LOG"),
	}
	prefix := cmd.Flags().String("prefix", "", "list only the cursors whose names begin with this `text`")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			// The cursors are in the metadata store, so they are listed even while the log has no tail to give.
			brief, cancel := context.WithTimeout(ctx, flags.timeout/3)
			defer cancel()
			tail, noTail := c.Log(args[0]).Tail(brief)
			chain, err := c.Log(args[0]).Outline(ctx)
			if err != nil {
				return err
			}
			maps.DeleteFunc(chain.Cursors, func(name string, _ uint64) bool { return !strings.HasPrefix(name, *prefix) })
			cursors := []listedCursor{}
			for _, name := range slowestFirst(chain.Cursors) {
				cursor := listedCursor{Name: name, Position: chain.Cursors[name]}
				if noTail == nil {
					cursor.Behind = new(entriesBetween(chain, cursor.Position, tail))
				}
				cursors = append(cursors, cursor)
			}
			return flags.print(cmd, map[string]any{"cursors": cursors, "cursor_count": len(cursors)}, func(w io.Writer) {
				printCursors(w, cursors)
			})
		})
	}
	return cmd
}

type listedCursor struct {
	Name     string  `json:"name"`
	Position uint64  `json:"position"`
	Behind   *uint64 `json:"behind"`
}

func slowestFirst(cursors map[string]uint64) []string {
	return slices.SortedFunc(maps.Keys(cursors), func(a, b string) int { return cmp.Or(cmp.Compare(cursors[a], cursors[b]), cmp.Compare(a, b)) })
}

func printCursors(w io.Writer, cursors []listedCursor) {
	row(w, "CURSOR", "POSITION", "BEHIND")
	for _, c := range cursors {
		var behind any = ""
		if c.Behind != nil {
			behind = *c.Behind
		}
		row(w, c.Name, c.Position, behind)
	}
}

func newCursorSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set LOG NAME POSITION",
		Short: "Create or move a cursor",
		Long: `Create or move a cursor. The log is not trimmed beyond POSITION, the first one
that the cursor's owner still needs.`,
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
