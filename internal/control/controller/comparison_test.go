package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAComparisonThatFoundAFasterNodeIsRepeatedAsSoonAsItsResultLapses(t *testing.T) {
	ended := time.Unix(1000, 0)
	require.Equal(t, ended.Add(symptomLimit), (&comparison{ended: ended, faster: "n2"}).due())
	require.Equal(t, ended.Add(compareEvery), (&comparison{ended: ended}).due())
}
