package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

const (
	// maxParts and maxRequestBytes are S3's limits on an upload, and on one request of it.
	maxParts        = 10_000
	maxRequestBytes = 5 << 30
	// partsAtOnce is how many parts are on their way together. One more is in memory, being filled.
	partsAtOnce = 5
	// abortPatience is short because a program that is stopping waits for the abort.
	abortPatience = 3 * time.Second
)

// partBytes is the size of a part, the first of which has number 1.
//
// A stream's length is not known beforehand, and parts of one size, which are all that the SDK's uploader has, either
// cap it or waste memory. These double after every thousand, so that they come to 7.8 TiB.
func partBytes(number int32) int64 { return 8 << 20 << ((number - 1) / 1000) }

func (b *bucket) Put(ctx context.Context, name string, r io.Reader) error {
	if err := blob.CheckName(name); err != nil {
		return err
	}
	// A single request leaves nothing behind if it is interrupted, so only a long stream goes in parts.
	whole, inMemory := r.(*bytes.Reader)
	if !inMemory || int64(whole.Len()) > maxRequestBytes {
		first, err := readPart(r, 1)
		if err != nil {
			return err
		}
		if int64(len(first)) == partBytes(1) {
			return b.putInParts(ctx, b.key(name), first, r)
		}
		whole = bytes.NewReader(first)
	}
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: b.key(name), Body: whole})
	return err
}

func readPart(r io.Reader, number int32) ([]byte, error) {
	return io.ReadAll(io.LimitReader(r, partBytes(number)))
}

func (b *bucket) putInParts(ctx context.Context, key *string, first []byte, rest io.Reader) error {
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: key, ChecksumAlgorithm: b.checksum})
	if err != nil {
		return err
	}
	parts, size, err := b.sendParts(ctx, key, upload.UploadId, first, rest)
	if err == nil {
		// Some servers say nothing while they join the parts, which takes longer for a larger object.
		joining := stall.WithPatience(ctx, stall.Patience(ctx)*time.Duration(1+size>>30))
		_, err = b.client.CompleteMultipartUpload(joining, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
	}
	if err != nil { // If the abort fails too, Sweep finds the parts later.
		_ = b.abort(stall.WithPatience(context.WithoutCancel(ctx), min(abortPatience, stall.Patience(ctx))), key, upload.UploadId)
	}
	return err
}

func (b *bucket) sendParts(ctx context.Context, key, upload *string, next []byte, rest io.Reader) (parts []types.CompletedPart, size int64, err error) {
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	parts = make([]types.CompletedPart, 0, maxParts) // It never moves, so each sender can fill in its own element.
	for len(next) > 0 && err == nil && sending.Err() == nil {
		if len(parts) == maxParts {
			err = fmt.Errorf("the object is over %d GiB, which is more than S3 takes in %d parts", size>>30, maxParts)
			break
		}
		number, data := int32(len(parts)+1), next
		parts, size = append(parts, types.CompletedPart{PartNumber: &number}), size+int64(len(data))
		part := &parts[number-1]
		group.Go(func() error {
			sent, err := b.client.UploadPart(sending, &s3.UploadPartInput{
				Bucket: &b.name, Key: key, UploadId: upload, PartNumber: &number, Body: bytes.NewReader(data), ChecksumAlgorithm: b.checksum,
			})
			if err == nil {
				part.ETag, part.ChecksumCRC32 = sent.ETag, sent.ChecksumCRC32
			}
			return err
		})
		next, err = readPart(rest, number+1)
	}
	return parts, size, cmp.Or(group.Wait(), err, ctx.Err())
}

func (b *bucket) abort(ctx context.Context, key, upload *string) error {
	_, err := b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: key, UploadId: upload})
	return err
}

// Sweep implements [blob.Sweeper].
func (b *bucket) Sweep(ctx context.Context, prefix string, idle time.Duration) error {
	pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: b.key(prefix)})
	for page, err := range allPages(ctx, pages, endOfUploads) {
		if err != nil {
			return unlessEnded(err)
		}
		// A machine that went by its own clock, and was ahead, would fail the uploads of all the others.
		now, dated := middleware.GetServerTime(page.ResultMetadata)
		if !dated {
			now = time.Now()
		}
		for _, upload := range page.Uploads {
			touched, err := b.lastTouched(ctx, upload)
			if err == nil && !touched.IsZero() && now.Sub(touched) >= idle {
				err = b.abort(ctx, upload.Key, upload.UploadId)
			}
			if err := unlessEnded(err); err != nil {
				return err
			}
		}
	}
	return nil
}

// lastTouched returns when an upload began or last gained a part, or zero if the server tells neither.
func (b *bucket) lastTouched(ctx context.Context, upload types.MultipartUpload) (time.Time, error) {
	touched := aws.ToTime(upload.Initiated)
	pages := s3.NewListPartsPaginator(b.client, &s3.ListPartsInput{Bucket: &b.name, Key: upload.Key, UploadId: upload.UploadId})
	for page, err := range allPages(ctx, pages, endOfParts) {
		if err != nil {
			return touched, err
		}
		for _, part := range page.Parts {
			if modified := aws.ToTime(part.LastModified); modified.After(touched) {
				touched = modified
			}
		}
	}
	return touched, nil
}

// unlessEnded drops the error for an upload that has been completed or aborted meanwhile.
func unlessEnded(err error) error {
	var refusal interface{ ErrorCode() string }
	if errors.As(err, &refusal) && refusal.ErrorCode() == "NoSuchUpload" {
		return nil
	}
	return err
}
