// Package testserver takes the place of the package of that name in k8s.io/apiserver,
// through which all its tests get their etcd. Here they get a replica of the config
// database, on a new log of the cluster at SWITCHYARD_ENDPOINTS.
package testserver

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
)

// NewTestConfig returns settings for a test to edit. [RunEtcd] heeds the TLS of the
// client port, and the interval of progress notices.
func NewTestConfig(testing.TB) *embed.Config {
	config := embed.NewConfig()
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	return config
}

// RunEtcd starts a replica that lasts as long as the test, and returns its client.
func RunEtcd(t testing.TB, config *embed.Config) *kubernetes.Client {
	t.Helper()
	if config == nil {
		config = NewTestConfig(t)
	}
	cluster, err := client.Dial(strings.Split(os.Getenv("SWITCHYARD_ENDPOINTS"), ","))
	require.NoError(t, err)
	name := strings.ToLower(rand.Text())
	require.NoError(t, cluster.CreateLog(t.Context(), name, nil))
	db, err := configdb.Start(t.Context(), configdb.Config{
		Replica:          replica.Config{Log: cluster.Log(name), Logger: slog.New(slog.DiscardHandler)},
		ProgressInterval: config.WatchProgressNotifyInterval,
	})
	require.NoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	settings := clientv3.Config{Endpoints: []string{config.ListenClientUrls[0].Scheme + "://" + listener.Addr().String()}, Logger: zap.NewNop()}
	var options []grpc.ServerOption
	if !config.ClientTLSInfo.Empty() {
		secure, err := config.ClientTLSInfo.ServerConfig()
		require.NoError(t, err)
		options = append(options, configdb.Creds(credentials.NewTLS(secure)))
		settings.TLS, err = config.ClientTLSInfo.ClientConfig()
		require.NoError(t, err)
	}
	server := db.NewServer(options...)
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Stop()
		db.Close()
		cluster.DeleteLog(context.Background(), name)
		cluster.Close()
	})

	c, err := kubernetes.New(settings)
	require.NoError(t, err)
	recorder := storagetesting.NewKubernetesRecorder(c.Kubernetes) // The tests count their calls.
	c.KV, c.Kubernetes = storagetesting.NewKVRecorder(c.KV, recorder), recorder
	return c
}
