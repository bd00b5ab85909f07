package blob_test

import (
	"fmt"
	"net/http"
	"testing"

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
