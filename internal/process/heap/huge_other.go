//go:build !linux

package heap

import "context"

// KeepHuge does nothing on this system.
func KeepHuge(context.Context, func() bool) {}
