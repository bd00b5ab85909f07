package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheRecordOfAnAPIServerShowsWhatAWatchGotWrong(t *testing.T) {
	for want, watch := range map[string]func(saw func(version int64, listed bool)){
		"":                        func(saw func(int64, bool)) { saw(2, false); saw(9, true) },
		"missed version 2":        func(saw func(int64, bool)) { saw(3, false) },
		"never reached version 3": func(saw func(int64, bool)) { saw(2, false) },
		"got version 2 after 2":   func(saw func(int64, bool)) { saw(2, false); saw(2, false); saw(3, false) },
		"got version 3 only after": func(saw func(int64, bool)) {
			saw(2, false)
			time.Sleep(staleAfter + 1)
			saw(3, true)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := new(apiRecord)
			r.begin("a fault")
			r.request()(2, nil)
			r.request()(3, nil)
			for other := 1; other < watchers; other++ {
				r.saw(other, 3, true)
			}
			watch(func(version int64, listed bool) { r.saw(0, version, listed) })
			if _, err := r.judge(); want == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, want)
			}
		})
	}
}
