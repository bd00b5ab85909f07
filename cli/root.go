// Package cli is the command line of the switchyard binary. Each command is one
// file, and is listed in commands.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func commands(settings settings) []*cobra.Command {
	return []*cobra.Command{
		// One to a line, in the order that help shows them.
		newLogCommand(),
		newAppendCommand(),
		newReadCommand(),
		newTailCommand(),
		newTrimCommand(),
		newCursorCommand(),
		newSwapCommand(),
		newMigrateCommand(),
		newArchiveCommand(),
		newChainCommand(),
		newStatusCommand(),
		newAccessCommand(),
		newQuotaCommand(),
		newCertsCommand(),
		newDevCommand(),
		newNodeCommand(settings.loglets),
		newDemoCommand(),
		newMetadataCommand(),
		newUpgradeCommand(),
		newBenchCommand(),
		newVerifyCommand(),
		newDBCommand(),
		newKafkaCommand(),
		newInspectCommand(),
		newGivenUpCommand(),
		newVersionCommand(),
	}
}

// An Option changes the binary that [Main] is.
type Option func(*settings)

type settings struct {
	loglets map[string]func(*loop.Loop) loglet.Loglet
}

// WithLoglet adds a protocol to the binary's nodes, those of dev and verify included.
// A node calls build on its loop, whenever it starts serving.
func WithLoglet(name string, build func(*loop.Loop) loglet.Loglet) Option {
	return func(s *settings) { s.loglets[name] = build }
}

// Main runs the command that the process's arguments name, and returns its exit
// code. The command's context ends at the first interrupt; a second one kills
// the process. An empty version stands for the one that the go command recorded.
func Main(version string, options ...Option) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	cmd, err := newRootCommand(cmp.Or(version, recordedVersion()), options...).ExecuteContextC(ctx)
	defer flush(cmd.ErrOrStderr())
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s\n", cmd.CommandPath(), printable.Escape(strings.Join(strings.Fields(err.Error()), " ")))
		return 1
	}
	return 0
}

func newRootCommand(version string, options ...Option) *cobra.Command {
	s := settings{loglets: map[string]func(*loop.Loop) loglet.Loglet{}}
	for _, option := range options {
		option(&s)
	}
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "switchyard",
		Short: "A replicated log that swaps its protocol while it takes writes",
		Example: `  switchyard dev &
  switchyard log create orders --protocol etcd
  echo hello | switchyard append orders
  switchyard swap orders --to quorum
  switchyard read orders`,
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(withHelpHint)
	root.AddCommand(commands(s)...)
	passJSONFlag(root)
	acceptDays(root)
	takeDecimals(root)
	takeWholePaths(root)
	takeOneDir(root)
	return root
}

// passJSONFlag lets --json come before a command's name. Cobra takes a flag that
// it does not know yet for one with a value, and would skip the name.
func passJSONFlag(cmd *cobra.Command) {
	if cmd.HasSubCommands() && cmd.Flags().Lookup("json") == nil {
		cmd.Flags().Bool("json", false, "")
		must(cmd.Flags().MarkHidden("json"))
	}
	for _, sub := range cmd.Commands() {
		passJSONFlag(sub)
	}
}

func withHelpHint(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
}

// takes accepts exactly the named arguments, and names the first one missing.
func takes(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return withHelpHint(cmd, fmt.Errorf("%s is missing", names[len(args)]))
		case len(args) > len(names):
			return withHelpHint(cmd, fmt.Errorf("unexpected argument %q", args[len(names)]))
		}
		return nil
	}
}

// newGroup returns a command that only holds others. It is runnable because cobra
// would otherwise answer a misspelt subcommand with help and success.
func newGroup(name, short string, members ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  takes(),
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(members...)
	return group
}

// must is for the errors that cobra returns when code names a flag that it has not defined.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
