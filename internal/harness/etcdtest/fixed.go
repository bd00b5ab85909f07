package etcdtest

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
)

// Fixed is a cluster for the etcd loglet that the test runs itself, and that never retires.
type Fixed struct{ client *etcd.Client }

// Dial connects to such a cluster until the test ends.
func Dial(t testing.TB, endpoints []string) Fixed {
	client, err := etcd.NewClient(etcd.Data, nil, endpoints, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return Fixed{client}
}

// Generation is always the first.
func (Fixed) Generation() (uint64, error) { return 1, nil }

// Known is always the first too.
func (Fixed) Known() uint64 { return 1 }

// Client returns the one client.
func (s Fixed) Client(uint64) (*etcd.Client, error) { return s.client, nil }

// Holders names no nodes.
func (Fixed) Holders(uint64) loglet.Holders { return loglet.Holders{Majority: true} }

// Absent lists no member.
func (Fixed) Absent(uint64) []string { return nil }

// Swamped is never so.
func (Fixed) Swamped() bool { return false }
