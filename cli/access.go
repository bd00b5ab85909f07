package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newAccessCommand() *cobra.Command {
	return newGroup("access", "Create, list and revoke access tokens",
		newAccessCreateCommand(), newAccessListCommand(), newAccessRevokeCommand(), newAccessConfirmCommand())
}

func (f *clientFlags) callAccess(cmd *cobra.Command, do func(context.Context, api.AccessClient) error) error {
	return f.call(cmd, func(ctx context.Context, c *client.Client) error {
		return c.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			return do(ctx, api.NewAccessClient(conn))
		})
	})
}

func newAccessCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create PRINCIPAL --grant GRANT...",
		Short: "Create an access token, and print it this once",
		Long: `Create an access token for a principal: a person or a service. A grant is one of

  read:LOGS     read, and keep cursors that are named after the principal
  append:LOGS   append
  fence:LOGS    append, and raise the fence
  admin:LOGS    both, and create, delete, trim and swap
  db-read:LOGS, db-write:LOGS, db-admin:LOGS
                use the config database on a log, but not the log itself
  metrics       see the metrics and the whole status
  cluster       everything, including nodes and access tokens

where LOGS is a log's name, or a prefix and then *. Make the first token with
--as-node. To rotate one, create another for the same principal, and revoke the old.`,
		Example: `  switchyard access create root --grant cluster --as-node certs/a > root.token
  switchyard access create billing --grant 'read:orders.*' --grant append:invoices --ttl 720h`,
		Args:              takes("PRINCIPAL"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	grants := cmd.Flags().StringSlice("grant", nil, "what the token allows; may be repeated")
	ttl := cmd.Flags().Duration("ttl", 90*24*time.Hour, "how long it is good for; 0 is for ever")
	must(cmd.MarkFlagRequired("grant"))
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request := &api.CreateAccessTokenRequest{Principal: args[0], Grants: *grants}
		if *ttl != 0 {
			request.Ttl = durationpb.New(*ttl)
		}
		var response *api.CreateAccessTokenResponse
		err := flags.call(cmd, func(ctx context.Context, c *client.Client) (err error) {
			response, err = c.CreateAccessToken(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		return flags.print(cmd, response, func(w io.Writer) {
			fmt.Fprintf(cmd.ErrOrStderr(), "created access token %s; expires: %s\n", response.AccessToken.Id, expiry(response.AccessToken))
			fmt.Fprintln(w, response.Text)
		})
	}
	return cmd
}

func newAccessListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "list",
		Short:             "List the access tokens",
		Example:           `  switchyard access list --all`,
		Args:              takes(),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	all := cmd.Flags().Bool("all", false, "list those that have expired or been revoked too; they are deleted a minute later")
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		response, listed := new(api.ListAccessTokensResponse), map[string]int{}
		for after, more := int64(0), true; more; {
			var page *api.ListAccessTokensResponse
			err := flags.callAccess(cmd, func(ctx context.Context, c api.AccessClient) (err error) {
				page, err = c.ListAccessTokens(ctx, &api.ListAccessTokensRequest{After: after})
				return err
			})
			if err != nil {
				return err
			}
			for _, token := range page.AccessTokens {
				if i, again := listed[token.Digest]; again {
					response.AccessTokens[i] = token
				} else {
					listed[token.Digest], response.AccessTokens = len(response.AccessTokens), append(response.AccessTokens, token)
				}
			}
			after, more = page.Next, page.Next != 0
		}
		response.AccessTokens = slices.DeleteFunc(response.AccessTokens, func(t *api.AccessToken) bool {
			return !*all && validity(t) != "valid" && validity(t) != "disabled"
		})
		return flags.print(cmd, response, func(w io.Writer) {
			row(w, "ID", "PRINCIPAL", "GRANTS", "CREATED BY", "EXPIRES", "STATE")
			for _, t := range response.AccessTokens {
				row(w, t.Id, t.Principal, strings.Join(t.Grants, ","), t.CreatedBy, expiry(t), validity(t))
			}
		})
	}
	return cmd
}

func expiry(t *api.AccessToken) string {
	if t.Expires == nil {
		return "never"
	}
	return t.Expires.AsTime().Format(time.RFC3339)
}

func validity(t *api.AccessToken) string {
	switch {
	case t.Revoked:
		return "revoked"
	case t.Expires != nil && time.Now().After(t.Expires.AsTime()):
		return "expired"
	case t.Disabled:
		return "disabled"
	}
	return "valid"
}

func newAccessRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke an access token, and cut off its streams",
		Long: `Revoke an access token, and cut off its streams. It succeeds once a majority of the nodes
have saved that, and names the others. One that is cut off refuses the token within about 10 s.`,
		Example:           `  switchyard access revoke 3f9a1c07b2de`,
		Args:              takes("ID"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var response *api.RevokeAccessTokenResponse
		err := flags.callAccess(cmd, func(ctx context.Context, c api.AccessClient) (err error) {
			response, err = c.RevokeAccessToken(ctx, &api.RevokeAccessTokenRequest{Id: args[0]})
			return err
		})
		if err != nil {
			return err
		}
		return flags.print(cmd, response, func(w io.Writer) {
			fmt.Fprintln(w, "revoked", args[0])
			if len(response.Unconfirmed) > 0 {
				fmt.Fprintln(w, "not confirmed by", strings.Join(response.Unconfirmed, ", "))
			}
		})
	}
	return cmd
}

func newAccessConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm ID...",
		Short: "Enable access tokens that a restore has disabled",
		Long: `Enable access tokens that a restore of the metadata has disabled. Name each one that you
still want: if the nodes' disks are gone or are older copies, nothing else knows which were
revoked after the backup. A token stays revoked if any node remembers that, so start or
retire any node that is down. Until one of your own tokens is enabled, use --as-node.`,
		Example: `  switchyard access list --as-node certs/a
  switchyard access confirm 3f9a1c07b2de 81c0e4d95a17 --as-node certs/a
  xargs switchyard access confirm --as-node certs/a < ids-in-use.txt`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		if len(ids) == 0 {
			return errors.New("give the IDs of the access tokens to enable: 'switchyard access list' shows them")
		}
		var response *api.ConfirmAccessTokensResponse
		err := flags.callAccess(cmd, func(ctx context.Context, c api.AccessClient) (err error) {
			response, err = c.ConfirmAccessTokens(ctx, &api.ConfirmAccessTokensRequest{Ids: ids})
			return err
		})
		if err != nil {
			return err
		}
		return flags.print(cmd, response, func(w io.Writer) { fmt.Fprintln(w, response.Enabled, "access tokens are enabled") })
	}
	return cmd
}
