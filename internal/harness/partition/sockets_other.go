//go:build !linux

package partition

import "errors"

func findSockets([]addressPair) (map[string]addressPair, error) { return nil, errors.ErrUnsupported }
