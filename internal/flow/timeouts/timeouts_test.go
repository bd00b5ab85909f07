package timeouts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheCheaperRemedyComesFirst(t *testing.T) {
	for why, order := range map[string][2]time.Duration{
		"a seal would fail the batches that a drain lets commit":              {Drain, Close},
		"the call that closes a sequencer would end before its drain":         {LongClose, Ask},
		"the old sequencer would race a handover that had to seal":            {Close, HalfDone},
		"a second node would take over before a live sequencer has":           {HalfDone, Turn},
		"a standby would replace a successor whose handover is not late":      {HalfDone, Abandoned},
		"a lost node would be taken for one that lags":                        {Silence, ReplicaLag},
		"one slow replica would be left in place until the log has stalled":   {ReplicaLag, Stall},
		"a node would accuse the sequencer of a segment that has ended":       {StaleChain, Probe},
		"gateways would hide the queue that shows a sequencer's link is slow": {ReplicaLag, Backlog},
		"a gateway would resend what is only waiting at the sequencer":        {Backlog, Resend},
		"a gateway would resend while a second node in line takes over":       {Silence + Turn, Resend},
		"another node would take a log whose sequencer is replacing it":       {Stall, Coping},
		"a reader would be sent away before the log has been mended":          {Stall + HalfDone, Read},
		"a write would fail before the slower handover has replaced it":       {Coping, Write},
		"a gateway would give up before another node has taken over":          {Coping + Ask, GiveUp},
		"a gateway would give up before its connections are made again":       {Reconnect + Resend, GiveUp},
		"a gateway would stop waiting for appends that it still holds":        {GiveUp, Submit},
		"a sequencer would give up on a successor that may yet begin":         {Close + Stall, Delegation},
	} {
		require.Less(t, order[0], order[1], why)
	}
}
