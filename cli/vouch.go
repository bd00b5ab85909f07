package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NAME | --all",
		Short: "Give your word that a node's data directory is not an older copy",
		Long: `A node that has restarted votes only once the others have vouched for its data directory.
When the one that could is gone, 'switchyard status' says so, and you can vouch instead.

Do so only if the data directory is as the node left it: not put back from a snapshot or a
backup. If it is older, acknowledged entries may be lost and their positions reused.

If the node has a new address, you also give your word that its old machine is off, and stays off.
If that machine still runs, the two may acknowledge different entries at one position.
So --all leaves out such a node, and any for which an older build answers.

With TLS, no node can check an access token while it waits, so use --as-node.`,
		Example: `  switchyard node vouch --all
  switchyard node vouch n1 --as-node /etc/switchyard/certs`,
	}
	flags := addClientFlags(cmd)
	all := cmd.Flags().Bool("all", false, "vouch for every node that waits for it, and list those")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *all {
			return takes()(cmd, args)
		}
		return takes("NAME")(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			if flags.credentials.sendsToken() {
				if status, err := c.Status(ctx); err == nil && cannotCheckTokens(status) {
					return errNeedsNode
				}
			}
			if *all {
				return vouchForAll(ctx, cmd, flags, c)
			}
			if err := c.VouchNode(ctx, args[0]); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"vouched": args[0]}, func(w io.Writer) { fmt.Fprintln(w, "vouched for", args[0]) })
		})
	}
	return cmd
}

var (
	errNeedsNode = api.Errorf(api.Error_FORBIDDEN, "no access token can be checked while the metadata store waits: run this on a node, with --as-node and its --certs directory")
	// vouchAdvice is how a finding of any code names a node that waits, be it as a member, as a replica or in a restore.
	vouchAdvice = regexp.MustCompile(`switchyard node vouch ([[:alnum:]][\w.-]*\w|[[:alnum:]])`)
)

// cannotCheckTokens reports whether a status is the little that a node tells a caller whom it cannot identify.
func cannotCheckTokens(status *api.StatusResponse) bool {
	return len(status.Findings) == 1 && hasFinding(status, "VOUCH_NEEDED", "STORE_NOT_LOADED")
}

func hasFinding(status *api.StatusResponse, codes ...string) bool {
	return slices.ContainsFunc(status.Findings, func(f *api.Finding) bool { return slices.Contains(codes, f.Code) })
}

// waitingNodes names the nodes for which the cluster's status asks for an operator's word.
//
// A node that is cut off knows nothing of the others, and asks for a word for itself that they may
// not need. So the answer must come from one that hears a majority, and "none" from one that the
// metadata store answers. Otherwise the client tries another.
func waitingNodes(ctx context.Context, c *client.Client) (names []string, _ error) {
	err := c.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) error {
		status, err := api.NewAdminClient(to).Status(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		names = nil
		for _, line := range slices.Concat(status.Problems, status.Consequences) {
			for _, advice := range vouchAdvice.FindAllStringSubmatch(line, -1) {
				names = append(names, advice[1])
			}
		}
		switch {
		case len(names) == 0 && cannotCheckTokens(status):
			return errNeedsNode
		case hasFinding(status, "STORE_NO_MAJORITY"), len(names) == 0 && hasFinding(status, "STORE_SILENT", "STORE_UNREACHABLE"):
			return api.Errorf(api.Error_UNKNOWN, "this node is out of touch, so it cannot tell which nodes wait for a vouch")
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}

// vouchForAll learns every waiting node's run before it vouches for any, so that none which restarts meanwhile gets the word.
func vouchForAll(ctx context.Context, cmd *cobra.Command, flags *clientFlags, c *client.Client) error {
	vouch := func(name string, run uint64) (response *api.VouchNodeResponse, err error) {
		err = c.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) (err error) {
			response, err = api.NewAdminClient(to).VouchNode(ctx, &api.VouchNodeRequest{Node: name, Run: &run})
			return err
		})
		return response, err
	}
	names, err := waitingNodes(ctx, c)
	if err != nil {
		return err
	}
	runs, vouched, moved := map[string]uint64{}, []string{}, []string(nil)
	for _, name := range names {
		present, err := vouch(name, 0)
		if err != nil {
			return err
		} else if !present.Unmoved {
			moved = append(moved, name)
		} else {
			runs[name] = present.Run
		}
	}
	for _, name := range slices.Sorted(maps.Keys(runs)) {
		if _, err = vouch(name, runs[name]); err != nil {
			break
		}
		vouched = append(vouched, name)
	}
	if err == nil && len(moved) > 0 {
		err = api.Errorf(api.Error_UNCONFIRMED, "a node with a new address, or for which an older build answers, was left out (%s): power off any old machine of it for good, and then vouch for it by name", strings.Join(moved, ", "))
	}
	return errors.Join(flags.print(cmd, map[string]any{"vouched": vouched}, func(w io.Writer) {
		if len(names) == 0 {
			fmt.Fprintln(w, "no node waits for a vouch")
		}
		for _, name := range vouched {
			fmt.Fprintln(w, "vouched for", name)
		}
	}), err)
}
