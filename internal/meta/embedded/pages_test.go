package embedded_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// stoppedWithKeys returns a stopped member, whose records take a branch and several leaves, of which one has further pages.
func stoppedWithKeys(t *testing.T) (config embedded.MemberConfig, path string, contents []byte) {
	config = alone(t, etcd.Metadata)
	member := startLocal(t, config)
	n := newNode(t, member, nil, "p/")
	for i := range 12 {
		n.put(pair{Key: fmt.Sprint(i), Value: make([]byte, 1000+i/11*9000)})
	}
	n.put(pair{Key: "0"})
	member.Close()
	path = filepath.Join(config.Dir, "member", "snap", "db")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, embedded.CheckPages(path))
	return config, path, contents
}

// livePages lists where the branches and leaves that are in use begin.
func livePages(t *testing.T, path string) (starts []int) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, PreLoadFreelist: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.View(func(tx *bolt.Tx) error {
		for id := 2; ; id++ {
			page, err := tx.Page(id)
			if page == nil {
				return err
			} else if page.Type != "free" {
				starts, id = append(starts, id*db.Info().PageSize), id+page.OverflowCount
			}
		}
	}))
	return starts
}

func TestAMemberWithADamagedPageFailsToStartAndEndsNothingElse(t *testing.T) {
	t.Parallel()
	config, path, contents := stoppedWithKeys(t)
	first := livePages(t, path)[0]
	contents[first+1] ^= 8 // its number
	for _, damaged := range [][]byte{contents, contents[:first]} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := embedded.StartMember(config)
		require.ErrorContains(t, err, "its database is damaged")
	}
}

// The test's process ends if bbolt cannot open what has passed.
func TestEveryFlippedBitOfAPageIsRefusedOrCanBeOpened(t *testing.T) {
	t.Parallel()
	_, path, contents := stoppedWithKeys(t)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for _, start := range livePages(t, path) {
		for bit := range 8 * 16 * (1 + int(binary.NativeEndian.Uint16(contents[start+10:]))) {
			at := start + bit/8
			_, _ = file.WriteAt([]byte{contents[at] ^ 1<<(bit%8)}, int64(at))
			if embedded.CheckPages(path) == nil {
				livePages(t, path)
			}
			_, _ = file.WriteAt(contents[at:at+1], int64(at))
		}
	}
}
