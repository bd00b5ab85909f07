package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// takeOneDir makes every command refuse a second --dir. The last would otherwise win, and
// whoever meant to give a node two disks would not learn that one of them is unused.
func takeOneDir(cmd *cobra.Command) {
	if f := cmd.Flags().Lookup("dir"); f != nil {
		f.Value = oneDir{f.Value, f}
	}
	for _, sub := range cmd.Commands() {
		takeOneDir(sub)
	}
}

type oneDir struct {
	pflag.Value
	flag *pflag.Flag
}

func (v oneDir) Set(text string) error {
	if v.flag.Changed && text != v.String() {
		return fmt.Errorf("it is %q already, and there can be only one: to use several disks, join them in one volume, or run a node on each", v.String())
	}
	return v.Value.Set(text)
}
