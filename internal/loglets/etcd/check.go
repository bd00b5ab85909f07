package etcd

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// otherKeys are all but the batches'.
var otherKeys = regexp.MustCompile(`^(` + keyPrefix + `([0-9a-f]{16}/(made|data/open)|kept/[0-9a-f]{16})|` + embedded.UpkeepKeys + `)$`)

// Check is the check of a cluster that holds real batches, which have checksums of their own. A key has none. But a damaged one
// has no known form, or is not the batch after the key before, or leaves some segment's data without the key that follows it, made.
func Check(previous, key, value []byte) error {
	if segment, _, isData := bytes.Cut(previous, []byte("data/")); isData && !bytes.HasPrefix(key, segment) {
		return fmt.Errorf("the key %q is of no segment", previous)
	}
	if !bytes.Contains(key, []byte("/data/batch/")) {
		if !otherKeys.Match(key) {
			return fmt.Errorf("the key %q has no known form", key)
		}
		if bytes.HasPrefix(key, []byte(keyPrefix)) && !bytes.Contains(key, value) {
			return fmt.Errorf("the key %q is not that of segment %q", key, value)
		}
		if id, kept := bytes.CutPrefix(key, []byte(keptPrefix)); kept && len(value) == 0 && previous != nil { // 0.1.0 wrote it.
			return etcd.Needs(keyPrefix + string(id) + "/made")
		}
		return nil
	}
	b, err := batch.Intact(value)
	if err != nil {
		return fmt.Errorf("under %q, %w", key, err)
	}
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(key, []byte(keyPrefix)), []byte("/"))
	id, _ := strconv.ParseUint(string(digits), 16, 64)
	k, offset := keysOfID(id), b.Start().Offset
	if string(key) != k.batch(offset) || previous != nil && offset > 0 && string(previous) != k.batch(offset-1) {
		return fmt.Errorf("batch %d is out of place, under %q", offset, key)
	}
	return nil
}
