package client

import "slices"

// A ChangeOption modifies a call that changes how a log is kept.
type ChangeOption int

// Confirmed accepts what a change destroys or puts at risk. Without it, such a
// change fails with [ErrUnconfirmed], whose message says what would be lost.
const Confirmed ChangeOption = 1

func confirmed(options []ChangeOption) bool { return slices.Contains(options, Confirmed) }
