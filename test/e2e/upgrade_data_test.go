package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// linesPerAppend is how many entries each call of [stored.append] adds.
	linesPerAppend = 500
	// storedTrim is the trim point of the log "trimmed".
	storedTrim = 550
)

var (
	storedProtocols = []string{"quorum", "striped", "etcd"}
	storedLogs      = []string{"quorum", "striped", "etcd", "swapped", "archived", "trimmed"}
)

// stored records what an earlier build has acknowledged: logs on every protocol and in an archive,
// tokens, cursors, a trim, a policy, a fence, a deletion and a config database.
type stored struct {
	Tails map[string]int
	// Imported is each log's tail just after the named writer's appends, and Times a digest of the entries' times up to there.
	Imported map[string]int
	Times    map[string]string
	Database storedDatabase
	// Tagged is the tail of the log "tagged", which only cluster version 5 and later can store.
	Tagged int
}

// storedLines returns what is appended at a position, and the positions that append then prints.
func storedLines(log string, from int) (lines []string, positions string) {
	for i := range linesPerAppend {
		size := i
		if i == linesPerAppend/2 {
			size = 400_000
		}
		word := fmt.Sprintf("%s/%d;", log, from+i)
		lines = append(lines, strings.Repeat(word, 1+size/len(word)))
		positions += fmt.Sprintln(from + i)
	}
	return lines, positions
}

func archiveIn(c *cluster) string {
	if *storeAs != "" {
		return "file://" + storedArchive
	}
	return "file://" + filepath.Join(c.Dir(), "archive")
}

func backupIn(c *cluster) string { return filepath.Join(c.Dir(), "backup.gz") }

func archiveBefore(c *cluster, run command, position int, flags ...string) {
	_, progress, exitCode := run.run(append([]string{"archive", "archived", "--before", fmt.Sprint(position), "--to", archiveIn(c)}, flags...))
	require.Zero(run.t, exitCode, progress)
}

// storeEverything fills a new cluster through the command line of its own build. It leaves the database's replicas running.
func storeEverything(t *testing.T, c *cluster, run command) (*stored, dbReplicas) {
	s := &stored{Tails: map[string]int{}, Imported: map[string]int{}, Times: map[string]string{}}
	for _, name := range []string{"archive", "snapshots"} {
		require.NoError(t, os.Mkdir(filepath.Join(c.Dir(), name), 0o750))
	}
	run.ok("status", "--wait", "--timeout", "1m")
	for _, log := range slices.Concat(storedLogs, []string{"config", "fenced", "deleted"}) {
		protocol := "quorum"
		if slices.Contains(storedProtocols, log) {
			protocol = log
		}
		run.ok("log", "create", log, "--protocol", protocol, "--segment-bytes", "4MiB")
		if !slices.Contains(storedLogs, log) {
			continue
		}
		swaps := []string{protocol, protocol}
		if log == "swapped" {
			swaps = storedProtocols
		}
		for _, to := range swaps {
			s.append(run, log)
			run.ok("swap", log, "--to", to, "--yes")
		}
		s.append(run, log, "--writer", "importer")
		s.Imported[log] = s.Tails[log]
	}
	var consent []string
	if *earlierVersion >= 2 { // The builds before 0.2.0 ask nothing about an archive without a mirror.
		consent = []string{"--yes"}
	}
	archiveBefore(c, run, 1000, consent...)
	require.Equal(t, "archive", run.json("chain", "archived")["segments"].([]any)[0].(map[string]any)["protocol"])
	if *earlierVersion >= 5 {
		s.storeTagged(c, run)
	}
	run.ok("cursor", "set", "quorum", "reader", "700")
	run.ok("cursor", "set", "trimmed", "reader", "600")
	run.ok("trim", "trimmed", "--before", fmt.Sprint(storedTrim))
	run.ok("log", "policy", "striped", "--retain-bytes", "100GB")
	run.with("leader 7\n").ok("append", "fenced", "--fence", "7")
	run.with("gone\n").ok("append", "deleted")
	run.ok("log", "delete", "deleted", "--yes")
	run.ok("metadata", "backup", backupIn(c))
	for _, log := range storedLogs {
		s.Times[log] = s.checkEntries(run, log)
	}
	replicas := startDBReplicas(t, c, run.binary)
	s.Database.fill(run, replicas)
	run.ok("status", "--wait", "--timeout", "1m")
	return s, replicas
}

func (s *stored) append(run command, log string, flags ...string) {
	run.t.Helper()
	lines, positions := storedLines(log, s.Tails[log])
	require.Equal(run.t, positions, run.with(strings.Join(lines, "\n")+"\n").ok(append([]string{"append", log}, flags...)...), log)
	s.Tails[log] += linesPerAppend
}

// checkEntries reads a whole log, and returns the digest for [stored.Times].
func (s *stored) checkEntries(run command, log string) string {
	t, position, times := run.t, 0, sha256.New()
	if log == "trimmed" {
		position = storedTrim
	}
	var want []string
	for len(want) < s.Tails[log] {
		lines, _ := storedLines(log, len(want))
		want = append(want, lines...)
	}
	for line := range strings.Lines(run.ok("read", log, "--json", "--timeout", "1m")) {
		var entry struct {
			Position   int
			Text, Time string
		}
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		require.Equal(t, position, entry.Position, log)
		require.True(t, position < len(want) && want[position] == entry.Text, "log %q has another entry at %d", log, position)
		if position++; position <= s.Imported[log] {
			fmt.Fprintln(times, entry.Time)
		}
	}
	require.Equal(t, s.Tails[log], position, "the tail of log %q", log)
	return fmt.Sprintf("%x", times.Sum(nil))
}

// check requires everything to be as it was acknowledged, and then appends more to each log.
func (s *stored) check(run command, replicas dbReplicas) {
	t := run.t
	for _, log := range storedLogs {
		require.Equal(t, s.Times[log], s.checkEntries(run, log), "the times of the entries of log %q", log)
		lines, positions := storedLines(log, s.Imported[log]-linesPerAppend)
		require.Equal(t, positions, run.with(strings.Join(lines, "\n")+"\n").ok("append", log, "--writer", "importer"), "the old tokens of log %q", log)
		s.append(run, log)
	}
	require.Regexp(t, `reader +700 `, run.ok("cursor", "list", "quorum"))
	require.Regexp(t, `reader +600 `, run.ok("cursor", "list", "trimmed"))
	require.EqualValues(t, 100e9, run.json("log", "policy", "striped")["retain_bytes"])
	require.Contains(t, run.with("leader 3\n").fails("append", "fenced", "--fence", "3"), "7")
	require.Equal(t, "leader 7\n", run.ok("read", "fenced"))
	require.NotContains(t, run.ok("log", "list"), "deleted")
	s.checkTagged(run)
	s.Database.check(t, replicas)
}

// checkAfterRestore restores the cluster from the backup that the earlier build made, and checks everything again.
func (s *stored) checkAfterRestore(c *cluster, run command, replicas dbReplicas) {
	replicas.kill()
	c.Kill()
	for _, p := range c.Nodes() {
		run.ok("metadata", "restore", backupIn(c), "--name", p.Name, "--dir", p.Dir)
	}
	c.restart(run.t, c.Nodes()...)
	logs := slices.Concat(storedLogs, []string{"config", "fenced"})
	if s.Tagged > 0 {
		logs = append(logs, "tagged")
	}
	for _, log := range logs {
		run.ok("tail", log, "--timeout", "1m")
		run.ok("log", "confirm", log)
	}
	replicas.start(run.t, run.binary)
	s.check(run, replicas)
}
