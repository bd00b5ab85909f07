package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

// A state machine that formats or encodes the time would tell the zones apart.
func TestACommandThatIsPassedOnHasTheTimeAndTheZoneOfTheLogsEntry(t *testing.T) {
	entry := client.Entry{Data: []byte("command"), Position: 7, Time: time.UnixMicro(1_800_000_000_000_001).UTC()}
	var passed []client.Entry
	for e := range recent(nil).with(entry, 0).backward() {
		passed = append(passed, e)
	}
	require.Equal(t, []client.Entry{entry}, passed)
}
