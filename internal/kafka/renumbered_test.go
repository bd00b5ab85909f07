package kafka

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// callAs is a caller that has named its software.
func (r *rig) callAs(t *testing.T, gateway int, software string) caller {
	c := r.call(t, gateway)
	must(c.Write(frameOf(&kmsg.ApiVersionsRequest{ClientSoftwareName: software, ClientSoftwareVersion: "1"})))(t)
	var size uint32
	require.NoError(t, binary.Read(c, binary.BigEndian, &size))
	must(io.CopyN(io.Discard, c, int64(size)))(t)
	return c
}

// The requests are those of librdkafka when the answer to a batch is later than its oldest record's timeout.
func TestARecordThatIsSentAgainInANewEpochLandsOnce(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	for gateway, topic := range []string{"same-gateway", "other-gateway"} {
		log := r.create(t, topic)
		requireCode(t, nil, r.callAs(t, 0, "librdkafka").answer(topic, numbered(0, 0, "timed out", "neighbour")).ErrorCode)
		for epoch := range int16(2) {
			requireCode(t, kerr.ProducerFenced, r.callAs(t, gateway, "librdkafka").answer(topic, numbered(1+epoch, 0, "neighbour")).ErrorCode)
		}
		require.Equal(t, []string{"timed out", "neighbour"}, entries(t, log), "the neighbour has landed again")
	}
}

func TestANewEpochThatCanRepeatNothingGoesOn(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log, c := r.create(t, "orders"), r.callAs(t, 0, "librdkafka")
	lands := func(c caller, producer int64, epoch int16, first int32, at int64, value string) {
		requireCode(t, nil, c.answer("orders", dated(producer, epoch, first, time.UnixMilli(at), value)).ErrorCode)
	}
	lands(c, 1, 0, 0, 10, "a")
	lands(c, 1, 0, 1, 20, "b")
	lands(c, 1, 3, 0, 21, "c") // The epochs between have landed nothing.
	lands(r.callAs(t, 1, "librdkafka"), 1, 3, 0, 21, "c")
	lands(r.callAs(t, 1, "librdkafka"), 2, 5, 0, 1, "d")
	lands(r.callAs(t, 0, "apache-kafka-java"), 3, 0, 0, 10, "e")
	lands(r.callAs(t, 1, "apache-kafka-java"), 3, 1, 0, 10, "f")
	require.Equal(t, []string{"a", "b", "c", "d", "e", "f"}, entries(t, log))
}

func TestDatesCoverEveryBatchThatMayBeUnanswered(t *testing.T) {
	const landed = 100
	var d dates
	for token := uint64(landed - maxInFlight); token < landed+maxInFlight; token++ {
		d = d.with(token, batch{newest: int64(token)})
	}
	require.True(t, d.precede(landed, landed), "the batches that have not landed do not count")
	require.False(t, d.precede(landed, landed-1))
	require.False(t, d.precede(landed-1, landed), "another gateway has sent the oldest")
	require.False(t, d.with(landed-maxInFlight, batch{newest: landed}).precede(landed, landed))
}
