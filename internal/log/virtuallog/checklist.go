package virtuallog

import (
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// A Checklist lets a check of every log, such as a status report makes, take time only for the logs that might fail it.
// A log that has passed is left out until it is stirred or its chain changes, or until the check's premise does.
type Checklist struct {
	logs    *Logs
	premise string
	// due has the logs that have not passed under the premise. It is nil before the first visit.
	due map[string]*Log
}

// NewChecklist returns one on which every log is due.
func (ls *Logs) NewChecklist() *Checklist {
	c := &Checklist{logs: ls}
	ls.checklists = append(ls.checklists, c)
	return c
}

// Add makes a log due.
func (c *Checklist) Add(log *Log) {
	if c.logs.Get(log.Name()) == log && c.due != nil {
		c.due[log.Name()] = log
	} else if c.due[log.Name()] == log {
		delete(c.due, log.Name())
	}
}

func (ls *Logs) recheck(log *Log) {
	for _, c := range ls.checklists {
		c.Add(log)
	}
}

// Visit checks the logs that are due, in order of name, and gives the loop back now and then. The premise must
// describe all that a pass depends on beside the log itself. A log that time alone could make fail must not pass.
func (c *Checklist) Visit(t *loop.Task, premise string, check func(*Log) (passed bool)) {
	if c.due == nil || premise != c.premise {
		c.premise, c.due = premise, maps.Clone(c.logs.logs)
	}
	due := c.due // If another visit changes the premise meanwhile, this one's passes do not count under that.
	for i, log := range ByName(due) {
		if t.Breathe(i); !log.Deleted && check(log) && !log.Awake() {
			delete(due, log.Name())
		}
	}
}

// ByName lists some logs in order of name.
func ByName(logs map[string]*Log) []*Log {
	sorted := make([]*Log, 0, len(logs))
	for _, name := range slices.Sorted(maps.Keys(logs)) {
		sorted = append(sorted, logs[name])
	}
	return sorted
}
