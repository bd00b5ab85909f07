package embedded_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// oneOfThree starts the first of three members in this process, and the second, which makes a majority, in another.
func oneOfThree(t *testing.T) (member *embedded.Member, config embedded.MemberConfig, path string) {
	cluster := etcdtest.New(t, etcd.Metadata)
	cluster.Members[1].Start()
	config = cluster.Members[0].Config
	member = startLocal(t, config)
	member.AwaitAttributes()
	newNode(t, member, nil, "p/").put(pair{Key: "a", Value: []byte("1")})
	return member, config, filepath.Join(config.Dir, "member", "snap", "db")
}

// findBucket returns where the page of a small bucket, which is kept beside its name, begins and ends in a database's file.
func findBucket(t *testing.T, path, name string) (from, to int) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	native, size := binary.NativeEndian, os.Getpagesize()
	meta := contents[16:]
	if other := meta[size:]; native.Uint64(other[48:]) > native.Uint64(meta[48:]) {
		meta = other
	}
	root := int(native.Uint64(meta[16:])) * size
	for i := range int(native.Uint16(contents[root+10:])) {
		element := root + 16 + 16*i
		field := func(n int) int { return int(native.Uint32(contents[element+4*n:])) }
		if key := element + field(1); string(contents[key:key+field(2)]) == name {
			return key + field(2) + 16, key + field(2) + field(3)
		}
	}
	t.Fatalf("there is no bucket %s", name)
	return 0, 0
}

func flip(t *testing.T, path string, at int, bits byte) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	b := []byte{0}
	_, err = file.ReadAt(b, int64(at))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ bits}, int64(at))
	require.NoError(t, err)
}

func TestAMemberWhoseListOfMembersIsDamagedDoesNotStart(t *testing.T) {
	t.Parallel()
	member, config, path := oneOfThree(t)
	member.Close()
	for _, name := range []string{"members", "cluster"} {
		from, to := findBucket(t, path, name)
		for at := from + 8; at < to; at++ { // The number of such a page is never read.
			if at < from+12 || at >= from+16 { // Nor is that of its further pages.
				flip(t, path, at, 1<<(at%8))
				require.Error(t, embedded.CheckPages(path), "byte %d of %s", at-from, name)
				flip(t, path, at, 1<<(at%8))
			}
		}
	}
	require.NoError(t, embedded.CheckPages(path))

	_, to := findBucket(t, path, "cluster")
	flip(t, path, to-1, 1)
	_, err := embedded.StartMember(config)
	require.ErrorContains(t, err, "its list of members fails its checksum")
}

func TestADamagedMemberIDOrVersionIsFoundInADatabaseWithoutTheChecksum(t *testing.T) {
	t.Parallel()
	member, config, path := oneOfThree(t)
	member.Close()
	editDatabase(t, config.Dir, func(_, meta *bolt.Bucket) error { return meta.Delete([]byte("switchyard-roster")) })
	require.NoError(t, embedded.CheckPages(path))
	_, to := findBucket(t, path, "cluster")
	flip(t, path, to-1, 0x40)
	require.ErrorContains(t, embedded.CheckPages(path), "its cluster's version")
	flip(t, path, to-1, 0x40)

	from, to := findBucket(t, path, "members")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	flip(t, path, from+bytes.Index(contents[from:to], []byte(`"id":`))+10, 1)
	require.ErrorContains(t, embedded.CheckPages(path), "is not that member's")
}

func TestAListOfMembersThatRotsUnderARunningMemberIsNotGivenANewChecksum(t *testing.T) {
	t.Parallel()
	member, config, _ := oneOfThree(t)
	n := newNode(t, member, nil, "p/")
	member.Flush()
	require.False(t, member.Suspect())
	member.ForgetAMember()
	n.put(pair{Key: "b", Value: []byte("1")})
	member.Flush()
	scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
	require.NoError(t, err)
	require.ErrorContains(t, scrub.Damage, "its list of members")

	member.Close()
	_, err = embedded.StartMember(config)
	require.ErrorContains(t, err, "its list of members fails its checksum")
}

func TestTheChecksumOfTheMembersOutlastsChangesAndABuildThatKeepsNone(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	var stale []byte
	for round := range 4 {
		member := startLocal(t, config)
		n := newNode(t, member, nil, "p/")
		n.put(pair{Key: "a", Value: []byte("1")})
		eventually(t, func() error { // A learner comes in one round, and goes in the next.
			ctx, cancel := context.WithTimeout(t.Context(), etcd.Silence)
			defer cancel()
			memberships, err := n.Client().Memberships(ctx)
			if err != nil || len(memberships) == 2-round%2 {
				return err
			}
			for _, s := range memberships {
				if s.Learner {
					_ = n.Client().Remove(ctx, s.ID)
				} else if round%2 == 0 {
					_ = n.Client().AddLearner(ctx, "127.0.0.1:1")
				}
			}
			return errors.New("the members have not changed")
		})
		n.put(pair{Key: "a", Value: []byte("2")})
		member.Flush()
		require.False(t, member.Suspect(), "in round %d", round)
		member.Close()
		editDatabase(t, config.Dir, func(_, meta *bolt.Bucket) error {
			switch key := []byte("switchyard-roster"); round {
			case 0:
				stale = bytes.Clone(meta.Get(key))
			case 1:
				return meta.Put(key, stale)
			case 2:
				return meta.Delete(key)
			}
			return nil
		})
	}
}

func TestANameThatRotsJustBeforeAChangeOfTheMembersIsNotGivenANewChecksum(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	member, path := startLocal(t, config), filepath.Join(config.Dir, "member", "snap", "db")
	n := newNode(t, member, nil, "p/")
	n.put(pair{Key: "a", Value: []byte("1")})
	member.Flush()
	func() {
		defer member.HoldDatabase()()
		from, to := findBucket(t, path, "members")
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		flip(t, path, from+bytes.Index(contents[from:to], []byte(`"name":"`))+8, 1)
	}()
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), etcd.Silence)
		defer cancel()
		if memberships, err := n.Client().Memberships(ctx); err != nil || len(memberships) == 2 {
			return err
		}
		_ = n.Client().AddLearner(ctx, "127.0.0.1:1")
		return errors.New("the members have not changed")
	})
	member.Flush()
	require.True(t, member.Suspect())
	member.Close()
	require.ErrorContains(t, embedded.CheckPages(path), "its list of members fails its checksum")
}
