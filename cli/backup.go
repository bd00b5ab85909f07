package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/logcopy"
	"github.com/switchyard-log/switchyard/internal/process/textfile"
)

func newLogBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup LOG --to URL",
		Short: "Back a log up to S3 or a directory",
		Long: `Back a log up from its trim point on, compressed and checksummed. A second run adds only
what is new. Neither a trim nor the log's deletion touches the backup. Each log needs a
URL of its own, which this command writes with its own credentials, not the nodes'.

With --follow a cursor holds the log's trims until the entries are in the backup, even
while the command is not running. Without it, run the command again before a trim passes
the backup's end.`,
		Example: `  switchyard log backup orders --to file:///var/backups/orders
  switchyard log backup orders --to s3://bucket/orders --follow --encrypt-to "$(age-keygen -y key.txt)"`,
		Args: takes("LOG"),
	}
	flags, backup := new(copyFlags), new(logcopy.Backup)
	cmd.Flags().StringVar(&backup.URL, "to", "", "the backup's s3:// or file:// `URL`")
	must(cmd.MarkFlagRequired("to"))
	cmd.Flags().BoolVar(&flags.follow, "follow", false, "go on at the tail until interrupted, and store new entries every few seconds")
	keys := cmd.Flags().StringArray("encrypt-to", nil, "encrypt to these age public `keys`, separated by commas or white space")
	flags.clientFlags = addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if flags.follow {
			runAsService(cmd)
		}
		for _, list := range *keys {
			some := strings.Fields(strings.ReplaceAll(list, ",", " "))
			if len(some) == 0 { // The command that was to print the key has failed.
				return errors.New("--encrypt-to names no key; give an age public key, or leave the flag out for a backup that is not encrypted")
			}
			backup.Recipients = append(backup.Recipients, some...)
		}
		if backup.Store, err = blob.Open(cmd.Context(), backup.URL); err != nil {
			return err
		}
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		return flags.run(cmd, flags.logAt(flags.clientFlags, c, args[0]), backup)
	}
	return cmd
}

func newLogRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore LOG --from URL",
		Short: "Make a new log from a backup",
		Long: `Make a new log from what 'switchyard log backup' wrote, in any cluster. The entries keep
their positions, times, fences and atomic batches. The log takes appends once it is
complete. If the command is stopped, the same command goes on from there.`,
		Example: `  switchyard log restore orders --from file:///var/backups/orders
  switchyard log restore mended --from s3://bucket/orders --until 2026-03-01T09:30:00Z --identity key.txt`,
		Args:              takes("LOG"),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, backup := new(copyFlags), new(logcopy.Backup)
	cmd.Flags().StringVar(&backup.URL, "from", "", "the backup's s3:// or file:// `URL`")
	must(cmd.MarkFlagRequired("from"))
	flags.addBounds(cmd)
	identity := cmd.Flags().String("identity", "", "the `file` with the age secret key of an encrypted backup")
	layout := addLayoutFlags(cmd, "protocol")
	confirm := addConfirmation(cmd, "accept the risk of --replicas 1")
	flags.clientFlags = addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if backup.Store, err = blob.Open(cmd.Context(), backup.URL); err != nil {
			return err
		}
		if *identity != "" {
			text, err := textfile.Read(*identity)
			if err == nil {
				backup.Identities, err = age.ParseIdentities(bytes.NewReader(text))
			}
			if err != nil {
				return fmt.Errorf("--identity: %w", err)
			}
		}
		c, err := flags.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		target := flags.logAt(flags.clientFlags, c, args[0])
		target.Layout, target.Options = layout, confirm.options()
		return flags.run(cmd, backup, target)
	}
	return cmd
}
