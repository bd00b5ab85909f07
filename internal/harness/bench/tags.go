package bench

import (
	"math"

	"github.com/switchyard-log/switchyard/client"
)

// With tags, the readers are shards, among which the tags are dealt. A writer numbers its entries for each shard apart. So each
// reader checks its own just as a reader of the whole log does, and notices one that its node has left out.

// shards is how many parts the log is read in.
func (c *Config) shards() int {
	if c.Tags == 0 || c.Apart {
		return 1
	}
	return max(c.Readers, 1)
}

// tagOf returns an entry's tag, and the shard that reads it. The nth tag is about 1/n as common as the first.
func (c *Config) tagOf(h header) (tag uint64, shard int) {
	if c.Tags == 0 {
		return 0, 0
	}
	uniform := float64(fold(h.load, uint64(h.writer), uint64(h.due))>>11) / (1 << 53)
	n := min(int(math.Pow(float64(c.Tags+1), uniform)), c.Tags) - 1
	return c.FirstTag + uint64(n), n % c.shards()
}

// filterOf returns the options with which a shard reads. Without readers, the check reads everything.
func (c *Config) filterOf(shard int) []client.ReadOption {
	if c.Tags == 0 || c.Readers == 0 {
		return nil
	}
	var tags []uint64
	for n := shard; n < c.Tags; n += c.shards() {
		tags = append(tags, c.FirstTag+uint64(n))
	}
	return []client.ReadOption{client.WithTags(tags...)}
}
