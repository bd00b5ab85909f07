package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A tagList is the values of a flag that may be repeated. They are decimal, even with a leading zero.
type tagList []uint64

func (l *tagList) Set(text string) error {
	tag, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("a tag is a whole number from 0 to 18446744073709551615")
	}
	*l = append(*l, tag)
	return nil
}

func (l *tagList) String() string { return strings.Trim(fmt.Sprint([]uint64(*l)), "[]") }

func (*tagList) Type() string { return "number" }
