//go:build !linux

package blob

import "time"

func birth(string) (time.Time, error) { return time.Time{}, nil }
