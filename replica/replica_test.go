package replica_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// testTimeout only keeps a failed test from hanging.
const testTimeout = time.Minute

// A tally counts its commands. Its hooks let a test hold it up or make it wrong.
type tally struct {
	count              uint64
	onApply, onWriting func()
	restored           uint64 // the count in the last snapshot that it was given
	// refuse, if set, fails the commands for which it returns an error.
	refuse func(command string) error
	// version is the digest's, and scales its sum.
	version     uint64
	corrections int
	// forgetful leaves the count out of snapshots.
	forgetful bool
}

func (m *tally) Apply(batch *replica.Batch[uint64]) error {
	if batch.Correction != 0 {
		m.corrections++
	}
	for c := range batch.Commands() {
		if m.onApply != nil {
			m.onApply()
		}
		if m.refuse != nil {
			if err := m.refuse(string(c.Data)); err != nil {
				return err
			}
		}
		m.count++
		c.Result = m.count
	}
	return nil
}

// Condition makes a command conditional if it begins with "if".
func (m *tally) Condition(command []byte) string {
	if strings.HasPrefix(string(command), "if") {
		return string(command)
	}
	return ""
}

func (m *tally) Snapshot() (replica.Image, error) {
	count := m.count
	if m.forgetful {
		count = 0
	}
	return replica.Image{Write: func(w io.Writer) error {
		if m.onWriting != nil {
			m.onWriting()
		}
		return binary.Write(w, binary.LittleEndian, count)
	}}, nil
}

func (m *tally) Restore(s *replica.Source) error {
	err := binary.Read(s, binary.LittleEndian, &m.count)
	m.restored = m.count
	return err
}

func (m *tally) Reset() error {
	m.count = 0
	return nil
}

func (m *tally) Digest() replica.Digest {
	return replica.Digest{Version: m.version, Sum: m.count * (m.version + 1)}
}

// A database is one log, and what its replicas have in common.
type database struct {
	*testing.T
	ctx     context.Context
	cluster *client.Client
	config  replica.Config
}

type member struct {
	*replica.Replica[uint64]
	db    *database
	tally *tally
}

func newDatabase(t *testing.T, cluster *client.Client, config replica.Config) *database {
	return newDatabaseWith(t, cluster, config, nil)
}

func newDatabaseWith(t *testing.T, cluster *client.Client, config replica.Config, layout *api.Layout) *database {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	name := strings.ToLower(rand.Text())
	require.NoError(t, cluster.CreateLog(ctx, name, layout, client.Confirmed))
	config.ReportInterval = cmp.Or(config.ReportInterval, 100*time.Millisecond)
	config.Log, config.Logger = cluster.Log(name), slog.New(slog.NewTextHandler(t.Output(), nil))
	return &database{t, ctx, cluster, config}
}

func (db *database) start(m *tally) member {
	db.Helper()
	r, err := replica.Start(db.ctx, m, db.config)
	require.NoError(db, err)
	db.Cleanup(func() { r.Close() })
	return member{r, db, m}
}

// startAs starts a replica with a name.
func (db *database) startAs(name string, m *tally) member {
	db.Helper()
	db.config.Name = name
	defer func() { db.config.Name = "" }()
	return db.start(m)
}

func (db *database) tail() uint64 {
	db.Helper()
	tail, err := db.config.Log.Tail(db.ctx)
	require.NoError(db, err)
	return tail
}

func (db *database) await(what string, condition func() bool) {
	db.Helper()
	require.Eventually(db, condition, testTimeout, time.Millisecond, what)
}

func (m member) add(n int) {
	m.db.Helper()
	for range n {
		_, err := m.Propose(m.db.ctx, []byte("add"))
		require.NoError(m.db, err)
	}
}

func (m member) count() (count int) {
	m.db.Helper()
	require.NoError(m.db, m.Read(m.db.ctx, func() { count = int(m.tally.count) }))
	return count
}

func TestEachCommandIsAppliedOnceThroughSwaps(t *testing.T) {
	t.Parallel()
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{})
	members := []member{db.start(new(tally)), db.start(new(tally)), db.start(new(tally))}

	var (
		proposers errgroup.Group
		results   sync.Map
	)
	const each = 100
	for i := range 12 {
		proposers.Go(func() error {
			for n := range each {
				result, err := members[i%3].Propose(db.ctx, nil)
				if err != nil {
					return err
				}
				results.Store(result, true)
				if i == 0 && n%20 == 0 {
					_, err = db.config.Log.Swap(db.ctx, &api.Layout{})
				}
				other := members[(i+1)%3]
				if err := errors.Join(err, other.Read(db.ctx, func() { assert.GreaterOrEqual(t, other.tally.count, result) })); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, proposers.Wait())

	for result := range uint64(12 * each) {
		_, returned := results.Load(result + 1)
		require.True(t, returned, "nobody got the result %d", result+1)
	}
	for _, m := range members {
		require.Equal(t, 12*each, m.count())
		require.Equal(t, members[0].Status().Checksum, m.Status().Checksum)
	}
}

func TestOnlyStaleReadsOutliveTheLog(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		m.add(3)
		db.cluster.Close()

		<-m.Done()
		require.ErrorIs(t, m.Err(), replica.ErrStopped)
		require.ErrorIs(t, m.Read(db.ctx, func() { t.Error("a linearizable read ran") }), replica.ErrStopped)
		require.NoError(t, m.ReadStale(func() { require.EqualValues(t, 3, m.tally.count) }))
	})
}

func TestDivergenceIsExposed(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		faulty := new(tally)
		faulty.onApply = func() { faulty.count += faulty.count / 5 }
		members := map[string]member{}
		for name, m := range map[string]*tally{"a": {}, "b": {}, "faulty": faulty} {
			db.config.Name = name
			members[name] = db.start(m)
		}
		members["a"].add(6)

		for name, want := range map[string][]string{"a": {"faulty"}, "b": {"faulty"}, "faulty": {"a", "b"}} {
			require.Eventually(t, func() bool {
				return slices.Equal(want, slices.Sorted(maps.Keys(members[name].Status().Diverged)))
			}, testTimeout, time.Millisecond)
		}
	})
}

func TestStrayEntriesAreSkippedButNewerOnesStopTheReplica(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		_, err := db.config.Log.Append(db.ctx, nil, []byte("somebody has typed this at the wrong log"))
		require.NoError(t, err)
		m.add(1)
		require.Equal(t, 1, m.count())

		_, err = db.config.Log.Append(db.ctx, append([]byte("\xffSR\x63"), make([]byte, 16)...))
		require.NoError(t, err)
		<-m.Done()
		require.ErrorContains(t, m.Err(), "needs a newer version")
	})
}
