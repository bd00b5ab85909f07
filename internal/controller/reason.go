package controller

import (
	"strings"

	"github.com/switchyard-log/switchyard/internal/chain"
)

// Kinds are the classes of handover, which unlike its reasons are few and fixed.
var Kinds = []string{"swap", "full", "stopping", "retiring", "upkeep", "failure"}

// Kind returns the class of a handover. Upkeep is any that was wished for and is no swap.
func Kind(origin chain.Origin) string {
	for _, kind := range Kinds {
		if origin.Reason == kind || strings.HasSuffix(origin.Reason, " was "+kind) {
			return kind
		}
	}
	if origin.Wish != 0 {
		return "upkeep"
	}
	return "failure"
}
