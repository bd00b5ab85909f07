package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
)

// A confirmation is the --yes of a command that may destroy entries, or put them at risk.
type confirmation struct{ yes bool }

func addConfirmation(cmd *cobra.Command, usage string) *confirmation {
	c := new(confirmation)
	cmd.Flags().BoolVar(&c.yes, "yes", false, usage)
	return c
}

func (c *confirmation) options() []client.ChangeOption {
	if c.yes {
		return []client.ChangeOption{client.Confirmed}
	}
	return nil
}

// explainUnconfirmed says how to go on, after the cluster has said what would be lost.
func explainUnconfirmed(err error) error {
	if errors.Is(err, client.ErrUnconfirmed) {
		return fmt.Errorf("%w; nothing was changed: repeat the command with --yes to go ahead", err)
	}
	return err
}
