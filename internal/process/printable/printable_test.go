package printable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTextIsLeft(t *testing.T) {
	require.Equal(t, `\x1b[2K\rforged\nline\u009b\u202e`, Escape("\x1b[2K\rforged\nline\u009b\u202e"))
	require.Equal(t, "\ufffd", Escape("\x9b"))
	require.Equal(t, `Zürich's "log" \ 7`, Escape(`Zürich's "log" \ 7`))
}
