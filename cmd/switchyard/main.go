// Command switchyard runs a node of a Switchyard cluster, and is also its client.
package main

import (
	"os"

	"github.com/switchyard-log/switchyard/cli"
)

// version is set by the linker.
var version = "unknown"

func main() {
	os.Exit(cli.Main(version))
}
