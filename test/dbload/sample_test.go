package main

import (
	"bytes"
	"encoding/gob"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsAddUpAcrossWorkers(t *testing.T) {
	var total Sample
	for wait, count := range map[time.Duration]int{time.Minute: 90, 5 * time.Minute: 10} {
		var (
			m    meter
			wire bytes.Buffer
			sent Sample
		)
		m.since(&m.sample.Puts, time.Now().Add(-wait), count)
		require.NoError(t, gob.NewEncoder(&wire).Encode(m.take()))
		require.NoError(t, gob.NewDecoder(&wire).Decode(&sent))
		total.add(sent)
		require.Zero(t, m.take().Puts.count())
	}
	require.EqualValues(t, 100, total.Puts.count())
	require.InEpsilon(t, 60_000, total.Puts.at(50), 0.1)
	require.InEpsilon(t, 300_000, total.Puts.at(100), 0.1)
	require.Zero(t, total.Reads.at(99))
}
