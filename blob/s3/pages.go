package s3

import (
	"context"
	"errors"
	"iter"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

var errCutShort = errors.New("the store has cut a listing short, and does not say where it goes on: it must support ListObjectsV2's continuation tokens, and the markers of multipart listings")

type paginator[Page any] interface {
	HasMorePages() bool
	NextPage(context.Context, ...func(*s3.Options)) (Page, error)
}

// allPages yields the pages of a listing, and ends with an error unless they are all of it. At a page
// that is truncated and has no new marker, the SDK would stop in silence or ask again for ever.
func allPages[Page any](ctx context.Context, pages paginator[Page], end func(Page) (truncated *bool, marker string)) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for last := ""; pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if !yield(page, err) || err != nil {
				return
			}
			truncated, marker := end(page)
			if aws.ToBool(truncated) && (marker == "" || marker == last) {
				yield(page, errCutShort)
				return
			}
			last = marker
		}
	}
}

func endOfObjects(page *s3.ListObjectsV2Output) (*bool, string) {
	return page.IsTruncated, aws.ToString(page.NextContinuationToken)
}

func endOfUploads(page *s3.ListMultipartUploadsOutput) (*bool, string) {
	return page.IsTruncated, aws.ToString(page.NextKeyMarker) + aws.ToString(page.NextUploadIdMarker)
}

func endOfParts(page *s3.ListPartsOutput) (*bool, string) {
	return page.IsTruncated, aws.ToString(page.NextPartNumberMarker)
}
