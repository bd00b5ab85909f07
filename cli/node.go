package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/node"
)

func newNodeCommand(loglets map[string]func(*loop.Loop) loglet.Loglet) *cobra.Command {
	var (
		config = node.Config{Loglets: loglets}
		level  slog.Level
		format string
		memory byteSize
		cores  int
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node until interrupted. It hands its logs to other nodes before it exits.

A node uses seven ports in a row: for clients, HTTP, other nodes, two for the
metadata store, which the initial members embed at first, and two for the etcd protocol,
whose members start when a log first uses it. A member that stays away is replaced
by another node. Every initial member must be up for the first start.`,
		Example: `  switchyard node --name a --dir /var/lib/switchyard --certs /etc/switchyard/certs --listen 10.0.0.1:7400 \
      --initial-members a=10.0.0.1:7400,b=10.0.0.2:7400,c=10.0.0.3:7400
  switchyard node --name d --dir /var/lib/switchyard --certs /etc/switchyard/certs --listen 10.0.0.4:7400 --join 10.0.0.1:7400`,
		Args: takes(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			runAsService(cmd)
			switch options := (&slog.HandlerOptions{Level: level}); format {
			case "text":
				config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
			case "json":
				config.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
			default:
				return fmt.Errorf("--log-format is text or json, not %q", format)
			}
			reportDropped(cmd, config.Logger)
			config.Version = cmd.Root().Version
			tuneRuntime(cmd.Context(), cmp.Or(uint64(memory), availableMemory()), cores)
			if err := embedded.ExitOnDiskFault(); err != nil {
				return err
			}
			n, err := node.Start(config)
			if err != nil {
				return err
			}
			select {
			case <-cmd.Context().Done():
				n.Shutdown(context.Background())
				return nil
			case <-n.Done():
				defer n.Close()
				return n.Err()
			}
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "", "the node's name, unique in the cluster (default the name in its certificate)")
	flags.StringVar(&config.Dir, "dir", "", "the node's data `directory`")
	flags.StringVar(&config.RunDir, "run-dir", "", "a `directory` on a tmpfs that outlives the process, or none; with it, a restart without a reboot needs no word from a node that is down (default /dev/shm)")
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:7400", "the `host:port` for clients; the next six ports are used too")
	flags.StringVar(&config.Advertise, "advertise", "", "the `host:port` at which others reach --listen, if that differs")
	// With zones a log outlives the loss of a whole rack or site; what that costs in latency was not measured. It is off because a
	// node cannot tell what it fails with. Set it on every node when they span three such places. See journal/zones.md.
	flags.StringVar(&config.Zone, "zone", "", "what the node may fail together with; copies are spread over zones")
	// With a witness, three nodes need no operator after any one loss, even with a power cut. It is off because appends then wait for
	// the witnesses, as on five nodes. Set it on a small fourth machine. See journal/memo.md.
	flags.BoolVar(&config.Witness, "witness", false, "only vote and witness, and hold no segments, sequencer or clients; with one, three nodes need no operator after any one loss")
	flags.StringToStringVar(&config.InitialMembers, "initial-members", nil, "the three or five nodes that embed the metadata store, as `name=host:port,...`")
	flags.StringSliceVar(&config.Join, "join", nil, "the `host:port` of any nodes of a running cluster, to join it instead")
	flags.StringSliceVar(&config.Metadata, "metadata", nil, "`endpoints` of your own etcd, to hold the metadata instead")
	// Certificates turn on TLS and access control. That is off because someone must make them first; at 150,000 appends a second it
	// took 3.42 cores for 2.22, and 0.7 ms more. Turn it on for any cluster that is not on loopback. See journal/security.md.
	flags.StringVar(&config.Certs, "certs", "", certsUsage)
	flags.StringVar(&config.MetadataCerts, "metadata-certs", "", "a `directory` with ca.crt, tls.crt and tls.key for calling the etcd in --metadata")
	// This spares a cluster on several machines its certificates, and TLS's cost (see --certs). It is off because whoever reaches a
	// port then owns the cluster. Turn it on only for a trial on a network that nobody else reaches. See journal/security.md.
	flags.BoolVar(&config.Insecure, "insecure", false, insecureUsage)
	flags.Var(&memory, "memory", "the most that the node may use; when that is short it closes the connections that hold most (default the container's limit, or three quarters of the machine)")
	flags.IntVar(&cores, "cores", maxProcs, "the most cores that the node runs on at once; lower it for nodes that share a machine")
	config.RepairRate = repair.Defaults.Rate
	flags.Var((*byteSize)(&config.RepairRate), "repair-rate", "the most that this node copies in a second, to repair, retire or archive")
	flags.DurationVar(&config.RepairAfter, "repair-after", repair.Defaults.RepairAfter, "how long a node may be away before its segments are copied again, and its etcd members are replaced")
	flags.DurationVar(&config.ScrubEvery, "scrub-every", repair.Defaults.ScrubEvery, "how often to read and check all that this node holds")
	flags.DurationVar(&config.ScrubArchiveEvery, "scrub-archive-every", 0, "how often to read and check each archived segment (default --scrub-every)")
	flags.DurationVar(&config.ArchiveDeleteAfter, "archive-delete-after", repair.Defaults.ArchiveDeleteAfter, "how long a trimmed or deleted segment stays in an archive, so that a cluster which still needs it can object")
	// This lets a test give a node a wrong clock without root, and gains a cluster nothing. It is off because it falsifies entries'
	// times. Only fault tests set it. See journal/clocks.md.
	flags.DurationVar(&config.ClockError, "clock-error", 0, "for fault tests: add this to the node's wall clock")
	must(flags.MarkHidden("clock-error"))
	// This spares a test the false failovers of a busy machine; how many was not measured. It is off because a frozen node then
	// stops its logs for this long. Set it only in a test that is not about failover. See journal/runs/suite.md.
	flags.DurationVar(&config.LeastSilence, "least-silence", 0, "for tests that are not about failover: suspect no peer that has been silent for less")
	must(flags.MarkHidden("least-silence"))
	flags.Uint32Var(&config.InitialClusterVersion, "initial-cluster-version", 0, "for tests: the cluster version at which a new cluster starts")
	must(flags.MarkHidden("initial-cluster-version"))
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&format, "log-format", "text", "text or json")
	flags.StringSliceVar(&config.HTTPHosts, "http-hosts", nil, "DNS `names` by which the dashboard and JSON API are reached, besides the advertised one and those in the certificate")
	must(cmd.MarkFlagRequired("dir"))
	refuseZero(flags, "repair-rate", "repair-after", "scrub-every", "archive-delete-after")
	takeSettings(cmd)
	cmd.AddCommand(newNodeListCommand(), newDrainCommand(), newUndrainCommand(), newRetireCommand(), newVouchCommand(), newAdmitCommand())
	return cmd
}
