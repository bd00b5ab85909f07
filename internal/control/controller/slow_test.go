package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASymptomLastsThroughTheOddReviewThatMissesIt(t *testing.T) {
	start := time.Unix(1e6, 0)
	for reviews, lasting := range map[string]bool{
		"xxxxxxxxx":    true,
		"xxxxxxxx":     false,
		"xxxx.xxxx":    true,
		"xxxx..xxxxxx": false,
		"xxxxxxxxx.":   true,
		"xxxxxxxxx..":  false,
	} {
		var (
			c   symptom
			now time.Time
		)
		for i, seen := range reviews {
			if now = start.Add(time.Duration(i) * reviewEvery); seen == 'x' {
				c.note(now)
			}
		}
		require.Equal(t, lasting, c.lasting(now), reviews)
	}
}

func TestWhichDropoutsAreTheSequencersFault(t *testing.T) {
	for name, test := range map[string]struct {
		starved, others int
		blamed          bool
	}{
		"three nodes":         {3, 4, true},
		"two of four":         {2, 4, false},
		"both of two":         {2, 2, true},
		"the only other node": {1, 1, false},
	} {
		require.Equal(t, test.blamed, starves(test.starved, test.others), name)
	}
}
