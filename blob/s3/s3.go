// Package s3 lets [blob.Open] open s3:// URLs. It is a package of its own so that only
// programs that want S3 compile the AWS SDK:
//
//	import _ "github.com/switchyard-log/switchyard/blob/s3"
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/switchyard-log/switchyard/blob"
)

func init() { blob.RegisterS3(openBucket) }

type bucket struct {
	client   *s3.Client
	checksum types.ChecksumAlgorithm // of an upload's parts, or empty
	name     string
	prefix   string // empty, or ends in a slash
}

func openBucket(ctx context.Context, u *url.URL) (blob.Store, error) {
	query := u.Query()
	cfg, err := loadConfig(ctx)
	if err != nil {
		return nil, err
	}
	client := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.Region = cmp.Or(query.Get("region"), o.Region, "us-east-1")
		if endpoint := query.Get("endpoint"); endpoint != "" {
			o.BaseEndpoint = &endpoint
		}
		o.HTTPClient = newWatchedClient(o.HTTPClient.(*awshttp.BuildableClient))
		o.Credentials = renewing(o.Credentials)
		o.DisableLogOutputChecksumValidationSkipped = true
		if o.BaseEndpoint != nil {
			// Other vendors seldom have a host name for each bucket, or trailing checksums.
			o.UsePathStyle = true
			o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		}
	})
	b := &bucket{client: client, name: u.Host}
	if client.Options().RequestChecksumCalculation != aws.RequestChecksumCalculationWhenRequired {
		b.checksum = types.ChecksumAlgorithmCrc32
	}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		b.prefix = prefix + "/"
	}
	return b, nil
}

func (b *bucket) key(name string) *string { return aws.String(b.prefix + name) }

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := blob.CheckName(name); err != nil {
		return nil, err
	}
	return b.get(ctx, name, 0, nil)
}

func (b *bucket) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := blob.CheckRange(name, offset, length); err != nil {
		return nil, err
	}
	body, err := b.get(ctx, name, offset, rangeOf(offset, offset+length))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return blob.ReadRange(body, name, offset, length)
}

func (b *bucket) get(ctx context.Context, name string, offset int64, byteRange *string) (io.ReadCloser, error) {
	out, err := b.request(ctx, name, byteRange)
	if err != nil {
		return nil, err
	}
	return &download{
		ReadCloser: out.Body, ctx: ctx, bucket: b, name: name, etag: aws.ToString(out.ETag),
		at: offset, end: offset + aws.ToInt64(out.ContentLength),
	}, nil
}

func (b *bucket) request(ctx context.Context, name string, byteRange *string) (*s3.GetObjectOutput, error) {
	out, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name), Range: byteRange})
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return nil, fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, blob.ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(aws.ToString(out.ContentType), "text/html") && !b.isListed(ctx, name, out) {
		out.Body.Close()
		return nil, fmt.Errorf("s3://%s/%s%s is answered with a web page: check the endpoint, and any proxy before it", b.name, b.prefix, name)
	}
	return out, nil
}

// isListed reports whether the bucket lists an object with the size that an answer claims for it.
// A content type alone cannot tell a proxy's page from an object, since some stores guess it from the content.
func (b *bucket) isListed(ctx context.Context, name string, answer *s3.GetObjectOutput) bool {
	size := fmt.Sprint(aws.ToInt64(answer.ContentLength))
	if _, total, ranged := strings.Cut(aws.ToString(answer.ContentRange), "/"); ranged {
		size = total
	}
	listed, _ := b.List(ctx, name)
	return len(listed) > 0 && listed[0].Name == name && fmt.Sprint(listed[0].Size) == size
}

func (b *bucket) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	var objects []blob.Object
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.key(prefix)})
	for page, err := range allPages(ctx, pages, endOfObjects) {
		if err != nil {
			return nil, err
		}
		// The SDK takes any markup for a listing with nothing in it.
		if raw, ok := middleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response); ok && strings.HasPrefix(raw.Header.Get("Content-Type"), "text/html") {
			return nil, fmt.Errorf("%s answers a listing with a web page: check the endpoint, and any proxy before it", raw.Request.URL.Host)
		}
		for _, item := range page.Contents {
			if key := aws.ToString(item.Key); !strings.HasSuffix(key, "/") { // A console makes a folder as an object with such a key.
				objects = append(objects, blob.Object{Name: strings.TrimPrefix(key, b.prefix), Size: aws.ToInt64(item.Size)})
			}
		}
	}
	// Not every server lists in S3's order. SeaweedFS puts "a/2" before "a-1".
	slices.SortFunc(objects, func(a, b blob.Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	if err := blob.CheckName(name); err != nil {
		return err
	}
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.key(name)})
	return err
}
