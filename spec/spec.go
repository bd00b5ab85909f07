// Package spec gives the simulator the part of the models that it checks the code against.
package spec

import (
	_ "embed"
	"regexp"
)

//go:embed states.pml
var states string

// A Transition is a change of a sequencer's state.
type Transition struct{ Name, From, To string }

// Transitions returns those that states.pml allows.
func Transitions() map[Transition]bool {
	row := regexp.MustCompile(`(?m)^#define (\w+)\(s\) +transition\(s, (.*), (\w+)\)$`)
	source := regexp.MustCompile(`is\(s, (\w+)\)`)
	allowed := map[Transition]bool{}
	for _, r := range row.FindAllStringSubmatch(states, -1) {
		for _, from := range source.FindAllStringSubmatch(r[2], -1) {
			allowed[Transition{r[1], from[1], r[3]}] = true
		}
	}
	return allowed
}
