// Command switchyard runs a node of a Switchyard cluster, and is also its client.
package main

import (
	"log"
	"os"

	"github.com/switchyard-log/switchyard/cli"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
)

// version is set by the linker, if make builds the binary.
var version string

func main() {
	if err := stamps.Join(); err != nil {
		log.Fatal(err)
	}
	os.Exit(cli.Main(version))
}
