package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
)

func newDBImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import LOG FILE",
		Short: "Fill an empty config database from a snapshot of etcd",
		Long: `Fill an empty config database from a file that 'etcdctl snapshot save' wrote. Keys
keep their revisions and history, and leases their IDs. etcd's users, roles and members
are left out. Stop the writers of that etcd first, or their later writes are lost.

The data goes through the log, and appears on every replica at once or not at all.
This command, and each replica meanwhile, needs memory for about three times the data.

The way back is 'etcdctl snapshot save' on any replica, and 'etcdutl snapshot restore'.`,
		Example: `  switchyard log create config
  switchyard db import config etcd.snapshot`,
		Args: takes("LOG", "FILE"),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := flags.dial()
		if err != nil {
			return err
		}
		defer cluster.Close()
		log := cluster.Log(args[0])
		reach, cancel := context.WithTimeoutCause(cmd.Context(), flags.timeout, errNoProgress)
		defer cancel()
		if bounds, err := log.Bounds(reach); err != nil {
			return flags.explain(reach, err)
		} else if bounds.LostTo > 0 { // This replica must have no say in what is given up.
			return fmt.Errorf("log %q has lost entries; import into a new one", args[0])
		} else if err := configdb.CheckLog(cmd.Context(), log); err != nil {
			return err
		}
		logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError})) // It says why it waits, if it does.
		db, err := configdb.Start(cmd.Context(), configdb.Config{Replica: replica.Config{Log: log, Logger: logger}, HistoryBytes: math.MaxInt64 / 4})
		if errors.Is(err, replica.ErrNoSnapshot) {
			return fmt.Errorf("log %q has been trimmed; import into a new one", args[0])
		} else if err != nil {
			return err
		}
		defer db.Close()
		revision, err := db.Import(cmd.Context(), args[1])
		if err != nil {
			return err
		}
		return flags.print(cmd, map[string]any{"revision": revision}, func(w io.Writer) {
			fmt.Fprintf(w, "imported %s; the database is at revision %d\n", args[1], revision)
		})
	}
	return cmd
}
