package disk_test

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/disk"
)

func TestRealFiles(t *testing.T) {
	fs, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	r, l := start(t, fs), ledger{}
	l.churn(r, 200)
	r.store.Close()
	r = r.next(fs)
	l.check(r)
	r.store.Close()
}
