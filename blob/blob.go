// Package blob stores whole objects in a directory or in S3-compatible storage.
//
// A store is named by a URL:
//
//	file:///var/lib/snapshots
//	s3://bucket/prefix
//	s3://bucket/prefix?endpoint=http://minio:9000&region=us-east-1
//
// For S3 a program must import package blob/s3. Credentials, and whatever the query leaves out,
// come from where the AWS SDK looks for them. They are never part of the URL, which may be stored and shown.
//
// A call to either kind of store may take any time while its bytes keep moving, and fails with [ErrStalled]
// once they stop. So callers need set no deadline, which would fail a large object on a slow link.
package blob

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// ErrNotFound means that no object has the name.
var ErrNotFound = fs.ErrNotExist

// ErrStalled means that a call, or a read of what Get returned, has made no progress for a while: see [WithPatience].
// The store may be down or out of reach. Nothing follows about the object, and a Put or Delete may still take effect.
var ErrStalled = stall.ErrStalled

// DefaultPatience is how long a call may go without progress, unless [WithPatience] says otherwise.
const DefaultPatience = stall.DefaultPatience

// WithPatience sets how long the calls that are given this context may go without progress. Time that
// the caller takes, inside the reader that it gave to Put or between its reads of an object, is not counted.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return stall.WithPatience(ctx, patience)
}

// An Object is one item of a listing.
type Object struct {
	Name string
	Size int64
}

// A Store holds objects under slash-separated names, of which no part is empty
// or begins with a dot. It is safe for concurrent use, from many processes too.
type Store interface {
	// Put streams r into the named object, replacing any that is there. The object
	// appears whole or not at all, and is durable when Put returns nil.
	Put(ctx context.Context, name string, r io.Reader) error

	// Get streams an object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)

	// GetRange returns length bytes from offset on. It fails if the object ends sooner.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)

	// List returns the objects whose names begin with prefix, sorted by name.
	List(ctx context.Context, prefix string) ([]Object, error)

	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
}

// AbandonedAfter is how long an unfinished Put must lie untouched before its writer is taken to have
// crashed. Removing it too early only fails that Put.
const AbandonedAfter = time.Hour

// A Sweeper is a [Store] that must be told to remove what crashed writers have left. A bucket is one, since
// other programs may be uploading to it too. It can have leftovers only of a Put of 8 MiB or more, whose
// reader was not a [bytes.Reader]. A [Directory] sweeps itself at every Put.
type Sweeper interface {
	// Sweep removes the unfinished Puts whose names begin with prefix, and that have been idle for so long.
	Sweep(ctx context.Context, prefix string, idle time.Duration) error
}

var openBucket func(context.Context, *url.URL) (Store, error)

// RegisterS3 says how to open an s3:// URL. Package blob/s3 calls it as the program starts.
func RegisterS3(open func(context.Context, *url.URL) (Store, error)) { openBucket = open }

// Open returns the store at a URL, without touching it. A directory is made by the
// first Put; a bucket must exist.
func Open(ctx context.Context, location string) (Store, error) {
	u, err := parse(location)
	switch {
	case err != nil:
		return nil, err
	case u.Scheme == "file":
		return Directory(u.Path), nil
	case openBucket == nil:
		return nil, fmt.Errorf("%s: this program has no S3; import github.com/switchyard-log/switchyard/blob/s3", location)
	}
	return openBucket(ctx, u)
}

// Check says whether a URL could name a store. Unlike [Open], it never blocks.
func Check(location string) error {
	_, err := parse(location)
	return err
}

// Same reports whether two valid URLs are spellings of one store. It knows nothing of links or mounts.
func Same(a, b string) bool {
	var places [2][4]string
	for i, location := range []string{a, b} {
		u, err := parse(location)
		if err != nil {
			return false
		}
		places[i] = [...]string{u.Scheme, u.Host, path.Clean("/" + u.Path), strings.TrimRight(u.Query().Get("endpoint"), "/")}
	}
	return places[0] == places[1]
}

func parse(location string) (*url.URL, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, err
	case u.User != nil:
		return nil, fmt.Errorf("%s: give credentials in the environment, not in the URL", u.Redacted())
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return u, nil
	case u.Scheme != "s3" || u.Host == "":
		return nil, fmt.Errorf("%q is neither file:///absolute/path nor s3://bucket/prefix", location)
	}
	for key := range u.Query() {
		if key != "endpoint" && key != "region" {
			return nil, fmt.Errorf("an s3 URL takes endpoint and region, not %q", key)
		}
	}
	return u, nil
}

// CheckName is for a [Store] to refuse a name that is not valid.
func CheckName(name string) error {
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part[0] == '.' {
			return fmt.Errorf("%q is not a valid name for an object", name)
		}
	}
	return nil
}

// CheckRange is [CheckName] for the arguments of GetRange.
func CheckRange(name string, offset, length int64) error {
	if offset < 0 || length <= 0 {
		return fmt.Errorf("%s: %d bytes at %d is not a valid range", name, length, offset)
	}
	return CheckName(name)
}

// ReadRange gives the result of GetRange from a reader that is at the offset.
func ReadRange(r io.Reader, name string, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, fmt.Errorf("read %d bytes at %d of %s: %w", length, offset, name, err)
	}
	return data, nil
}
