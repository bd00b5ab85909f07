package embedded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newLogger passes etcd's warnings and errors to out until ctx ends, each message
// at most once in ten seconds: a lost peer would repeat itself at every heartbeat.
//
// Where etcd would end the process, the logger calls wedge instead.
func newLogger(ctx context.Context, out *slog.Logger, wedge func(error)) *zap.Logger {
	core := zapcore.NewSamplerWithOptions(slogCore{ctx, out.With("component", "etcd")}, 10*time.Second, 1, 0)
	return zap.New(commitGuard{core, wedge}, zap.WithFatalHook(wedgeHook(wedge)), zap.WithPanicHook(wedgeHook(wedge)))
}

// A wedgeHook reports an error that etcd cannot survive, and parks the goroutine
// that met it, which must not act as if it had succeeded.
type wedgeHook func(error)

func (wedge wedgeHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	wedge(err)
	select {}
}

// expected lists warnings about settings that are chosen here on purpose.
var expected = []string{
	"simple token is not cryptographically signed",
	"Running http and grpc server on single port. This is not recommended for production.",
	"quota exceeds the maximum value",
}

type slogCore struct {
	ctx context.Context
	out *slog.Logger
}

func (slogCore) Enabled(level zapcore.Level) bool { return level >= zapcore.WarnLevel }

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.ctx, c.out.With(attrs(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) || c.ctx.Err() != nil || slices.Contains(expected, entry.Message) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelError
	if entry.Level == zapcore.WarnLevel {
		level = slog.LevelWarn
	}
	c.out.Log(c.ctx, level, entry.Message, attrs(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }

func attrs(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var list []any
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		list = append(list, slog.Any(key, encoder.Fields[key]))
	}
	return list
}
