package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"sigs.k8s.io/yaml"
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
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", name, err))
			}
		}
	})
	return errors.Join(errs...)
}

func setFromFile(flags *pflag.FlagSet, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if text, err = yaml.YAMLToJSONStrict(text); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber() // or a large integer would reach its flag as 1e+09
	var settings map[string]any
	if err := decoder.Decode(&settings); err != nil {
		return errors.New("want lines of the form 'some-flag: value'")
	}
	for name, value := range settings {
		flag := flags.Lookup(name)
		if flag == nil {
			return fmt.Errorf("there is no flag --%s", name)
		}
		if !flag.Changed && value != nil {
			if err := flags.Set(name, flagValue(value)); err != nil {
				return err
			}
		}
	}
	return nil
}

// flagValue spells a YAML value as the command line would: a list as a,b and a
// map as a=1,b=2.
func flagValue(value any) string {
	var parts []string
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			parts = append(parts, flagValue(item))
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			parts = append(parts, key+"="+flagValue(value[key]))
		}
	default:
		return fmt.Sprint(value)
	}
	return strings.Join(parts, ",")
}
