package cli

import (
	"errors"
	"math/big"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerType = regexp.MustCompile(`^u?int\d*$`)

// takeDecimals has every integer flag of a command and its subcommands read its value as decimal.
// Left to itself, such a flag takes a position that a script has padded with zeros for octal.
func takeDecimals(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		takeDecimals(sub)
	}
}

type decimal struct{ pflag.Value }

func (v decimal) Set(text string) error {
	number, ok := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
	if !ok {
		return errors.New("it takes a whole decimal number")
	}
	return v.Value.Set(number.String())
}
