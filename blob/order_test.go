package blob_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

func TestAListingIsSortedWhateverTheServersOrder(t *testing.T) {
	store := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>a/2</Key></Contents><Contents><Key>a-1</Key></Contents></ListBucketResult>")
	})
	objects, err := store.List(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, []blob.Object{{Name: "a-1"}, {Name: "a/2"}}, objects)
}

func TestAGatewaysWebPageIsNotAnEmptyListing(t *testing.T) {
	store := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(w, "<html><body>Down for maintenance</body></html>")
	})
	_, err := store.List(t.Context(), "")
	require.ErrorContains(t, err, "a web page")
}

func TestAGatewaysWebPageIsNotAnObject(t *testing.T) {
	const stored = "<html>An object whose type the store has guessed</html>"
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, bucket http.Handler) {
		switch {
		case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/hidden"):
			fmt.Fprint(w, "<html><body>Down for maintenance</body></html>")
		case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/served"):
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(stored))
		default:
			bucket.ServeHTTP(w, r)
		}
	})
	for _, name := range []string{"hidden", "served"} {
		require.NoError(t, store.Put(t.Context(), name, strings.NewReader(stored)))
	}
	_, err := store.Get(t.Context(), "hidden")
	require.ErrorContains(t, err, "a web page")
	_, err = store.GetRange(t.Context(), "hidden", 0, 10)
	require.ErrorContains(t, err, "a web page")

	whole, err := store.Get(t.Context(), "served")
	require.NoError(t, err)
	require.NoError(t, whole.Close())
	part, err := store.GetRange(t.Context(), "served", 0, 10)
	require.NoError(t, err)
	require.Equal(t, stored[:10], string(part))
}
