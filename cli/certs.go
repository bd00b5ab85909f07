package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const (
	certsUsage    = "this process's `directory` from 'switchyard certs'; turns on TLS and access control"
	insecureUsage = "listen beyond loopback without --certs, so that anyone who can connect can do anything"
)

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs NAME=HOST[,HOST...]...",
		Short: "Make certificates, and the first time their authority",
		Long: `Make a certificate for each name, good for the hosts at which it is reached. The
first run on a directory makes the certificate authority, and later runs use it.

Copy DIR/NAME to its machine, and give it as --certs. To renew, run this again and
copy again: nothing needs a restart. Clients need only DIR/ca.crt.

Whoever has a node's certificates, or DIR/ca.key, can do anything to the cluster. Keep
ca.key off the nodes.`,
		Example: `  switchyard certs a=10.0.0.1 b=10.0.0.2 c=10.0.0.3,c.example.com
  switchyard certs --server-only db1=10.0.0.9
  switchyard certs --client kube-apiserver`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	dir := cmd.Flags().String("dir", "certs", "the authority's `directory`")
	days := cmd.Flags().Uint16("days", 365, "how long the certificates are good for")
	serverOnly := cmd.Flags().Bool("server-only", false, "for 'switchyard db': good for serving clients, but not for joining the cluster")
	client := cmd.Flags().Bool("client", false, "for a caller that 'switchyard db --client-grant' names; give no hosts")
	cmd.MarkFlagsMutuallyExclusive("server-only", "client")
	must(cmd.MarkFlagDirname("dir"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return withHelpHint(cmd, errors.New("NAME=HOST is missing"))
		}
		var requests []certs.Request
		for _, arg := range args {
			name, hosts, ok := strings.Cut(arg, "=")
			if ok && *client {
				return withHelpHint(cmd, fmt.Errorf("%q has hosts, and a client's certificate takes none", arg))
			} else if !ok && !*client {
				return withHelpHint(cmd, fmt.Errorf("%q is not NAME=HOST", arg))
			}
			if err := controller.CheckName("node", name); err != nil {
				return err
			}
			request := certs.Request{Name: name, Client: *client, Expires: time.Now().AddDate(0, 0, int(*days))}
			if !*client {
				request.Hosts, request.Node = strings.Split(hosts, ","), !*serverOnly
			}
			requests = append(requests, request)
		}
		authority, err := certs.OpenAuthority(*dir)
		if err != nil {
			return err
		}
		for _, request := range requests {
			dataDir, err := authority.Issue(request)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "wrote %s, good until %s\n", dataDir, request.Expires.Format(time.DateOnly))
		}
		return nil
	}
	return cmd
}
