package embedded_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A key's revision is in etcd's record of it, and so outside the value's checksum.
func TestAFlippedBitInTheRevisionOfAKeyIsNoticed(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	n := newNode(t, member, nil, "p/")
	revision := n.put(pair{Key: "head", Value: []byte("1")})
	require.Less(t, int(revision), 64)
	scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
	require.NoError(t, err)
	require.NoError(t, scrub.Damage)
	member.Close()

	path := filepath.Join(config.Dir, "member", "snap", "db")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	const record, modRevision = "\n\x06p/head\x10", 0x18 // Protobuf: the key, the revision of its creation, and the last.
	flips := 0
	for at := range contents {
		if rest := contents[at:]; bytes.HasPrefix(rest, []byte(record)) && rest[len(record)+1] == modRevision {
			rest[len(record)+2] ^= 64
			flips++
		}
	}
	require.Positive(t, flips)
	require.NoError(t, os.WriteFile(path, contents, 0o600))

	member = startLocal(t, config)
	scrub, err = member.Scrub(t.Context(), etcd.CheckMetadata)
	require.NoError(t, err)
	require.ErrorContains(t, scrub.Damage, "does not match the index")
	_, _, err = newNode(t, member, nil, "p/").tryList("", 0)
	require.Error(t, err)
}

// The node has one scrubber, and its next member gets no vote until that has passed it.
func TestAScrubEndsThoughEtcdWedgesUnderIt(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	newNode(t, member, nil, "p/").put(pair{Key: "head", Value: []byte("1")})
	ended, locked := make(chan error, 1), make(chan struct{})
	defer close(locked)
	go func() {
		_, err := member.Scrub(t.Context(), func(_, _, _ []byte) error {
			member.Wedge()
			<-locked // as is the database, whose commit has failed
			return errors.New("too late")
		})
		ended <- err
	}()
	select {
	case err := <-ended:
		require.ErrorContains(t, err, "failed to commit")
	case <-time.After(time.Minute):
		t.Fatal("the scrub waits for ever")
	}
}

// The node's next member needs the tasks that call these.
func TestARedirectAndAHandOverEndThoughEtcdWedgesInAChangeOfMembers(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	defer member.HoldMembers()()
	member.Wedge()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		member.Redirect(nil)
		member.HandOver()
	}()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Fatal("one of them waits for ever")
	}
}
