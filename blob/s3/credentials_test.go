package s3

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOpenBucketTakesARotatedKey(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	for _, name := range []string{"ACCESS_KEY_ID", "ACCESS_KEY", "PROFILE", "WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_FULL_URI", "CONTAINER_CREDENTIALS_RELATIVE_URI"} {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", file+".config")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	synctest.Test(t, func(t *testing.T) {
		write := func(text string) { require.NoError(t, os.WriteFile(file, []byte("[default]\n"+text), 0o600)) }
		write("aws_access_key_id = old\naws_secret_access_key = secret\n")
		store, err := openBucket(t.Context(), &url.URL{Scheme: "s3", Host: "bucket"})
		require.NoError(t, err)
		keyInAWhile := func() string {
			time.Sleep(rereadAfter)
			found, err := store.(*bucket).client.Options().Credentials.Retrieve(t.Context())
			require.NoError(t, err)
			return found.AccessKeyID
		}
		require.Equal(t, "old", keyInAWhile())
		write("aws_access_key_id = ne")
		require.Equal(t, "old", keyInAWhile(), "the file is half written")
		write("")
		require.NoError(t, os.WriteFile(file+".config", []byte("[default]\naws_access_key_id = other\naws_secret_access_key = secret\n"), 0o600))
		require.Equal(t, "old", keyInAWhile(), "the file is empty, and the SDK finds another principal's key")
		require.NoError(t, os.Remove(file+".config"))
		write("aws_access_key_id = new\naws_secret_access_key = secret\n")
		require.Equal(t, "new", keyInAWhile())
	})
}
