package conformance

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

// All the sends are queued before the first can go, so a client may join them. The quota has room for three, and a part of the fourth.
func onlyOneSendCrossesAQuota(s *session) {
	const sends, size = 12, 20_000
	entries := make([]string, sends)
	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(64<<10)))(s.t)
	s.do("writer", "ok")
	s.proxy.down()
	for i := range entries {
		entries[i] = strings.Repeat(string(rune('a'+i)), size)
		s.send(fmt.Sprint("entries=", entries[i], " expect_tail=", i))
	}
	s.proxy.up()
	s.answered("ok 0")
	require.LessOrEqual(s.t, must(s.log.Bounds(s.ctx))(s.t).Tail, uint64(4))

	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(1<<20)))(s.t)
	for i := 1; i < sends; i++ {
		s.answered(fmt.Sprint("ok ", i))
	}
	s.holds(entries...)
}
