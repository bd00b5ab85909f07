package s3

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/switchyard-log/switchyard/blob"
)

// A download asks for the rest of an object if its connection breaks. The SDK repeats a request only until its body begins.
// A stall is reported at once, since the caller may have a mirror to turn to.
type download struct {
	io.ReadCloser
	ctx        context.Context
	bucket     *bucket
	name, etag string
	// The bytes from at to before end are yet to come.
	at, end int64
	// breaks counts the connections that have broken since the last byte came.
	breaks int
	failed error
}

func (d *download) Read(p []byte) (int, error) {
	for d.failed == nil {
		n, err := d.ReadCloser.Read(p)
		if n > 0 {
			d.at, d.breaks = d.at+int64(n), 0
		}
		if err == nil || err == io.EOF || d.at >= d.end || errors.Is(err, blob.ErrStalled) || d.ctx.Err() != nil {
			return n, err
		}
		if d.failed = d.resume(err); n > 0 {
			return n, nil
		}
	}
	return 0, d.failed
}

// resume fails unless it gets the very bytes that are missing, from the same version of the object.
func (d *download) resume(broken error) error {
	if d.breaks++; d.etag == "" || d.breaks >= d.bucket.client.Options().Retryer.MaxAttempts() {
		return broken
	}
	out, err := d.bucket.request(d.ctx, d.name, rangeOf(d.at, d.end))
	if err != nil {
		return fmt.Errorf("%v, and then: %w", broken, err)
	}
	if aws.ToString(out.ETag) != d.etag || aws.ToInt64(out.ContentLength) != d.end-d.at {
		out.Body.Close()
		return broken
	}
	d.Close()
	d.ReadCloser = out.Body
	return nil
}

func rangeOf(from, to int64) *string { return aws.String(fmt.Sprintf("bytes=%d-%d", from, to-1)) }
