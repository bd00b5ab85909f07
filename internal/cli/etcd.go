package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/certs"
	"github.com/switchyard-log/switchyard/internal/etcd"
)

type etcdFlags struct {
	name, dir, listen, certs string
	founders                 map[string]string
	insecure                 bool
}

func newEtcdCommand() *cobra.Command {
	var f etcdFlags
	cmd := &cobra.Command{
		Use:   "etcd",
		Short: "Run one member of the etcd cluster behind the etcd loglet",
		Long: `Run one member of the etcd cluster behind the etcd loglet.

This cluster holds entries, and is apart from the metadata store that nodes
embed. A member uses two ports: the one in --listen for nodes, and the next for
the other members. Give every member the same --founders, and give those
addresses to every node as --etcd-loglet.`,
		Example: `  switchyard etcd --name e1 --dir /var/lib/switchyard-etcd --certs certs/e1 --listen 10.0.0.1:7500 \
      --founders e1=10.0.0.1:7500,e2=10.0.0.2:7500,e3=10.0.0.3:7500`,
		Args: takes(),
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.name, "name", "", "this member's name in --founders")
	cmd.Flags().StringVar(&f.dir, "dir", "", "the data `folder`")
	cmd.Flags().StringVar(&f.listen, "listen", "", "the `host:port` to listen on, and the port after it")
	cmd.Flags().StringToStringVar(&f.founders, "founders", nil, "every member, as `name=host:port,...`")
	cmd.Flags().StringVar(&f.certs, "certs", "", "this member's `folder` from 'switchyard certs'; lets in only nodes, over TLS")
	cmd.Flags().BoolVar(&f.insecure, "insecure", false, insecureUsage)
	for _, name := range []string{"name", "dir", "listen", "founders"} {
		must(cmd.MarkFlagRequired(name))
	}
	takeSettings(cmd)
	return cmd
}

func (f *etcdFlags) run(cmd *cobra.Command, _ []string) error {
	config, err := f.memberConfig()
	if err != nil {
		return withHelpHint(cmd, err)
	}
	if err := certs.RequireLoopback(f.listen); err != nil && f.certs == "" && !f.insecure {
		return err
	}
	config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	if config.Identity, err = certs.LoadNode(f.certs, f.name, config.AdvertiseClient, config.Logger); err != nil {
		return err
	}

	// On a folder that is in use, etcd itself would wait for ever.
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(f.dir, "lock"))
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another process is using %s", f.dir)
	}
	defer lock.Close()

	member, err := etcd.StartMember(config)
	if err != nil {
		return err
	}
	defer member.Close()
	config.Logger.Info("etcd member started", "name", f.name, "listen", f.listen)
	select {
	case err := <-member.Err():
		return err
	case <-cmd.Context().Done():
		return nil
	}
}

func (f *etcdFlags) memberConfig() (config etcd.MemberConfig, err error) {
	config = etcd.MemberConfig{
		Name: f.name, Dir: filepath.Join(f.dir, "etcd"), Profile: etcd.Data,
		ListenClient: f.listen, AdvertiseClient: f.founders[f.name], Peers: make(map[string]string),
	}
	if config.AdvertiseClient == "" {
		return config, fmt.Errorf("--founders does not name %q", f.name)
	}
	if config.ListenPeer, err = etcdPeerAddress(f.listen); err != nil {
		return config, fmt.Errorf("--listen: %w", err)
	}
	for name, address := range f.founders {
		if config.Peers[name], err = etcdPeerAddress(address); err != nil {
			return config, fmt.Errorf("--founders: %w", err)
		}
	}
	config.AdvertisePeer = config.Peers[f.name]
	return config, nil
}

func etcdPeerAddress(client string) (string, error) {
	host, port, _ := net.SplitHostPort(client)
	number, err := strconv.Atoi(port)
	if err != nil || number < 1 || number > 65534 {
		return "", fmt.Errorf("%q is not host:port, with a port from 1 to 65534", client)
	}
	return net.JoinHostPort(host, strconv.Itoa(number+1)), nil
}
