package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// A secureSite is a site whose every link has TLS, and whose inner links can be cut.
type secureSite struct {
	*site
	network   *partition.Network
	authority *certs.Authority
	// The API server calls its backend with the first, and is called with the second.
	apiServerCerts       string
	asAPIServer, asAdmin *tls.Config
}

const apiServerName = "kube-apiserver"

func newSecureSite(settings settings, name string) (_ *secureSite, err error) {
	s := new(secureSite)
	if s.site, err = newSite(settings, name); err != nil {
		return nil, err
	}
	if s.network, err = partition.New(); err != nil {
		return nil, err
	}
	// A secure cluster looks for its authority here.
	if s.authority, err = certs.OpenAuthority(filepath.Join(s.dir, "certs")); err != nil {
		return nil, err
	}
	if s.apiServerCerts, s.asAPIServer, err = s.issueClient(apiServerName); err != nil {
		return nil, err
	}
	_, s.asAdmin, err = s.issueClient("admin")
	return s, err
}

func (s *secureSite) close() {
	s.site.close()
	s.network.Close()
}

func (s *secureSite) issue(r certs.Request) (dir string, err error) {
	r.Hosts, r.Expires = []string{"127.0.0.1"}, time.Now().AddDate(0, 0, 1)
	return s.authority.Issue(r)
}

func (s *secureSite) issueClient(name string) (dir string, _ *tls.Config, err error) {
	if dir, err = s.issue(certs.Request{Name: name, Client: true}); err != nil {
		return "", nil, err
	}
	ca, certificate, key := pathsIn(dir)
	pair, pairErr := tls.LoadX509KeyPair(certificate, key)
	trusted, err := certs.ReadAuthorities(ca)
	return dir, &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: trusted}, errors.Join(pairErr, err)
}

func pathsIn(dir string) (ca, certificate, key string) {
	return filepath.Join(dir, certs.AuthorityFile), filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")
}

// startServers tells the network which process is which, so that it can cut their links.
func (s *secureSite) startServers(ctx context.Context, others ...*localcluster.Process) error {
	if err := start(ctx, s.servers...); err != nil {
		return err
	}
	for _, p := range slices.Concat(s.servers, others) {
		s.network.Know(p.Name, p.PID())
	}
	return nil
}

func (s *secureSite) isolate(server *localcluster.Process, from []*localcluster.Process) (heal func(reset bool)) {
	one := []*localcluster.Process{server}
	return s.network.Cut(slices.Concat(partition.Links(one, from), partition.Links(from, one)))
}

func (s *secureSite) startAPIServer(ctx context.Context, binary string) (*localcluster.Process, error) {
	serving, err := s.issue(certs.Request{Name: "api"})
	if err != nil {
		return nil, err
	}
	ca, certificate, key := pathsIn(serving)
	_, clientCertificate, clientKey := pathsIn(s.apiServerCerts)
	port := s.ports.First + 5
	p := localcluster.WebServer(apiServerName, s.dir, port, s.asAdmin)
	p.Command = []string{
		binary, "--etcd-servers", "https://" + strings.Join(localcluster.Endpoints(s.servers), ",https://"),
		"--etcd-cafile", ca, "--etcd-certfile", clientCertificate, "--etcd-keyfile", clientKey,
		"--bind-address", "127.0.0.1", "--secure-port", fmt.Sprint(port), "--tls-cert-file", certificate, "--tls-private-key-file", key,
		"--client-ca-file", ca, "--anonymous-auth=false", "--authorization-mode", "AlwaysAllow",
		"--service-account-issuer", p.HTTP, "--service-account-key-file", certificate, "--service-account-signing-key-file", key,
		"--advertise-address", "127.0.0.1", "--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "10.0.0.0/24",
		// Its default is five minutes, which would be after the run.
		"--etcd-compaction-interval", "30s",
	}
	return p, start(ctx, p)
}

type switchyardBackend struct{ *secureSite }

func startSecureSwitchyard(ctx context.Context, s *secureSite) (_ backend, err error) {
	var fronts []string
	var frontErr error
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: s.binary, Dir: s.dir, Secure: true, Advertise: func(name string, port int) int {
		front, err := s.network.Front(name, port)
		fronts, frontErr = append(fronts, fmt.Sprint("127.0.0.1:", front)), errors.Join(frontErr, err)
		return front
	}})
	if err := errors.Join(frontErr, err); err != nil {
		return nil, err
	}
	if s.client, err = client.Dial(s.cluster.Endpoints(), s.cluster.ClientOptions()...); err != nil {
		return nil, err
	}
	if err := s.client.CreateLog(ctx, logName, &api.Layout{Protocol: "quorum"}); err != nil {
		return nil, err
	}
	for i := range 3 {
		p := localcluster.SecureDatabase(fmt.Sprint("db", i+1), s.dir, s.ports.First+i, s.asAPIServer)
		if p.Certs, err = s.issue(certs.Request{Name: p.Name}); err != nil {
			return nil, err
		}
		p.Command = []string{
			s.binary, "db", "--log", logName, "--listen", p.Endpoint, "--endpoints", strings.Join(fronts, ","),
			"--snapshots", "file://" + filepath.Join(s.dir, "snapshots"), "--history-age", "10m",
			"--certs", p.Certs, "--client-grant", apiServerName + "=db-admin", "--access-token-file", filepath.Join(s.dir, "admin.token"),
		}
		s.servers = append(s.servers, p)
	}
	return switchyardBackend{s}, s.startServers(ctx, s.cluster.Nodes()...)
}

