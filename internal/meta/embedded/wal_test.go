package embedded_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// The partners of a member whose disk has gone back take it that theirs have not. Damage tells them no such thing.
func TestADamagedLogDoesNotPassForAnOlderCopy(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	logs, err := filepath.Glob(filepath.Join(config.Dir, "member", "wal", "*.wal"))
	require.NoError(t, err)
	newNode(t, member, nil, "p/").put(pair{Key: "key", Value: []byte("first")})
	id := member.ID()
	member.Close()
	earlier, err := os.ReadFile(logs[0])
	require.NoError(t, err)

	member = startLocal(t, config)
	newNode(t, member, nil, "p/").put(pair{Key: "key", Value: []byte("acknowledged")})
	synced, err := member.Synced(t.Context())
	require.NoError(t, err)
	member.Close()
	require.NoError(t, embedded.CheckLog(config.Dir, id, synced))
	latest, err := os.ReadFile(logs[0])
	require.NoError(t, err)

	zeroed := bytes.Clone(latest)
	clear(zeroed[:512])
	for name, file := range map[string][]byte{
		"older": earlier, "zeroed": zeroed, "all zeros": make([]byte, len(latest)), "garbled": bytes.Replace(latest, []byte("acknowledged"), []byte("ACKNOWLEDGED"), 1),
	} {
		require.NoError(t, os.WriteFile(logs[0], file, 0o600))
		err := embedded.CheckLog(config.Dir, id, synced)
		require.Error(t, err, name)
		require.Equal(t, name == "older", errors.Is(err, embedded.ErrOlderCopy), "%s: %v", name, err)
	}
}
