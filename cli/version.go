package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"
)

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
