package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

// completionTimeout is how long a shell is made to wait for a cluster.
const completionTimeout = time.Second

var completeProtocol = cobra.FixedCompletions([]cobra.Completion{
	cobra.CompletionWithDesc("quorum", "fast: synced on a majority of nodes"),
	cobra.CompletionWithDesc("striped", "for a log that outgrows one disk: several quorums, in turn"),
	cobra.CompletionWithDesc("etcd", "simple and slow: keys in an etcd cluster"),
}, cobra.ShellCompDirectiveNoFileComp)

// addLogFlags is addClientFlags for a command whose first argument is an existing log.
func addLogFlags(cmd *cobra.Command) *clientFlags {
	f := addClientFlags(cmd)
	cmd.ValidArgsFunction = f.completeLog
	return f
}

func (f *clientFlags) completeLog(cmd *cobra.Command, args []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if !cmd.Flags().Changed("timeout") {
		f.timeout = completionTimeout
	}
	var names []cobra.Completion
	err := f.call(cmd, func(ctx context.Context, c *client.Client) error {
		logs, err := c.ListLogs(ctx)
		for _, log := range logs {
			if strings.HasPrefix(log.Name, prefix) {
				names = append(names, log.Name)
			}
		}
		return err
	})
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
