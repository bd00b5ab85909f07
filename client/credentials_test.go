package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func shownToken(t *testing.T, option Option) (string, error) {
	var o options
	option(&o)
	headers, err := o.caller.GetRequestMetadata(t.Context())
	return headers["authorization"], err
}

func TestATokensFileIsReadHoweverWindowsHasSavedIt(t *testing.T) {
	for _, as := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		content, err := as.NewEncoder().Bytes([]byte("secret\r\n"))
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		shown, err := shownToken(t, WithAccessTokenFile(path))
		require.NoError(t, err)
		require.Equal(t, "Bearer secret", shown)
	}
}

func TestATokenThatNoHeaderCanHoldIsRefusedAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("s\x00e\x00"), 0o600))
	_, err := shownToken(t, WithAccessTokenFile(path))
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, path)
	_, err = shownToken(t, WithAccessToken("two\nlines"))
	require.ErrorIs(t, err, ErrInvalid)
}
