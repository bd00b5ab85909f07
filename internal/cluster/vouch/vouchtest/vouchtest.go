// Package vouchtest stands in for a node's witness in tests whose disks are never older copies.
package vouchtest

import (
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/loop"
)

// Trusting keeps no evidence. So it neither vouches for a copy nor refutes a disk, and nothing waits for it.
// It serves as a replica's witness, and as an engine's guard.
type Trusting struct{}

func (Trusting) Vouched(_, _ uint64) bool                         { return false }
func (Trusting) Complete(_, _ uint64) bool                        { return false }
func (Trusting) Unrefuted(uint64, []string, int) bool             { return true }
func (Trusting) Wake()                                            {}
func (Trusting) WhenWitnessed(acknowledge func())                 { acknowledge() }
func (Trusting) HasWitnesses() bool                               { return false }
func (Trusting) NextCount() uint64                                { return 0 }
func (Trusting) Covers(uint64) bool                               { return true }
func (Trusting) LatestBoot(string, uint64) uint64                 { return 0 }
func (Trusting) Machines() (own uint32, relied []uint32)          { return 0, nil }
func (Trusting) Compared([]string) bool                           { return true }
func (Trusting) Intact([]string) bool                             { return true }
func (Trusting) ProvenUpToRestore() bool                          { return true }
func (Trusting) Rival() string                                    { return "" }
func (Trusting) RequireVersion(*loop.Task, version.Version) error { return nil }
func (Trusting) RequiredVersion() version.Version                 { return 0 }
