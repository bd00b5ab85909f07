package cli

import (
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/switchyard-log/switchyard/internal/process/diagnostics"
)

// runAsService keeps a command from ending or waiting because of whoever reads its standard error.
// A command that runs until it is interrupted calls it first.
func runAsService(cmd *cobra.Command) {
	if cmd.ErrOrStderr() != os.Stderr {
		return
	}
	// Go ends a process that writes to a broken pipe, unless it takes the signal. To ignore
	// the signal would pass that on to child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	queue := &diagnostics.Queue{To: os.Stderr}
	cmd.SetErr(queue)
	log.SetOutput(queue)                               // for net/http and slog's default
	if os.Getenv("GRPC_GO_LOG_SEVERITY_LEVEL") == "" { // Whoever sets that is debugging.
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, queue))
	}
	reportDropped(cmd, slog.Default())
}

// reportDropped has a service's logger say how much of its output was lost, and returns that logger.
func reportDropped(cmd *cobra.Command, logger *slog.Logger) *slog.Logger {
	if queue, ok := cmd.ErrOrStderr().(*diagnostics.Queue); ok {
		queue.OnDropped(func(lines int) {
			logger.Warn("some lines were dropped, because nothing read standard error", "lines", lines)
		})
	}
	return logger
}

// flush gives the reader of a service's output a last chance to take it.
func flush(w io.Writer) {
	if queue, ok := w.(*diagnostics.Queue); ok {
		queue.Flush()
	}
}
