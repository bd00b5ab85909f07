package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASecondDirIsRefused(t *testing.T) {
	for _, command := range []string{"node", "db", "dev", "metadata restore"} {
		parse := func(args ...string) error {
			cmd, _, err := newRootCommand("test").Find(strings.Fields(command))
			require.NoError(t, err)
			return cmd.ParseFlags(args)
		}
		require.NoError(t, parse("--dir", "a", "--dir", "a"), command)
		require.ErrorContains(t, parse("--dir", "a", "--dir", "b"), `it is "a" already`, command)
	}
}
