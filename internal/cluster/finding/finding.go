// Package finding holds everything that a status report can say is wrong.
//
// The part of a node that notices a fault picks a [Kind] from the table in kinds.go, and fills in the facts.
// [Arrange] then turns the findings of all nodes into a list that is short, and whose advice does not conflict.
// docs/runbooks.md has an entry for each [Code].
package finding

import (
	"fmt"
	"strings"
)

// A Code names an entry of the runbooks. Scripts match codes, so a code keeps its meaning from release to release.
type Code string

// A Depth says what can explain a finding.
type Depth int

const (
	// A Cause is always a problem. It may be why nodes seem to be down, as an expired certificate is.
	Cause Depth = iota
	// A Fault has its own remedy, which needs the metadata store. It is a consequence while the store's majority is down.
	Fault
	// A Symptom is a consequence while any node is down, or the store does not answer.
	Symptom
	// A Risk is about what will go wrong, or would at the next fault. It is only ever a warning.
	Risk
)

// A Scope says what sort of thing a finding's subject is.
type Scope string

// These are the scopes. A finding about the whole cluster has no subject.
const (
	Cluster  Scope = "cluster"
	Node     Scope = "node"
	Log      Scope = "log"
	Protocol Scope = "protocol"
	Quota    Scope = "quota"
)

// A Finding is one thing that is wrong, and what to do about it. Nodes send findings to each other, so the fields' names are a format.
type Finding struct {
	Code    Code
	Depth   Depth
	Scope   Scope
	Subject string
	// Detail is a sentence that can be read alone, so it names the subject too.
	Detail string
	Action string
	// After lists the codes whose findings make this action useless or wrong. See [Arrange].
	After []Code `cbor:",omitempty"`
}

// String is the finding as one line.
func (f Finding) String() string {
	if f.Action == "" {
		return f.Detail
	}
	return f.Detail + ": " + f.Action
}

// Lines returns a line for each finding.
func Lines(findings []Finding) (lines []string) {
	for _, f := range findings {
		lines = append(lines, f.String())
	}
	return lines
}

// A Kind is one row of the table: a sentence under a code. A code has several kinds if the facts or the action can differ.
type Kind struct {
	// template's Detail and Action are formats whose verbs all have an index, since both are given every fact.
	template Finding
}

// kinds has every row of the table.
var kinds []*Kind

func kind(code Code, depth Depth, scope Scope, detail, action string, after ...[]Code) *Kind {
	k := &Kind{Finding{Code: code, Depth: depth, Scope: scope, Detail: detail, Action: action}}
	for _, codes := range after {
		k.template.After = append(k.template.After, codes...)
	}
	kinds = append(kinds, k)
	return k
}

// With makes a finding of this kind. The first fact is the subject, unless the finding is about the whole cluster.
func (k *Kind) With(facts ...any) Finding {
	f := k.template
	if f.Scope != Cluster {
		f.Subject = fmt.Sprint(facts[0])
	}
	f.Detail, f.Action = fill(f.Detail, facts), fill(f.Action, facts)
	return f
}

// Only is [Kind.With] for a caller that returns a list.
func (k *Kind) Only(facts ...any) []Finding { return []Finding{k.With(facts...)} }

func fill(format string, facts []any) string {
	if !strings.Contains(format, "%") {
		return format
	}
	return strings.ReplaceAll(fmt.Sprintf(format, facts...), "\n", "; ")
}
