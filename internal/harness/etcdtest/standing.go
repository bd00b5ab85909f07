package etcdtest

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
)

// Standing is a cluster for the etcd loglet that the test runs itself, and that never retires.
type Standing struct{ client *etcd.Client }

// Dial connects to such a cluster until the test ends.
func Dial(t testing.TB, endpoints []string) Standing {
	client, err := etcd.NewClient(etcd.Data, nil, endpoints, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return Standing{client}
}

// Generation is always the first.
func (Standing) Generation() (uint64, error) { return 1, nil }

// Known is always the first too.
func (Standing) Known() uint64 { return 1 }

// Client returns the one client.
func (s Standing) Client(uint64) (*etcd.Client, error) { return s.client, nil }

// Holders names no nodes.
func (Standing) Holders(uint64) loglet.Holders { return loglet.Holders{Majority: true} }
