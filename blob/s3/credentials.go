package s3

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"

	"github.com/switchyard-log/switchyard/blob"
)

// The SDK reads its files once, and renews only credentials that say when they expire. A service
// keeps a bucket open for longer than a key lasts, so it looks for credentials again.
const (
	// rereadAfter is for a key from a file, which is cheap to read, and for any source that fails.
	rereadAfter = 5 * time.Second
	// refetchAfter is for other credentials that give no expiry, such as a program's.
	refetchAfter = 5 * time.Minute
)

func loadConfig(ctx context.Context) (aws.Config, error) {
	// This client fetches credentials. Those are small, and every call waits while they are fetched.
	return config.LoadDefaultConfig(ctx, config.WithHTTPClient(awshttp.NewBuildableClient().WithTimeout(blob.DefaultPatience)))
}

// renewed provides the credentials that the SDK would find now.
type renewed struct {
	latest atomic.Pointer[source]
	// origin is where credentials were first found.
	origin atomic.Pointer[string]
}

type source struct {
	aws.CredentialsProvider
	// sought is when another source was last looked for.
	sought time.Time
}

func renewing(first aws.CredentialsProvider) *renewed {
	r := new(renewed)
	r.latest.Store(&source{first, time.Now()})
	return r
}

// Retrieve keeps to the source that it has unless the new one works, and has the same origin. While a
// file is being replaced, the SDK may go on to another principal's credentials, such as the machine's role.
func (r *renewed) Retrieve(ctx context.Context) (aws.Credentials, error) {
	old := r.latest.Load()
	have, err := old.Retrieve(ctx)
	if err == nil {
		r.origin.CompareAndSwap(nil, new(have.Source))
	}
	age := time.Since(old.sought)
	due := age >= rereadAfter && (err != nil || strings.HasPrefix(have.Source, "SharedConfigCredentials")) || age >= refetchAfter && !have.CanExpire
	if !due || !r.latest.CompareAndSwap(old, &source{old.CredentialsProvider, time.Now()}) {
		return have, err
	}
	if cfg, failure := loadConfig(ctx); failure == nil {
		found, failure := cfg.Credentials.Retrieve(ctx)
		if origin := r.origin.Load(); failure == nil && (origin == nil || *origin == found.Source) {
			r.latest.Store(&source{cfg.Credentials, time.Now()})
			return found, nil
		}
	}
	return have, err
}
