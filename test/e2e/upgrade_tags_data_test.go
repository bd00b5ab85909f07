package e2e

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

// storedTags is how many tags the entries of the log "tagged" take in turn.
const storedTags = 7

func taggedText(position int) string { return fmt.Sprintf("shipment %d is in transit", position) }

// storeTagged makes a compressed log with tags: one segment in the archive, one sealed on the nodes, and one open.
func (s *stored) storeTagged(c *cluster, run command) {
	run.ok("log", "create", "tagged", "--compress", "zstd")
	for range 2 {
		s.appendTagged(run)
		run.ok("swap", "tagged", "--to", "quorum", "--yes")
	}
	s.appendTagged(run)
	run.finishes("archive", "tagged", "--before", fmt.Sprint(linesPerAppend), "--to", archiveIn(c), "--yes")
	require.Equal(run.t, "archive", run.json("chain", "tagged")["segments"].([]any)[0].(map[string]any)["protocol"])
	require.Greater(run.t, run.json("log", "describe", "tagged")["compression_ratio"], 1.0)
}

func (s *stored) appendTagged(run command) {
	var lines strings.Builder
	for range linesPerAppend {
		fmt.Fprintf(&lines, `{"text":%q,"tag":%d}`+"\n", taggedText(s.Tagged), s.Tagged%storedTags)
		s.Tagged++
	}
	run.with(lines.String()).ok("append", "tagged", "--format", "json")
}

// checkTagged reads the log by each of its tags, if it was stored, and then appends more.
func (s *stored) checkTagged(run command) {
	if s.Tagged == 0 {
		return
	}
	for tag := range storedTags {
		var want strings.Builder
		for position := tag; position < s.Tagged; position += storedTags {
			fmt.Fprintln(&want, taggedText(position))
		}
		require.Equal(run.t, want.String(), run.ok("read", "tagged", "--tag", fmt.Sprint(tag), "--timeout", "1m"), "tag %d", tag)
	}
	s.appendTagged(run)
}