func (b switchyardBackend) swap(ctx context.Context) error {
	_, err := b.client.Log(logName).Swap(ctx, &api.Layout{Protocol: "striped"})
	return err
}

func (b switchyardBackend) orderer(ctx context.Context) (*localcluster.Process, error) {
	chain, err := b.client.Log(logName).Chain(ctx)
	if err != nil {
		return nil, err
	}
	return b.cluster.Node(chain.Segments[len(chain.Segments)-1].Sequencer), nil
}

func (b switchyardBackend) cut(replica *localcluster.Process) func(bool) {
	return b.isolate(replica, b.cluster.Nodes())
}

type etcdBackend struct{ *secureSite }

// startSecureEtcd starts three members with etcd's defaults.
func startSecureEtcd(ctx context.Context, s *secureSite, binary string) (backend, error) {
	peerPort := func(i int) int { return s.ports.First + 10*(i+1) }
	var peers []string
	for i := range 3 {
		front, err := s.network.Front(fmt.Sprint("etcd", i+1), peerPort(i))
		if err != nil {
			return nil, err
		}
		peers = append(peers, fmt.Sprintf("etcd%d=https://127.0.0.1:%d", i+1, front))
	}
	for i, peer := range peers {
		name, url, _ := strings.Cut(peer, "=")
		dir, err := s.issue(certs.Request{Name: name, Node: true})
		if err != nil {
			return nil, err
		}
		ca, certificate, key := pathsIn(dir)
		p := localcluster.SecureDatabase(name, s.dir, s.ports.First+i, s.asAPIServer)
		p.Command = []string{
			binary, "--name", name, "--data-dir", p.Dir, "--initial-cluster", strings.Join(peers, ","), "--log-level", "error",
			"--listen-peer-urls", fmt.Sprint("https://127.0.0.1:", peerPort(i)), "--initial-advertise-peer-urls", url,
			"--listen-client-urls", "https://" + p.Endpoint, "--advertise-client-urls", "https://" + p.Endpoint,
			"--client-cert-auth", "--trusted-ca-file", ca, "--cert-file", certificate, "--key-file", key,
			"--peer-client-cert-auth", "--peer-trusted-ca-file", ca, "--peer-cert-file", certificate, "--peer-key-file", key,
		}
		s.servers = append(s.servers, p)
	}
	return etcdBackend{s}, s.startServers(ctx)
}

func (b etcdBackend) ask(member *localcluster.Process, call func(pb.MaintenanceClient) error) error {
	conn, err := grpc.NewClient(member.Endpoint, grpc.WithTransportCredentials(credentials.NewTLS(b.asAPIServer)))
	if err != nil {
		return err
	}
	defer conn.Close()
	return call(pb.NewMaintenanceClient(conn))
}

// findLeader returns the leader, and the ID of a follower.
func (b etcdBackend) findLeader(ctx context.Context) (leader *localcluster.Process, follower uint64, err error) {
	for _, member := range b.servers {
		err = errors.Join(err, b.ask(member, func(c pb.MaintenanceClient) error {
			status, err := c.Status(ctx, &pb.StatusRequest{})
			if id := status.GetHeader().GetMemberId(); id != status.GetLeader() {
				follower = id
			} else if err == nil {
				leader = member
			}
			return err
		}))
	}
	if err == nil && leader == nil {
		err = errors.New("etcd has no leader")
	}
	return leader, follower, err
}

func (b etcdBackend) swap(ctx context.Context) error {
	leader, follower, err := b.findLeader(ctx)
	if err != nil {
		return err
	}
	return b.ask(leader, func(c pb.MaintenanceClient) error {
		_, err := c.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: follower})
		return err
	})
}

func (b etcdBackend) orderer(ctx context.Context) (*localcluster.Process, error) {
	leader, _, err := b.findLeader(ctx)
	return leader, err
}

func (b etcdBackend) cut(member *localcluster.Process) func(bool) {
	return b.isolate(member, b.servers)
}
