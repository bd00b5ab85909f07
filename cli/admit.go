package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
)

func newAdmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "admit NAME...",
		Short: "Let nodes into a restored cluster",
		Long: `A restore may have lost every record that a node was retired, while that machine's key is
still valid. So a restored cluster takes only the certificates of its initial members, and
of the nodes that you admit. That goes for new nodes too, however much later they join.

A cluster that has no TLS, or was never restored, needs no admission.`,
		Example:           `  switchyard node admit d e --as-node certs/a`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if len(names) == 0 {
			return withHelpHint(cmd, errors.New("give the names of the nodes to admit"))
		}
		err := flags.callAccess(cmd, func(ctx context.Context, c api.AccessClient) error {
			_, err := c.AdmitNodes(ctx, &api.AdmitNodesRequest{Nodes: names})
			return err
		})
		if err != nil {
			return err
		}
		return flags.print(cmd, map[string]any{"admitted": names}, func(w io.Writer) { fmt.Fprintln(w, "admitted", strings.Join(names, ", ")) })
	}
	return cmd
}
