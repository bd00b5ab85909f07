package cli

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// takeSettings lets each of cmd's flags come from the environment or from the
// YAML file named by --config, which it adds. The command line wins over the
// environment, and that over the file. It uses cmd.PreRunE, so that a flag
// marked as required may come from any of the three.
func takeSettings(cmd *cobra.Command) {
	config := cmd.Flags().String("config", "", "a YAML `file` of these flags, as in 'some-flag: value'; each can also be set as SWITCHYARD_SOME_FLAG")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := setFromEnvironment(cmd.Flags()); err != nil || *config == "" {
			return err
		}
		if err := setFromFile(cmd.Flags(), *config); err != nil {
			return fmt.Errorf("--config %s: %w", *config, err)
		}
		return nil
	}
}

func environmentName(flag string) string {
	return "SWITCHYARD_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

func setFromEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := environmentName(flag.Name)
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if err := setText(flags, flag, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", name, err))
			}
		}
	})
	return errors.Join(errs...)
}

var (
	leadingZero = regexp.MustCompile(`^[+-]?0[\d_]`)
	spacedComma = regexp.MustCompile(`\s*,\s*`)
)

// setText gives a flag a value that has not been through a shell. It refuses text that the flag would take for something else.
func setText(flags *pflag.FlagSet, flag *pflag.Flag, text string) error {
	switch {
	case strings.HasPrefix(text, "~"):
		return errors.New("only a shell expands ~: give the whole path")
	case strings.Contains(flag.Value.Type(), "int") && leadingZero.MatchString(text):
		return fmt.Errorf("%s may be meant as octal: leave out the leading zero", text)
	case flag.Value.Type() == "stringSlice" || flag.Value.Type() == "stringToString":
		text = spacedComma.ReplaceAllString(text, ",")
	}
	return flags.Set(flag.Name, text)
}

// refuseZero is for durations and sizes whose zero, in Go, stands for the default.
func refuseZero(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = nonzero{flag.Value}
	}
}

type nonzero struct{ pflag.Value }

func (v nonzero) Set(text string) error {
	err := v.Value.Set(text)
	if err == nil && (v.String() == "0" || v.String() == "0s") {
		return errors.New("it must be more than zero: leave it out for the default")
	}
	return err
}
