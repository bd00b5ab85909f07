package restores

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// Most of the work goes to the first log. The second often has nothing to show that two pasts have parted.
var logs = []string{"orders", "quiet"}

// work has the running cluster do a few things, and records them in its past.
func (s *story) work(p *past) {
	for range 2 + s.rand.IntN(5) {
		log := logs[0]
		if s.oneIn(5) {
			log = logs[1]
		}
		for range s.rand.IntN(4) {
			require.NoError(s.t, s.append(s.bounded(), p, slot{log, s.tail(log)}))
		}
		pick(s, s.swap, s.swap, s.swap, s.archive, s.archive, s.trim, s.backUp, s.backUp)(p, log)
	}
}

func (s *story) tail(log string) uint64 {
	tail, err := s.client.Log(log).Tail(s.bounded())
	require.NoError(s.t, err)
	return tail
}

// append sends a new entry to the slot at a log's tail.
func (s *story) append(ctx context.Context, p *past, at slot) error {
	e := &entry{slot: at, text: fmt.Sprint(textBegins, len(s.entries), " of ", p.name, textEnds), sentIn: p}
	s.entries[e.text], p.sent[e] = e, true
	position, err := s.client.Log(at.log).Append(ctx, []byte(e.text))
	if err != nil {
		return err
	}
	if position != at.position || p.acked[at] != nil {
		s.t.Errorf("misplaced: %v was acknowledged at %d, and its slot had %v", e, position, p.acked[at])
	}
	p.acked[at], e.acked = e, true
	return nil
}

func (s *story) swap(_ *past, log string) {
	args := []string{"swap", log, "--to", pick(s, s.protocols...)}
	if args[3] == "quorum" {
		var nodes []string
		for _, i := range s.rand.Perm(len(s.Nodes()))[:3] {
			nodes = append(nodes, s.Nodes()[i].Name)
		}
		args = append(args, "--nodes", strings.Join(nodes, ","))
	}
	s.must(args...)
}

// archive is refused if another cluster owns the log in the archive that it picks.
func (s *story) archive(p *past, log string) {
	to, tail := pick(s, s.archives[0], s.archives[0], s.archives[1]), s.tail(log)
	p.wroteArchives = true
	s.await(func() error {
		output, err := s.do("archive", log, "--to", to.url(), "--yes", "--timeout", "2s")
		if err != nil && strings.Contains(output, "take-archives") {
			_, err = s.do("archive", log, "--cancel")
		} else if err == nil && tail > p.trimmed[log] {
			p.archives[log], p.released[log] = to, tail
		}
		return err
	})
}

func (s *story) trim(p *past, log string) {
	tail := s.tail(log)
	before := tail - min(tail, s.rand.Uint64N(6))
	p.trimmed[log], p.released[log] = max(p.trimmed[log], before), max(p.released[log], before)
	s.must("trim", log, "--before", fmt.Sprint(before))
}

func (s *story) backUp(p *past, _ string) {
	b := &backup{file: filepath.Join(s.Dir(), fmt.Sprintf("backup-%d-of-%s", len(s.backups), p.name)), of: p}
	s.must("metadata", "backup", b.file)
	s.backups = append(s.backups, b)
}

// killUnderLoad kills every node while a writer is at work.
func (s *story) killUnderLoad(p *past) {
	ctx, cancel := context.WithCancel(s.bounded())
	at := slot{logs[0], s.tail(logs[0])}
	require.NoError(s.t, s.append(ctx, p, at))
	go func() {
		s.Kill()
		cancel()
	}()
	for at.position++; s.append(ctx, p, at) == nil; {
		at.position++
	}
	<-ctx.Done()
	s.tell("killed with position %d in flight", at.position)
}
