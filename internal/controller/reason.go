package controller

import "strings"

// Kinds are the classes of handover, which unlike its reasons are few and fixed.
var Kinds = []string{"swap", "full", "stopping", "retiring", "failure"}

// Kind returns the class of a handover's reason.
func Kind(reason string) string {
	for _, kind := range Kinds {
		if reason == kind || strings.HasSuffix(reason, " was "+kind) {
			return kind
		}
	}
	return "failure"
}
