package blob_test

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

func TestANewVolumeAndAnEmptyFolderOfABucketHaveNoObjects(t *testing.T) {
	volume := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(volume, "lost+found", "#12"), nil, 0o600))

	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("bucket"))
	for _, folder := range []string{"orders/", "orders/inner/"} {
		_, err := backend.PutObject("bucket", folder, map[string]string{}, strings.NewReader(""), 0, nil)
		require.NoError(t, err)
	}
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")

	for _, location := range []string{"file://" + volume, "s3://bucket/orders?endpoint=" + server.URL} {
		t.Run(location[:2], func(t *testing.T) {
			store, err := blob.Open(t.Context(), location)
			require.NoError(t, err)
			objects, err := store.List(t.Context(), "")
			require.NoError(t, err)
			require.Empty(t, objects)
		})
	}
}
