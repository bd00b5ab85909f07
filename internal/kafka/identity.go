package kafka

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/api"
)

// An offset names a record only within one history of one log. A restore can give it to a second
// record, and so can a later log of the same name. Kafka's consumers notice either by two values
// that they keep with their offset: the topic's ID, and the leader epoch of what they have read.

// anyEpoch stands for a leader epoch that the client does not know.
const anyEpoch = -1

// leaderEpoch differs between a log's histories, and between logs. Clients ignore an epoch that
// falls unless the topic's ID has changed, so the high bits count the cluster's restores.
func leaderEpoch(bounds *api.TailResponse) int32 {
	const hashBits, mostRestores = 24, 127
	restores := min(len(bounds.AncestorIds)+len(bounds.IgnoredIds), mostRestores)
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(bounds.ClusterId), bounds.LogId))
	return int32(restores)<<hashBits | int32(max(binary.BigEndian.Uint32(sum[:])>>(32-hashBits), 1))
}

// isOtherEpoch reports whether a client's epoch is of another history or log. Some clients send 0 for none.
func isOtherEpoch(epoch int32, bounds *api.TailResponse) bool {
	return epoch > 0 && epoch != leaderEpoch(bounds)
}

// A nameHash is the first half of a topic's ID. The second is the log's ID.
type nameHash [8]byte

func hashName(topic string) nameHash {
	sum := sha256.Sum256([]byte(topic))
	return nameHash(sum[:])
}

func topicID(topic string, logID uint64) [16]byte {
	hash := hashName(topic)
	return [16]byte(binary.BigEndian.AppendUint64(hash[:], logID))
}

// topicNames saves a gateway from listing the logs for each fetch that names a topic by its ID.
type topicNames struct {
	mu sync.Mutex
	of map[nameHash]string
}

func (n *topicNames) add(topic string) {
	const most = 1 << 16
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.of == nil || len(n.of) >= most {
		n.of = map[nameHash]string{}
	}
	n.of[hashName(topic)] = topic
}

func (n *topicNames) find(hash nameHash) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.of[hash]
}

// topicOf returns the name in a topic's ID. A later log may have that name by now.
func (c *connection) topicOf(ctx context.Context, id [16]byte) (string, error) {
	hash := nameHash(id[:])
	if name := c.names.find(hash); name != "" {
		return name, nil
	}
	logs, err := c.cluster.ListLogs(ctx)
	if err != nil {
		return "", err
	}
	for _, log := range logs {
		if hashName(log.Name) == hash {
			c.names.add(log.Name)
			return log.Name, nil
		}
	}
	return "", kerr.UnknownTopicID
}
