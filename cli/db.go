package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	_ "github.com/switchyard-log/switchyard/blob/s3" // for s3:// URLs
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/replica"
)

type dbFlags struct {
	*clientFlags
	log, dir, listen, snapshots, certs, advertise     string
	clientGrants                                      []string
	history, quota, snapshotEvery, maxRequest         byteSize
	insecure, single                                  bool
	historyAge, checkEvery, recoveryDelay, logTimeout time.Duration
}

func newDBCommand() *cobra.Command {
	f := dbFlags{history: configdb.DefaultHistoryBytes, quota: configdb.DefaultQuotaBytes, maxRequest: configdb.DefaultMaxRequestBytes}
	cmd := &cobra.Command{
		Use:   "db",
		Short: "Run one replica of the config database, which speaks etcd's v3 API",
		Long: `Run one replica of the config database, which speaks etcd's v3 API.

Run as many as you like on one log. Each listens once it has caught up.

With --snapshots, replicas share their snapshots and trim the log behind them.
Without it, each keeps its own in --dir and the log is not trimmed, so that a new
replica can still replay it.

A snapshot is written only once another replica has confirmed the state. So run two
or more, and three to outvote a wrong one, or else say --single-replica.

With --certs, callers need an access token that grants db-read, db-write or db-admin
on the log's name. None of those gives access to the log itself. The replica's own
needs admin on it. A caller that cannot send a token, such as kube-apiserver, shows a
client certificate instead: see --client-grant.`,
		Example: `  switchyard log create config
  switchyard db --log config --dir /tmp/db1 --listen 127.0.0.1:2379 &
  etcdctl put greeting hello`,
		Args: takes(),
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.log, "log", "", "the log that holds the database")
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `directory` for this replica's own snapshots; unused with --snapshots")
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:2379", "the `host:port` for etcd's clients")
	// With a shared store the replicas take turns to write snapshots, and trim the log behind them; the saving was not measured. It
	// is off because it needs a place that all of them reach. Set it for any database that lasts, or its log only grows. See
	// journal/replica.md.
	cmd.Flags().StringVar(&f.snapshots, "snapshots", "", "the s3:// or file:// `URL` at which all replicas keep their snapshots")
	cmd.Flags().Var(&f.snapshotEvery, "snapshot-every", "the `size` of the writes between two snapshots (default: twice the last snapshot, and at least 1GiB)")
	cmd.Flags().Var(&f.history, "history", "the `size` of the past revisions to keep")
	// This lets a watcher be away for a known time: at 150,000 puts a second, history by size alone lasted about three seconds. It
	// is off because history may then take as much memory as --quota. Set it for watchers that cannot cheaply list again, such as
	// Kubernetes'. See journal/configdb.md.
	cmd.Flags().DurationVar(&f.historyAge, "history-age", 0, "how long to keep past revisions even beyond --history, as long as they fit --quota")
	cmd.Flags().Var(&f.quota, "quota", "the `size` of the live data beyond which puts are refused")
	cmd.Flags().Var(&f.maxRequest, "max-request", "the `size` of the largest write, up to 16MiB")
	cmd.Flags().StringVar(&f.advertise, "advertise", "", "the `host:port` that the list of members gives for this replica (default: --listen, with this machine's name for a wildcard)")
	cmd.Flags().StringSliceVar(&f.clientGrants, "client-grant", nil, "let in the client certificate with a common name, as `NAME=db-read`, db-write or db-admin")
	// This lets a lone replica write snapshots and trim; no gain in speed was measured. It is off because a state that has gone
	// wrong would then be saved with nobody to contradict it. Turn it on only if there will be no second replica. See
	// journal/outvoting.md.
	cmd.Flags().BoolVar(&f.single, "single-replica", false, "this is the only replica: write snapshots and trim with no other to confirm its state")
	cmd.Flags().DurationVar(&f.checkEvery, "check-every", replica.DefaultReportInterval, "how often the replicas compare their checksums")
	cmd.Flags().DurationVar(&f.recoveryDelay, "recovery-delay", replica.DefaultRecoveryDelay, "after an accepted loss, how long to listen for replicas that still hold the lost entries, before asking for 'switchyard db vouch'")
	cmd.Flags().DurationVar(&f.logTimeout, "log-timeout", configdb.DefaultLogTimeout, "how long the log may be out of reach before the replica ends its watches and fails its health check")
	// Certificates turn on TLS and access control for etcd's clients, at a cost that was not measured for the database. That is off
	// because someone must make them first. Turn it on for any replica that is not on loopback. See journal/security.md.
	cmd.Flags().StringVar(&f.certs, "certs", "", certsUsage)
	// This spares a replica its certificates; the gain was not measured. It is off because whoever reaches the port can then read
	// and write every key. Turn it on only for a trial on a network that nobody else reaches. See journal/security.md.
	cmd.Flags().BoolVar(&f.insecure, "insecure", false, insecureUsage)
	f.clientFlags = addClientFlags(cmd)
	must(cmd.MarkFlagRequired("log"))
	must(cmd.Flags().MarkHidden("json"))
	refuseZero(cmd.Flags(), "history", "quota", "max-request", "check-every", "recovery-delay", "log-timeout")
	takeSettings(cmd)
	cmd.AddCommand(newDBStatusCommand(), newDBSkipCommand(), newDBVouchCommand(), newDBRejudgeCommand(), newDBBumpCommand(), newDBUpgradeCommand(), newDBSnapshotsCommand(), newDBImportCommand(), newDBForkCommand())
	return cmd
}

