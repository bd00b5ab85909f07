package finding

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// A Severity says how a report counts a finding.
type Severity string

const (
	// A Problem makes the cluster unhealthy.
	Problem Severity = "problem"
	// A Consequence follows from the problems.
	Consequence Severity = "consequence"
	// A Warning leaves the cluster healthy.
	Warning Severity = "warning"
)

// One fault can hit ten thousand logs. So a report spells out the findings of each code for maxLogs logs, and
// in maxAlike lines, at most. Nodes get the larger number, because each may need a command of its own.
const maxLogs, maxAlike = 3, 16

// An Entry is one line of a report: a finding, or a group that stands for the further findings of a code.
type Entry struct {
	Finding
	Severity Severity
	// Subjects is the finding's subject, if it has one, or all those of a group.
	Subjects []string
}

// Arrange makes a report's entries. It drops what several nodes have reported, groups the findings of one code,
// and withdraws the advice that another finding contradicts.
//
// Suppose that a log does not serve while the metadata store is down. The usual advice is to swap the log, and no
// swap can work. The log's finding has the store's code in its After, so its action becomes a pointer to that finding.
//
// It calls breathe for each finding, so that a long list does not hold up the loop.
func Arrange(breathe func(int), problems, consequences, warnings []Finding) (entries []Entry) {
	lists := [][]Finding{problems, consequences, warnings}
	present := index(breathe, problems, consequences)
	for i, findings := range lists {
		for _, e := range group(breathe, findings, present.advise) {
			e.Severity = []Severity{Problem, Consequence, Warning}[i]
			entries = append(entries, e)
		}
	}
	return entries
}

// Summarize returns the lines of some findings, grouped as in a report.
func Summarize(breathe func(int), findings []Finding) (lines []string) {
	for _, e := range group(breathe, findings, func(f *Finding) string { return f.Action }) {
		lines = append(lines, e.String())
	}
	return lines
}

type topic struct {
	code    Code
	subject string
}

// A presence has the first finding of each code about each subject, and under the empty subject the first about any.
type presence map[topic]*Finding

func index(breathe func(int), lists ...[]Finding) presence {
	p := presence{}
	for _, findings := range slices.Backward(lists) {
		for i, f := range slices.Backward(findings) {
			breathe(i)
			p[topic{f.Code, f.Subject}], p[topic{code: f.Code}] = &findings[i], &findings[i]
		}
	}
	return p
}

// blocker returns the finding that must be dealt with before f, if there is one. One log does not block another, nor as a rule one node another.
func (p presence) blocker(f *Finding) *Finding {
	for _, code := range f.After {
		other := p[topic{code: code}]
		if other != nil && other.Scope == f.Scope && !slices.Contains(memberWaiting, code) {
			other = p[topic{code, f.Subject}]
		}
		if other != nil {
			return other
		}
	}
	return nil
}

// advise returns a finding's action, or a pointer to the finding whose action comes first.
func (p presence) advise(f *Finding) string {
	first := f
	for range kinds { // The table has no cycle, but the findings of two builds together might.
		next := p.blocker(first)
		if next == nil {
			break
		}
		first = next
	}
	if first == f {
		return f.Action
	}
	return "first deal with " + strings.TrimSpace(string(first.Code)+" "+first.Subject)
}

// group puts the findings of each code together, in the order in which the codes first appear.
func group(breathe func(int), findings []Finding, advise func(*Finding) string) (entries []Entry) {
	var groups []*alike
	byCode, seen := map[Code]*alike{}, map[[2]string]bool{}
	for i := range findings {
		breathe(i)
		f := &findings[i]
		line := [2]string{f.Detail, f.Action}
		if seen[line] {
			continue
		}
		if seen[line] = true; byCode[f.Code] == nil {
			byCode[f.Code] = &alike{subjects: map[string]bool{}}
			groups = append(groups, byCode[f.Code])
		}
		byCode[f.Code].add(*f, advise(f))
	}
	for _, a := range groups {
		if entries = append(entries, a.shown...); a.more > 0 {
			entries = append(entries, a.summary())
		}
	}
	return entries
}

// An alike holds the findings of one code: those that are spelled out, with their subjects, and one entry for all the others.
type alike struct {
	shown    []Entry
	subjects map[string]bool
	others   Entry
	more     int
}

func (a *alike) add(f Finding, action string) {
	f.Action = action
	e := &a.others
	if len(a.shown) < maxAlike && (f.Scope != Log && f.Scope != Quota || len(a.subjects) < maxLogs || a.subjects[f.Subject]) {
		a.shown, a.subjects[f.Subject] = append(a.shown, Entry{Finding: f}), true
		e = &a.shown[len(a.shown)-1]
	} else if a.more++; a.more == 1 {
		e.Finding = f
	} else if e.Action != action {
		e.Action = "deal with those above, and the next are shown"
	}
	if f.Subject != "" {
		e.Subjects = append(e.Subjects, f.Subject)
	}
}

// summary is the entry for the findings that are not spelled out. A single one takes no more room as it is.
func (a *alike) summary() Entry {
	others := a.others
	if a.more == 1 {
		return others
	}
	slices.Sort(others.Subjects)
	others.Subjects = slices.Compact(others.Subjects)
	others.Subject, others.Detail = "", fmt.Sprintf("there are %s more like that", humanize.Comma(int64(a.more)))
	if n := len(others.Subjects); n > maxLogs {
		others.Detail += fmt.Sprintf(", about %s and others", strings.Join(others.Subjects[:maxLogs], ", "))
	} else if n > 0 {
		others.Detail += ", about " + strings.Join(others.Subjects, ", ")
	}
	return others
}
