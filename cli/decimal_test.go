package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	checked := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			name := cmd.CommandPath() + " --" + flag.Name
			for text, want := range map[string]string{"00000100": "100", "089": "89", "000": "0", "1_000": "1000"} {
				require.NoError(t, flag.Value.Set(text), name)
				require.Equal(t, want, flag.Value.String(), name)
			}
			for _, text := range []string{"0x10", "0o7", "1.5", "", "18446744073709551616"} {
				require.Error(t, flag.Value.Set(text), "%s=%s", name, text)
			}
			checked++
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRootCommand("test"))
	require.Greater(t, checked, 30)
}