func (f *dbFlags) run(cmd *cobra.Command, _ []string) error {
	runAsService(cmd)
	ctx := cmd.Context()
	config, err := f.config(ctx)
	if err != nil {
		return withHelpHint(cmd, err)
	}
	certified, err := f.certified()
	if err != nil {
		return withHelpHint(cmd, err)
	}
	if err := certs.RequireLoopback(f.listen); err != nil && f.certs == "" && !f.insecure {
		return err
	}
	logger := reportDropped(cmd, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	identity, err := certs.Load(f.certs, logger)
	if err != nil {
		return err
	}
	if identity != nil && f.credentials.ca == "" {
		f.credentials.ca, _, _ = identity.Paths()
	}
	cluster, err := f.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	config.Replica.Log, config.Replica.Logger = cluster.Log(f.log), logger

	// Catching up takes as long as it takes, but a wrong address should not.
	reach, cancel := context.WithTimeoutCause(ctx, f.timeout, errNoProgress)
	defer cancel()
	bounds, err := config.Replica.Log.Bounds(reach)
	if err != nil {
		return f.explain(reach, err)
	}
	failed := make(chan error, 4)
	var authorizer *auth.Authorizer
	if identity != nil {
		if authorizer, err = f.guard(reach, cluster, identity, failed); err != nil {
			return err
		}
		authorizer.Certified = certified
	}
	if err := configdb.CheckLog(ctx, config.Replica.Log); err != nil {
		return err
	}
	if secured, _ := f.credentials.options(); len(secured) > 0 { // Without access control everyone is an admin.
		reserving, stop := context.WithCancel(ctx)
		defer stop()
		reserveLog(reserving, config.Replica.Log.Only(bounds.LogId), logger)
	}
	tuneDBRuntime(ctx, uint64(f.quota+f.history))
	db, err := configdb.Start(ctx, config)
	if err != nil {
		return f.advise(err)
	}
	defer db.Close()

	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	connections := overload.New()
	server, web, err := newDBServers(db, authorizer, connections)
	if err != nil {
		return err
	}
	if identity == nil && certs.RequireLoopback(f.listen) == nil {
		advertised, _, _ := net.SplitHostPort(f.advertise)
		web.Handler = auth.GuardLoopback(web.Handler, advertised)
	} else { // Its callers know it by names that it does not.
		web.Handler = new(http.CrossOriginProtection).Handler(web.Handler)
	}
	web.Handler = overload.HTTP(web.Handler)
	go connections.LimitCalls(ctx, max(minCallBytes, int64(f.quota)/4), logger)
	defer server.Stop()
	defer web.Close()
	forHTTP, forGRPC, split := identity.Split(connections.Listen(listener, false))
	go func() { failed <- server.Serve(forGRPC) }()
	go func() { failed <- web.Serve(configdb.HTTPListener(forHTTP)) }()
	go func() { failed <- split() }()
	logger.Info("serving", "listen", listener.Addr(), "position", db.Status().Position)
	select {
	case err := <-failed:
		return err
	case <-db.Done():
		return f.advise(db.Err())
	case <-ctx.Done():
	}
	db.Close()
	defer time.AfterFunc(time.Second, server.Stop).Stop()
	server.GracefulStop()
	return nil
}

// Open calls may hold a quarter of the quota, or minCallBytes if that is more.
const minCallBytes = 256 << 20

// maxDBStrangers is how many connections a replica keeps that have shown no credential. Each may hold 150 KiB.
const maxDBStrangers = 1024

// newDBServers returns the two servers that share the port. The authorizer may be nil.
func newDBServers(db *configdb.DB, authorizer *auth.Authorizer, connections *overload.Connections) (*grpc.Server, *http.Server, error) {
	handshake, admit := insecure.NewCredentials(), func(ctx context.Context, _ *tap.Info) (context.Context, error) { return ctx, nil }
	inFront := []grpc.ServerOption{
		grpc.MaxHeaderListSize(16 << 10), experimental.BufferPool(connections.Buffers()),
		grpc.ChainUnaryInterceptor(overload.Unary(nil)), grpc.ChainStreamInterceptor(overload.Stream(nil)),
	}
	var behindGateway []grpc.ServerOption
	if authorizer != nil {
		connections.ExpectCredentials(maxDBStrangers)
		authorizer.Recognized = overload.Recognize
		handshake, admit = connections.Screen(authorizer.Identity.ForGRPC()), authorizer.AuthenticateForEtcd
		inFront = append(inFront, grpc.ChainUnaryInterceptor(authorizer.Unary), grpc.ChainStreamInterceptor(authorizer.Stream), grpc.ReadBufferSize(1<<10)) // TLS has a buffer of its own.
		behindGateway = authorizer.BehindGateway()
	}
	inFront = append(inFront, configdb.Creds(connections.CountCalls(handshake)), grpc.InTapHandle(connections.Tap(admit)))
	handler, err := db.NewHandler(behindGateway...)
	web := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connections.Attach(ctx, conn.LocalAddr(), conn.RemoteAddr())
	}
	if err == nil && authorizer != nil {
		authorizer.GuardGateway(web, "/health", "/readyz", "/livez", "/version")
	}
	return db.NewServer(inFront...), web, err
}

