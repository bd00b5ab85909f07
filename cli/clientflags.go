package cli

import (
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// devEndpoints are those of a dev cluster that was started without flags.
const devEndpoints = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420,127.0.0.1:7430,127.0.0.1:7440"

// clientFlags are the flags of every command that talks to a cluster.
type clientFlags struct {
	*output
	endpoints   []string
	timeout     time.Duration
	credentials credentialFlags
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	endpoints := devEndpoints
	if fromEnvironment := os.Getenv(environmentName("endpoints")); fromEnvironment != "" {
		endpoints = fromEnvironment
	}
	f := &clientFlags{output: addJSONFlag(cmd)}
	f.credentials.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&f.endpoints, "endpoints", strings.Split(endpoints, ","), "`host:port` of some nodes, separated by commas; also SWITCHYARD_ENDPOINTS")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 30*time.Second, "how long to keep trying without progress")
	return f
}
