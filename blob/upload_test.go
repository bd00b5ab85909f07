package blob_test

import (
	"bytes"
	"context"
	"io"
	"net/url"
	"path"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
)

// A bareBucket reaches a store's bucket through the SDK alone, as another program would.
type bareBucket struct {
	*testing.T
	client       *s3.Client
	name, prefix string
}

func openBothWays(t *testing.T) (blob.Store, bareBucket) {
	location := blobtest.S3(t)
	store, err := blob.Open(t.Context(), location)
	require.NoError(t, err)
	u, err := url.Parse(location)
	require.NoError(t, err)
	cfg, err := config.LoadDefaultConfig(t.Context(), config.WithRegion(u.Query().Get("region")), config.WithDefaultRegion("us-east-1"))
	require.NoError(t, err)
	client := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		if endpoint := u.Query().Get("endpoint"); endpoint != "" {
			o.BaseEndpoint, o.UsePathStyle = &endpoint, true
		}
	})
	return store, bareBucket{t, client, u.Host, strings.TrimPrefix(u.Path, "/")}
}

// abandon leaves an upload as a writer that has crashed would.
func (b bareBucket) abandon(name string) {
	key := path.Join(b.prefix, name)
	upload, err := b.client.CreateMultipartUpload(b.Context(), &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &key})
	require.NoError(b, err)
	_, err = b.client.UploadPart(b.Context(), &s3.UploadPartInput{Bucket: &b.name, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader("part")})
	require.NoError(b, err)
}

func (b bareBucket) unfinished() (names []string) {
	listing, err := b.client.ListMultipartUploads(b.Context(), &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: &b.prefix})
	require.NoError(b, err)
	for _, upload := range listing.Uploads {
		names = append(names, path.Base(*upload.Key))
	}
	return names
}

func TestACancelledUploadLeavesNoParts(t *testing.T) {
	store, bucket := openBothWays(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupt := readerFunc(func([]byte) (int, error) {
		require.Equal(t, []string{"x"}, bucket.unfinished())
		cancel()
		return 0, io.EOF
	})
	require.ErrorIs(t, store.Put(ctx, "x", io.MultiReader(bytes.NewReader(large()), interrupt)), context.Canceled)
	require.Empty(t, bucket.unfinished())
	_, err := store.Get(t.Context(), "x")
	require.ErrorIs(t, err, blob.ErrNotFound)
}

func TestASweepRemovesOnlyIdleUploadsWithItsPrefix(t *testing.T) {
	store, bucket := openBothWays(t)
	bucket.abandon("snapshot-1")
	bucket.abandon("stranger")
	require.NoError(t, store.(blob.Sweeper).Sweep(t.Context(), "snapshot-", blob.AbandonedAfter))
	require.ElementsMatch(t, []string{"snapshot-1", "stranger"}, bucket.unfinished())
	require.NoError(t, store.(blob.Sweeper).Sweep(t.Context(), "snapshot-", -blob.AbandonedAfter)) // as if two hours had passed
	require.Equal(t, []string{"stranger"}, bucket.unfinished())
}

func TestStreamsThatEndAtOrNearAPartsEnd(t *testing.T) {
	store, _ := openBothWays(t)
	for _, size := range []int{0, 8<<20 - 1, 8 << 20, 8<<20 + 1, 16 << 20} {
		data := large()[:size]
		require.NoError(t, store.Put(t.Context(), "x", stream(data)))
		require.True(t, bytes.Equal(data, get(t, store, "x")), size)
	}
}