// certified reads --client-grant.
func (f *dbFlags) certified() (map[string]auth.Grants, error) {
	if len(f.clientGrants) > 0 && f.certs == "" {
		return nil, errors.New("--client-grant needs --certs")
	}
	certified := map[string]auth.Grants{}
	for _, text := range f.clientGrants {
		name, right, _ := strings.Cut(text, "=")
		if name == "" || !slices.Contains([]string{"db-read", "db-write", "db-admin"}, right) {
			return nil, fmt.Errorf("--client-grant %q is not NAME=db-read, NAME=db-write or NAME=db-admin", text)
		}
		certified[name] = append(certified[name], right+":"+f.log)
	}
	return certified, nil
}

// clientURL is where the list of members says that this replica is.
func (f *dbFlags) clientURL(hostname string) (string, error) {
	host, port, err := net.SplitHostPort(cmp.Or(f.advertise, f.listen))
	if err != nil || port == "0" {
		return "", err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = hostname
	}
	if f.certs != "" {
		return "https://" + net.JoinHostPort(host, port), nil
	}
	return "http://" + net.JoinHostPort(host, port), nil
}

// advise adds the way past an entry that the replica could not apply.
func (f *dbFlags) advise(err error) error {
	if e, ok := errors.AsType[*replica.EntryError](err); ok {
		return fmt.Errorf("%w; if no replica can, and no upgrade helps, see 'switchyard db skip %s --from %d --to %d'", err, f.log, e.From, e.To)
	}
	return err
}

// guard checks the database's callers against the cluster's access tokens, which it
// follows until the client is closed. While it is not allowed to, it would miss revocations, so it takes no token.
func (f *dbFlags) guard(ctx context.Context, cluster *client.Client, identity *certs.Identity, failed chan<- error) (*auth.Authorizer, error) {
	authorizer := &auth.Authorizer{Identity: identity, Keyring: new(auth.Keyring), Rules: auth.DatabaseRules, Log: f.log}
	if err := authorizer.Keyring.Refresh(ctx, cluster, f.log); err != nil {
		return nil, err
	}
	go func() {
		for {
			err := authorizer.Keyring.Refresh(context.WithoutCancel(ctx), cluster, f.log)
			if errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrForbidden) {
				authorizer.Keyring.Suspend(true) // So open streams go to another replica, and are not told that their token is wrong.
				authorizer.Keyring.Replace(authorizer.Keyring.Cluster(), 0, nil)
				time.Sleep(time.Second)
			} else if err != nil && !errors.Is(err, client.ErrUnknown) { // A lapse cuts the waiting call off, and only the next gets a plain refusal.
				failed <- fmt.Errorf("cannot follow the access tokens: %w", err)
				return
			}
		}
	}()
	return authorizer, nil
}

func (f *dbFlags) config(ctx context.Context) (config configdb.Config, err error) {
	host, _ := os.Hostname()
	config.HistoryBytes, config.LogTimeout = int64(f.history), f.logTimeout
	config.Principal = func(call context.Context) string { return auth.From(call).Principal() }
	config.HistoryAge, config.QuotaBytes, config.MaxRequestBytes = f.historyAge, int64(f.quota), int(f.maxRequest)
	if config.ClientURL, err = f.clientURL(host); err != nil {
		return config, err
	}
	config.Replica = replica.Config{
		Name: host + "/" + f.listen, SingleReplica: f.single, SnapshotBytes: int64(f.snapshotEvery),
		ReportInterval: f.checkEvery, RecoveryDelay: f.recoveryDelay,
	}

	switch {
	case f.snapshots != "":
		config.Replica.Trim = true
		config.Replica.Snapshots, err = blob.Open(ctx, f.snapshots)
	case f.dir != "":
		config.Replica.Snapshots = blob.Directory(f.dir)
		config.Replica.Cursor, err = ownCursor(ctx, config.Replica.Snapshots)
	default:
		err = errors.New("give --dir or --snapshots")
	}
	return config, err
}

// ownCursor names the cursor of a replica's own directory, the same at every start.
func ownCursor(ctx context.Context, dataDir blob.Store) (string, error) {
	file, err := dataDir.Get(ctx, "cursor")
	if errors.Is(err, blob.ErrNotFound) {
		name := api.SnapshotsCursor + "." + strings.ToLower(rand.Text()[:12])
		return name, dataDir.Put(ctx, "cursor", strings.NewReader(name))
	}
	if err != nil {
		return "", err
	}
	defer file.Close()
	name, err := io.ReadAll(file)
	return string(name), err
}
