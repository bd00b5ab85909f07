//go:build !race

package buffer

const underRace = false
