// Pebblekv is a replicated key-value store whose state is on disk, in Pebble. A
// replica that restarts resumes from its own files, and snapshots are incremental.
//
//	switchyard log create kv
//	go run . -dir /tmp/kv1 -snapshots file:///tmp/kv -listen 127.0.0.1:8001 &
//	go run . -dir /tmp/kv2 -snapshots file:///tmp/kv -listen 127.0.0.1:8002 &
//	curl -X PUT -d hello 127.0.0.1:8001/greeting
//	curl 127.0.0.1:8002/greeting
package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/switchyard-log/switchyard/blob"
	_ "github.com/switchyard-log/switchyard/blob/s3" // for s3:// URLs
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

// A server answers GET with a key's value, and PUT and DELETE with the one before.
type server struct {
	store   *store
	replica *replica.Replica[[]byte]
}

func (s server) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	key := []byte("/" + strings.TrimPrefix(req.URL.Path, "/"))
	value, err := io.ReadAll(http.MaxBytesReader(w, req.Body, int64(replica.MaxCommand)))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	switch req.Method {
	case http.MethodGet:
		var failed error
		err = s.replica.Read(req.Context(), func() { value, failed = get(s.store.db, key) })
		err = errors.Join(err, failed)
	case http.MethodPut:
		value, err = s.replica.Propose(req.Context(), encode(opPut, key, value))
	case http.MethodDelete:
		value, err = s.replica.Propose(req.Context(), encode(opDelete, key, nil))
	default:
		http.Error(w, "use GET, PUT or DELETE", http.StatusMethodNotAllowed)
		return
	}
	switch {
	case errors.Is(err, client.ErrTooLarge):
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case value == nil && req.Method == http.MethodGet:
		http.NotFound(w, req)
	default:
		w.Write(value)
	}
}

func run(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("pebblekv", flag.ExitOnError)
	endpoints := flags.String("endpoints", "127.0.0.1:7400", "the `host:port` of some nodes, separated by commas")
	name := flags.String("log", "kv", "the log that holds the database")
	dir := flags.String("dir", "kv", "the `directory` for this replica's state")
	snapshots := flags.String("snapshots", "", "the s3:// or file:// `URL` at which all replicas keep their snapshots")
	listen := flags.String("listen", "127.0.0.1:8001", "the `host:port` for HTTP")
	config := replica.Config{Trim: true}
	flags.Int64Var(&config.SnapshotBytes, "snapshot-every", 0, "the `bytes` of commands between two snapshots (default: by the size of the state)")
	// See replica.Config.SingleReplica for what this gains, why it is off and when to turn it on, and journal/outvoting.md.
	flags.BoolVar(&config.SingleReplica, "single", false, "this is the only replica, so it takes snapshots that no other has confirmed")
	flags.DurationVar(&config.ReportInterval, "check-every", replica.DefaultReportInterval, "how often the replicas compare their checksums")
	flags.Parse(args)

	cluster, err := client.Dial(strings.Split(*endpoints, ","))
	if err != nil {
		return err
	}
	defer cluster.Close()
	host, _ := os.Hostname()
	config.Log, config.Name = cluster.Log(*name), host+"/"+*listen
	if config.Snapshots, err = blob.Open(ctx, *snapshots); err != nil {
		return err
	}
	store, err := openStore(*dir)
	if err != nil {
		return err
	}
	defer store.Close()
	r, err := replica.Start(ctx, store, config)
	if err != nil {
		return err
	}
	defer r.Close()

	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	log.Printf("serving at position %d, after %d restores", r.Status().Position, r.Status().Restores)
	go func() {
		<-r.Done()
		listener.Close()
	}()
	return errors.Join(http.Serve(listener, server{store, r}), r.Err())
}

func main() { log.Fatal(run(context.Background(), os.Args[1:])) }
