package blob_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

func TestAListingThatIsCutShortIsAnError(t *testing.T) {
	for name, marker := range map[string]string{
		"no token":       "<NextMarker>a</NextMarker>",
		"the same token": "<NextContinuationToken>same</NextContinuationToken>",
	} {
		t.Run(name, func(t *testing.T) {
			store := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated>%s<Contents><Key>a</Key></Contents></ListBucketResult>", marker)
			})
			_, err := store.List(t.Context(), "")
			require.ErrorContains(t, err, "cut a listing short")
		})
	}
}

// The parts that are not listed may be the latest, so the upload may be under way.
func TestASweepAbortsNoUploadOnPartOfAListing(t *testing.T) {
	const old = "2020-01-01T00:00:00Z"
	for _, cut := range []string{"uploads", "parts"} {
		t.Run(cut, func(t *testing.T) {
			store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				switch {
				case r.Method == http.MethodDelete:
					t.Error("an upload was aborted")
				case r.URL.Query().Has("uploads") && cut == "uploads":
					fmt.Fprint(w, "<ListMultipartUploadsResult><IsTruncated>true</IsTruncated></ListMultipartUploadsResult>")
				case r.URL.Query().Has("uploads"):
					fmt.Fprintf(w, "<ListMultipartUploadsResult><Upload><Key>a</Key><UploadId>1</UploadId><Initiated>%s</Initiated></Upload></ListMultipartUploadsResult>", old)
				default:
					fmt.Fprintf(w, "<ListPartsResult><IsTruncated>true</IsTruncated><Part><LastModified>%s</LastModified></Part></ListPartsResult>", old)
				}
			})
			require.ErrorContains(t, store.(blob.Sweeper).Sweep(t.Context(), "", 0), "cut a listing short")
		})
	}
}
