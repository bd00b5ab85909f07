// Command raftd runs one server of the Raft group that holds the batches.
//
//	raftd -dir a -listen 127.0.0.1:9001 -group 127.0.0.1:9001,127.0.0.1:9003,127.0.0.1:9005 -bootstrap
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
	// This founds a group. It is off because a wiped server that founded one again would vote with an empty log. Use it once,
	// before the first start. Nothing was measured. See journal/bugs/raftloglet-wiped-server.md.
	bootstrap := flag.Bool("bootstrap", false, "prepare the directory for a new group, and exit; never use it after the loss of a disk")
	// This lets a server start while another is down. It is off because an older directory would then vote. Use it only if the
	// directory is known to be current. Nothing was measured. See journal/bugs/raftloglet-wiped-server.md.
	vouch := flag.Bool("vouch", false, "start without waiting for the other servers, this once; the directory must be no older copy")
	flag.Parse()
	if *bootstrap {
		if err := raftloglet.Bootstrap(*dir, *listen, strings.Split(*group, ",")); err != nil {
			log.Fatal(err)
		}
		return
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	server, err := raftloglet.StartServer(*dir, *listen, strings.Split(*group, ","), os.Stderr)
	if err != nil {
		log.Fatal(err)
	}
	if *vouch {
		server.Vouch()
	}
	<-ctx.Done()
	if err := server.Close(); err != nil {
		log.Fatal(err)
	}
}
