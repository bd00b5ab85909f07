package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoFlippedBitChangesWhatAManifestSays(t *testing.T) {
	manifest := Manifest{Format: manifestFormat, Disk: 7, Logs: []LogRecord{{ID: 1, Name: "log", Trim: 10}}, Deletions: []Deletion{{Log: 3}}}
	saved := manifest.encode()
	for bit := -1; bit < 8*len(saved); bit++ {
		damaged := slices.Clone(saved)
		if bit >= 0 {
			damaged[bit/8] ^= 1 << (bit % 8)
		}
		if got, err := ReadManifest(damaged); err == nil || bit < 0 {
			require.Equal(t, manifest, got, "%s", damaged)
		}
	}
}
