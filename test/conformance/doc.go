// Package conformance checks any client against real nodes under faults. README.md has the protocol by which it drives one.
package conformance
