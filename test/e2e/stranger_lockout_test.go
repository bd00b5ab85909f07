//go:build !race

package e2e

// A node that is out of descriptors closes a connection that has shown no credential, rather than turn away a client or a probe.

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestIdleStrangersKeepNoClientWithATokenOut(t *testing.T) {
	const files = 512 // It stands for the 262,144 of the systemd unit, so that one process can play the stranger.
	c := startSecure(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3, Machine: func(string) (string, []string) {
		return "127.0.0.1", []string{"sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}
	}})
	c.createLog(t, "orders", nil)
	token := c.issue(t, "shop", "append:orders")

	// They have no token, make no call, and do not even check whom they have reached.
	var strangers sync.WaitGroup
	for _, node := range c.Nodes() {
		strangers.Go(func() {
			for range files {
				conn := dialTLS(t, node.Endpoint, &tls.Config{InsecureSkipVerify: true})
				conn.Connect()
				for state := conn.GetState(); state != connectivity.Ready && state != connectivity.TransientFailure; state = conn.GetState() {
					conn.WaitForStateChange(t.Context(), state)
				}
			}
		})
	}
	strangers.Wait()
	time.Sleep(15 * time.Second) // That is longer than any limit on a handshake or a first call.

	ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
	defer cancel()
	_, err := c.as(t, token.option()).Log("orders").Append(ctx, []byte("hello"))
	assert.NoError(t, err, "a new client with a token")
	kubelet := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: c.trust, DisableKeepAlives: true}}
	response, err := kubelet.Get(c.Node("n1").HTTP + "/livez")
	if assert.NoError(t, err, "the liveness probe") {
		response.Body.Close()
	}
}

func TestOnePrincipalsConnectionsKeepNoOtherOut(t *testing.T) {
	const files = 512
	c := startSecure(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3, Machine: func(string) (string, []string) {
		return "127.0.0.1", []string{"sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}
	}})
	c.createLog(t, "orders", nil)
	n1, guest, shop := c.Node("n1"), c.issue(t, "guest", "read:nothing"), c.issue(t, "shop", "append:orders")
	served := 0
	for range files {
		if _, err := grpc_health_v1.NewHealthClient(dialTLS(t, n1.Endpoint, c.trust)).Check(guest.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest)); err == nil {
			served++
		}
	}
	assert.Greater(t, served, files*2/3, "a principal may have all the room that no other wants")

	ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
	defer cancel()
	for range 20 {
		_, err := api.NewLogClient(dialTLS(t, n1.Endpoint, c.trust)).Tail(shop.on(ctx), &api.TailRequest{Log: "orders"}, grpc.WaitForReady(true))
		require.NoError(t, err, "another principal's new connection")
	}
	kubelet := http.Client{Timeout: maxOutage, Transport: &http.Transport{TLSClientConfig: c.trust, DisableKeepAlives: true}}
	await(t, "the liveness probe is answered", func() bool {
		response, err := kubelet.Get(n1.HTTP + "/livez")
		return err == nil && response.Body.Close() == nil
	})
}
