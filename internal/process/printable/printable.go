// Package printable keeps text that another principal has chosen from steering a terminal.
package printable

import (
	"strconv"
	"strings"
	"unicode"
)

// Escape spells out whatever a terminal would not show as text, tabs and line ends included.
func Escape(text string) string {
	var b strings.Builder
	for _, r := range text { // A byte that is no UTF-8 becomes the replacement character.
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}
