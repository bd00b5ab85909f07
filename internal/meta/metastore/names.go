package metastore

import (
	"regexp"

	"github.com/switchyard-log/switchyard/api"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,127}$`)

// CheckName rejects what cannot name a log, a cursor or a node. A name is part of a key, so one with a slash would reach into another's keys.
func CheckName(kind, name string) error {
	if !validName.MatchString(name) {
		return api.Errorf(api.Error_INVALID,
			"%.200q cannot name a %s: use up to 128 letters, digits, dots, dashes and underscores", name, kind)
	}
	return nil
}
