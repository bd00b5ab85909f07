package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newGivenUpCommand() *cobra.Command {
	return newGroup("given-up", "List, save and purge the copies that a loss or a restore has set aside",
		newGivenUpListCommand(), newGivenUpSaveCommand(), newGivenUpPurgeCommand())
}

func newGivenUpListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List what is set aside",
		Long: `List the copies that an accepted loss or a restore has set aside.

A name such as NODE:DIRECTORY is a copy under given-up/ in that node's data directory.
Any other stands for copies that are kept where they were: in an archive, on the etcd
protocol, on a node that is away, or in a segment of which the log still uses a part.`,
		Example: "  switchyard given-up list",
		Args:    cobra.NoArgs,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			all, err := c.GivenUp(ctx)
			if err != nil {
				return err
			}
			return flags.print(cmd, all, func(w io.Writer) {
				row(w, "NAME", "LOG", "SEGMENT", "SIZE", "PLACE")
				for _, g := range all.Items {
					var segment, size string
					if g.Segment != nil {
						segment = fmt.Sprint(*g.Segment)
					}
					if g.Bytes > 0 {
						size = humanize.IBytes(g.Bytes)
					}
					row(w, g.Name, g.Log, segment, size, g.Place)
				}
				printUnanswered(w, all)
			})
		})
	}
	return cmd
}

func printUnanswered(w io.Writer, all *api.ListGivenUpResponse) {
	if len(all.Unanswered) > 0 {
		fmt.Fprintf(w, "%s did not answer, and may have more\n", strings.Join(all.Unanswered, ", "))
	}
}

func newGivenUpSaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "save NAME",
		Short: "Write the entries of something that is set aside to a file",
		Long: `Write every intact entry of something that is set aside to a file, one JSON object a
line. The file is under given-up/ on the node that has the copy, or else on the node
that answers. Nothing removes it but you.

A copy is not the log. It may have entries that the log still has, and may end in
entries that were never acknowledged.`,
		Example: "  switchyard given-up save n3:5f0c2a9e41d7b3a1-08b1c6d2e97f4a35-1",
		Args:    takes("NAME"),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			saved, err := c.SaveGivenUp(ctx, args[0])
			if err != nil {
				return err
			}
			return flags.print(cmd, saved, func(w io.Writer) {
				if saved.Entries == 0 {
					fmt.Fprintln(w, "no entry of it can be read; a copy that a node has moved to given-up/ has a name of its own")
				} else {
					fmt.Fprintf(w, "%d entries are in %s\n", saved.Entries, saved.SavedTo)
				}
			})
		})
	}
	return cmd
}

func newGivenUpPurgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge NAME... | --all",
		Short: "Delete what is set aside, for good",
		Long: `Delete copies that are set aside. They may be the last of entries that were
acknowledged. What a log still uses stays, and so do the files that 'save' has written.
A node that is away deletes the copies of a purged segment when it returns.`,
		Example: "  switchyard given-up purge --all --yes",
		Args:    cobra.ArbitraryArgs,
	}
	everything := cmd.Flags().Bool("all", false, "purge all that 'list' shows")
	confirm := addConfirmation(cmd, "nobody needs those entries")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if *everything == (len(names) > 0) {
			return errors.New("give either --all, or names from 'switchyard given-up list'")
		}
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			all, err := c.GivenUp(ctx)
			if err != nil {
				return err
			}
			listed := []string{}
			for _, g := range all.Items {
				listed = append(listed, g.Name)
			}
			if *everything {
				names = listed
			} else if i := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(listed, name) }); i >= 0 {
				return fmt.Errorf("'switchyard given-up list' does not show %q, so nothing was purged", names[i])
			}
			for _, name := range names {
				if err := c.PurgeGivenUp(ctx, name, confirm.options()...); err != nil {
					return explainUnconfirmed(err)
				}
			}
			return flags.print(cmd, map[string]any{"purged": names, "unanswered": append([]string{}, all.Unanswered...)}, func(w io.Writer) {
				fmt.Fprintf(w, "purged %d of %d\n", len(names), len(listed))
				printUnanswered(w, all)
			})
		})
	}
	return cmd
}
