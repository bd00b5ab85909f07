package embedded

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
)

func TestACommitThatMeetsAnIOErrorGoesNoFurther(t *testing.T) {
	outcome := make(chan string, 2)
	logger := newLogger(t.Context(), slog.New(slog.DiscardHandler), func(error) { outcome <- "wedged" }).With(zap.Skip()).Sugar()
	for err, want := range map[error]string{syscall.EIO: "wedged", syscall.ENOSPC: "rolled back"} {
		go func() {
			logger.Errorf("writing data failed: %v", err)
			outcome <- "rolled back"
		}()
		require.Equal(t, want, <-outcome, err)
	}
}
