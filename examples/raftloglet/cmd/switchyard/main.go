// Command switchyard is the whole binary with one more protocol, "raft", on the group at $RAFT_SERVERS.
package main

import (
	"os"
	"strings"

	"example.com/raftloglet"
	"github.com/switchyard-log/switchyard/cli"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func main() {
	servers := strings.Split(os.Getenv("RAFT_SERVERS"), ",")
	build := func(l *loop.Loop) loglet.Loglet { return raftloglet.New(l, servers) }
	os.Exit(cli.Main("with-raft", cli.WithLoglet("raft", build)))
}
