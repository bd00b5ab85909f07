// Command raftd runs one server of the Raft group that holds the batches.
//
//	raftd -dir a -listen 127.0.0.1:9001 -group 127.0.0.1:9001,127.0.0.1:9003,127.0.0.1:9005
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"example.com/raftloglet"
)

func main() {
	dir := flag.String("dir", "", "the data directory")
	listen := flag.String("listen", "", "the `host:port` for Switchyard's nodes; the next port is used for Raft")
	group := flag.String("group", "", "the -listen of every server, with commas")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	server, err := raftloglet.StartServer(*dir, *listen, strings.Split(*group, ","), os.Stderr)
	if err != nil {
		log.Fatal(err)
	}
	<-ctx.Done()
	if err := server.Close(); err != nil {
		log.Fatal(err)
	}
}
