package cli

import (
	"errors"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/kafka"
	"github.com/switchyard-log/switchyard/internal/process/heap"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

type kafkaFlags struct {
	*clientFlags
	config        kafka.Config
	listen, certs string
	insecure      bool
}

func newKafkaCommand() *cobra.Command {
	var f kafkaFlags
	cmd := &cobra.Command{
		Use:   "kafka",
		Short: "Serve logs to Kafka's clients",
		Long: `Serve logs to Kafka's clients. A topic is a log with one partition, and an offset
is a position. A group has one member, and there are no transactions or compaction.

The gateway keeps no state. Run two or more that name each other with --peers, and
clients go on when one is lost.

With --certs, clients use SASL_SSL and PLAIN, with an access token as the password.
The gateway then acts with each caller's token, and needs none of its own.`,
		Example: `  switchyard log create orders
  switchyard kafka &
  echo hello | kcat -b 127.0.0.1:9092 -t orders -P`,
		Args: takes(),
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:9092", "the `host:port` for Kafka's clients")
	flags.StringVar(&f.config.Advertise, "advertise", "", "the `host:port` that clients are told to use (default: --listen, with this machine's name for a wildcard)")
	flags.StringSliceVar(&f.config.Peers, "peers", nil, "the `host:port` that each gateway advertises, separated by commas; this one may be among them")
	// This gains no speed: each append is read back for its time. It is off because Kafka's default is the producer's time. Turn it
	// on for a program that asks for LogAppendTime, such as XTDB. See journal/kafka.md.
	flags.StringSliceVar(&f.config.AppendTime, "append-time", nil, "the `topics` whose records show the log's time and not the producer's; each is a name, or a prefix and *")
	// This keeps a trim from passing a slow consumer, and gains no speed. It is off because a group that is abandoned would then
	// fill the disks, as it would not in Kafka. Turn it on if every group must see every record. See journal/kafka.md.
	flags.BoolVar(&f.config.HoldTrims, "hold-trims", false, "make each committed offset a cursor, which no trim passes")
	// Both are off for the reasons that they are in 'switchyard db'. See journal/security.md.
	flags.StringVar(&f.certs, "certs", "", certsUsage)
	flags.BoolVar(&f.insecure, "insecure", false, insecureUsage)
	f.clientFlags = addClientFlags(cmd)
	must(flags.MarkHidden("json"))
	must(flags.MarkHidden("timeout"))
	takeSettings(cmd)
	return cmd
}

func (f *kafkaFlags) run(cmd *cobra.Command, _ []string) error {
	runAsService(cmd)
	if err := certs.RequireLoopback(f.listen); err != nil && f.certs == "" && !f.insecure {
		return err
	}
	f.config.Logger = reportDropped(cmd, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	identity, err := certs.Load(f.certs, f.config.Logger)
	if err != nil {
		return err
	}
	if identity != nil {
		if f.credentials.asNode != "" {
			return withHelpHint(cmd, errors.New("with --certs the gateway acts with each caller's access token, so leave out --as-node"))
		} else if f.credentials.ca == "" {
			f.credentials.ca, _, _ = identity.Paths()
		}
		f.config.TLS = identity.Config
	}
	f.config.Dial = func(accessToken string) (*client.Client, error) {
		as := *f.clientFlags
		if identity != nil {
			as.credentials = credentialFlags{ca: f.credentials.ca, accessToken: accessToken}
		}
		return as.dial()
	}
	trial, err := f.dial() // This connects to nothing, but finds the mistakes in the flags.
	if err != nil {
		return err
	}
	trial.Close()

	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	if f.config.Advertise == "" {
		host, _, _ := net.SplitHostPort(f.listen)
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host, _ = os.Hostname()
		}
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		f.config.Advertise = net.JoinHostPort(host, port)
	}
	heap.Keep(cmd.Context(), dbHeap) // Without a floor, every few requests would cost a collection.
	return kafka.Serve(cmd.Context(), listener, f.config)
}
