//go:build linux

// Command lean is a load that costs little, so that what it measures is the nodes. It takes the place of `switchyard bench --commands`
// under `benchmarks -lean`, and has the same pacer, readers and check. But all its writers save one in 120 speak the direct transport
// themselves, with no goroutine or timer of their own. Like the library's, each has a spare connection, and bounds what it has out.
//
// Its figures leave out the cost of the client library, which users pay. They explain the headline's, and never replace them.
package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/netip"
	"os"
	"os/signal"
	"strings"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// realEvery makes 500 of 60,000 clients the library's.
const realEvery = 120

func main() {
	log.SetFlags(0)
	if err := stamps.Join(); err != nil {
		log.Fatal(err)
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	config, cluster, err := parseFlags()
	if err != nil {
		return err
	}
	if cluster.poller, err = startPoller(); err != nil {
		return err
	}
	config.Substitute = func(caller bench.Caller) bench.Sender {
		if caller.Index%realEvery == realEvery/2 {
			return nil
		}
		return newWriter(cluster, caller)
	}
	slots := json.NewEncoder(os.Stderr)
	config.EachSlot = func(s bench.Slot) { _ = slots.Encode(s) } // There is nowhere to report a failure.

	ctx := context.Background()
	bench.TuneRuntime(ctx, config)
	load, err := bench.Start(ctx, config)
	if err != nil {
		return err
	}
	interrupted, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	context.AfterFunc(interrupted, load.Stop)
	go load.Obey(ctx, os.Stdin, os.Stderr)
	result, err := load.Wait()
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
}

// parseFlags takes those flags of `switchyard bench` that the headline gives.
func parseFlags() (config bench.Config, c *cluster, err error) {
	flag.StringVar(&config.Log, "log", "bench", "the name of the log")
	flag.Float64Var(&config.Rate, "rate", 10_000, "appends a second, in all")
	flag.IntVar(&config.Clients, "clients", 0, "how many writers")
	flag.Float64Var(&config.Skew, "skew", 0, "give the nth client a share of the rate in proportion to 1/n^skew")
	flag.BoolVar(&config.TokenEach, "token-each", false, "make an access token for each client")
	flag.IntVar(&config.Readers, "readers", 0, "how many readers follow the log")
	flag.DurationVar(&config.Retain, "retain", 0, "trim what was checked this long ago")
	flag.StringVar(&config.Cursor, "cursor", "", "keep a cursor of this name")
	flag.DurationVar(&config.Duration, "duration", 0, "how long to run (default until interrupted)")
	flag.DurationVar(&config.Timeout, "timeout", 0, "bounds every wait for progress")
	flag.Func("sources", "local addresses that the clients connect from", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			source, err := netip.ParseAddr(text)
			if err != nil {
				return err
			}
			config.Sources = append(config.Sources, source)
		}
		return nil
	})
	flag.Bool("json", true, "the result is always JSON")
	endpoints, ca := flag.String("endpoints", "", "the nodes, separated by commas"), flag.String("ca", "", "the cluster's ca.crt, to use TLS")
	tokenFile := flag.String("access-token-file", "", "a file that holds an access token; with -token-each, one that may make others")
	flag.Parse()

	if !strings.Contains(*endpoints, ",") || config.Rate <= 0 || *ca != "" && !config.TokenEach {
		return config, nil, errors.New("give two -endpoints or more, a -rate above zero, and with -ca also -token-each")
	}
	config.Endpoints = strings.Split(*endpoints, ",")
	c = &cluster{endpoints: config.Endpoints, up: config.Endpoints}
	if *ca != "" {
		trusted, err := certs.ReadAuthorities(*ca)
		if err != nil {
			return config, nil, err
		}
		c.trusted = trusted
		config.Options = []client.Option{client.WithTLS(&tls.Config{RootCAs: trusted}), client.WithAccessTokenFile(*tokenFile)}
	}
	return config, c, nil
}
