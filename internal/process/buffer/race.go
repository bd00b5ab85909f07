//go:build race

package buffer

const underRace = true
