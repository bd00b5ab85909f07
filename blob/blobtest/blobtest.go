// Package blobtest gives tests empty stores, as URLs for package blob.
package blobtest

import (
	"crypto/rand"
	"net/http/httptest"
	"net/url"
	"os"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	_ "github.com/switchyard-log/switchyard/blob/s3" // for s3:// URLs
)

// Directory returns the URL of a directory that lasts as long as the test.
func Directory(t testing.TB) string {
	return (&url.URL{Scheme: "file", Path: t.TempDir()}).String()
}

// S3 returns the URL of a bucket on a server that lasts as long as the test. It
// puts credentials in the environment, where child processes find them too, so
// the test cannot be parallel.
//
// If BLOBTEST_S3 is the URL of a real bucket, S3 returns a new prefix there instead,
// and leaves what the test wrote. The credentials are then the environment's own.
func S3(t testing.TB) string {
	t.Helper()
	if location := os.Getenv("BLOBTEST_S3"); location != "" {
		bucket, err := url.Parse(location)
		if err != nil {
			t.Fatal(err)
		}
		return bucket.JoinPath(rand.Text()).String()
	}
	backend := s3mem.New()
	if err := backend.CreateBucket("bucket"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	return "s3://bucket/prefix?endpoint=" + server.URL
}

// Each runs test once with each kind of store.
func Each(t *testing.T, test func(t *testing.T, location string)) {
	t.Run("file", func(t *testing.T) { test(t, Directory(t)) })
	t.Run("s3", func(t *testing.T) { test(t, S3(t)) })
}
