package sim

import (
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// A Detail says how much a trace tells. It never changes the run.
type Detail int

const (
	Silent Detail = iota
	// Outline has the faults, the changes to the chains and what the nodes log.
	Outline
	// Calls adds what the clients ask and are told, and the seals' results.
	Calls
	// Messages adds every message but the heartbeats, and Everything those too.
	Messages
	Everything
)

type tracer struct {
	out    io.Writer
	detail Detail
}

func (w *world) tracef(detail Detail, who, format string, args ...any) {
	if w.detail >= detail {
		fmt.Fprintf(w.out, "%10.3fms  %-8s %s\n", w.now.Seconds()*1000, who, fmt.Sprintf(format, args...))
	}
}

func (w *world) traceMessage(m *message, fate string) {
	if w.detail < Messages || w.detail < Everything && (strings.HasPrefix(m.method, "peers.") || strings.HasPrefix(m.method, "vouch.")) {
		return
	}
	_, _, _, body := m.frame.Parse()
	text, err := cbor.Diagnose(body)
	if err != nil {
		text = fmt.Sprintf("%q", body)
	}
	if len(m.frame.Blobs) > 0 {
		text += fmt.Sprintf(" +%d", len(m.frame.Blobs))
	}
	w.tracef(Messages, m.from, "%s %s %s %s", fate, m.to, m.method, text)
}

// logger puts a node's log into the trace.
func (w *world) logger(name string) *slog.Logger {
	if w.detail == Silent {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, name}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logWriter struct {
	w    *world
	name string
}

func (l logWriter) Write(line []byte) (int, error) {
	l.w.tracef(Outline, l.name, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
