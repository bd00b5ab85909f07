package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// In a URL, # and ? end the path. So file:///mnt/disk#2/backup names /mnt/disk, which nobody means.
// Package blob still opens such a URL, because a log's chain may hold one.
var errCutPath = errors.New("a # or ? would end the directory's path: write them as %23 and %3F, " +
	"or leave out the rest if the shorter path is in use already")

// takeWholePaths makes every flag for a URL refuse one whose directory's path would be cut short.
func takeWholePaths(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if name, _ := pflag.UnquoteUsage(f); name == "URL" && f.Value.Type() == "string" {
			f.Value = wholePath{f.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		takeWholePaths(sub)
	}
}

type wholePath struct{ pflag.Value }

func (v wholePath) Set(text string) error {
	if strings.HasPrefix(text, "file:") && strings.ContainsAny(text, "#?") {
		return errCutPath
	}
	return v.Value.Set(text)
}
