package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// recordedVersion is that of the main module, as 'go install' or 'go build' has recorded it.
func recordedVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "unknown"
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this binary's version", Args: takes(), ValidArgsFunction: cobra.NoFileCompletions}
	out := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		version, platform := cmd.Root().Version, runtime.GOOS+"/"+runtime.GOARCH
		return out.print(cmd, map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, func(w io.Writer) {
			fmt.Fprintf(w, "switchyard %s (%s, %s)\n", version, runtime.Version(), platform)
		})
	}
	return cmd
}
