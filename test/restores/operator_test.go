package restores

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// The first nodes are the initialMembers of every restore, so any others join one that has begun.
	initialMembers = 3
	// maxAttempts is how often the operator restores before concluding that the advice goes in circles.
	maxAttempts = 15
	// hesitation is how long the status must advise a loss before the operator accepts it. Accepting too soon must be safe too.
	hesitation = 2 * time.Second
)

// An operator carries out one restore. It knows where each disk and backup came from, but uses that only to answer what it is asked.
type operator struct {
	*story
	*inputs
	expectation
	// prefersLive makes it choose the live history if a question offers that, although it set out with another's disks.
	prefersLive bool

	// id is the latest attempt's.
	id            string
	from          string
	ignore        []string
	takesDetached bool
	// questions counts the refusals that it has answered.
	questions int
}

// restore returns once every log serves.
func (o *operator) restore() {
	cutShort, after := o.interrupted, time.Duration(o.rand.IntN(40)*o.rand.IntN(40))*time.Millisecond
	for range maxAttempts {
		o.Kill()
		if !o.prepare() {
			continue
		}
		said := o.startAll()
		if cutShort {
			time.Sleep(after)
			o.tell("the restore is cut short after %v", after)
			cutShort = false
		} else if o.attend(said) {
			return
		}
	}
	o.t.Fatal("stuck: the advice leads to no restore")
}

func (o *operator) flags() (args []string) {
	if o.backup != nil {
		args = append(args, o.backup.file)
	}
	for _, a := range o.named {
		args = append(args, "--archive", a.url())
	}
	if o.from != "" {
		args = append(args, "--from", o.from)
	}
	if o.takesDetached {
		args = append(args, "--from", "detached")
	}
	for _, id := range o.ignore {
		args = append(args, "--ignore", id)
	}
	return args
}

func (o *operator) restoreOn(node *localcluster.Process) (string, error) {
	return o.try(append([]string{"metadata", "restore", "--id", o.id, "--name", node.Name, "--dir", node.Dir}, o.flags()...)...)
}

// prepare runs 'metadata restore' on each disk. It reports false if it has had to answer a refusal.
func (o *operator) prepare() bool {
	o.id = localcluster.NewRestoreID()
	o.tell("$ metadata restore --id %s %s", o.id, strings.Join(o.flags(), " "))
	for _, wanted := range []bool{true, false} {
		for _, d := range o.disks {
			if o.isWanted(d) != wanted {
				continue
			}
			if refusal, err := o.restoreOn(d.node); err != nil {
				require.True(o.t, o.answer(refusal, d), "stuck: a refusal has no advice to follow: %v", err)
				return false
			}
		}
	}
	return true
}

func (o *operator) isWanted(d *disk) bool {
	return d.of != nil && d.movedTo == "" && d.of.history == o.want.history
}

// startAll starts the nodes, and returns a function that gives the lines which they have logged since.
func (o *operator) startAll() (said func() []string) {
	output := func(d *disk) string {
		content, err := os.ReadFile(d.node.Log)
		require.NoError(o.t, err)
		return string(content)
	}
	before := map[*disk]int{}
	for _, d := range o.disks {
		before[d] = len(output(d))
		o.start(d.node, initialMembers)
	}
	o.dial()
	return func() (lines []string) {
		for _, d := range o.disks {
			lines = slices.AppendSeq(lines, strings.Lines(output(d)[before[d]:]))
		}
		return lines
	}
}

// findings returns what the status says is wrong. It fails unless every node that runs is up, and every log serves.
func (s *story) findings() ([]string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	defer cancel()
	status, err := s.client.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("stuck: there is no status: %w", err)
	}
	found := slices.Concat(status.Problems, status.Consequences)
	up := slices.DeleteFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.State != "up" })
	serving := slices.DeleteFunc(status.Logs, func(l *api.LogSummary) bool { return !l.Status.GetServing() })
	if len(up) < len(s.running()) || len(s.pasts) > 0 && len(serving) < len(logs) {
		err = fmt.Errorf("stuck: %d nodes are up, %d logs serve, and the status says %q", len(up), len(serving), found)
	}
	return found, err
}

var (
	question    = regexp.MustCompile(`metadata restore' again|move that directory away|restore without it|leave one of them out|another --from|gone on without the data directory`)
	attemptID   = regexp.MustCompile(`If (\w+) was an earlier attempt`)
	otherDisks  = regexp.MustCompile(`the other disks are of (\w+),.* --from (\w+) to go on from the other disks`)
	ownerID     = regexp.MustCompile(`cluster (\w+) owns`)
	shownID     = regexp.MustCompile(`is of history (\w+)`)
	vouchAdvice = regexp.MustCompile(`switchyard node vouch (n\d)`)
	lossAdvice  = regexp.MustCompile(`switchyard (log accept-loss \w+ --from [^'\n]+)`)
	logAdvice   = regexp.MustCompile(`switchyard (log confirm \w+)`)
	// A founder whose disk turns out to be an older copy loses its part of the new store.
	lostMember = regexp.MustCompile(`the metadata member on n\d is held back: its data directory does not hold its data`)
)

// attend follows the advice of a restore that runs. It reports false if that is to restore again.
func (o *operator) attend(said func() []string) (serves bool) {
	advised, unasked := map[string]time.Time{}, time.Now()
	due := func(advice string) bool {
		since, before := advised[advice]
		if before && time.Since(since) < hesitation {
			return false
		}
		advised[advice] = time.Now()
		return before
	}
	o.await(func() error {
		running := len(o.running()) // A node says why it ends before it does.
		found, err := o.findings()
		// The status withdraws a question about detached segments if what answers next leads to them, and the nodes' logs do not say so.
		mayPass := func(text string) bool { return strings.Contains(text, "is of history detached") }
		texts := slices.Concat(found, slices.DeleteFunc(said(), mayPass))
		if !slices.ContainsFunc(found, mayPass) {
			unasked = time.Now()
		} else if o.lossless && time.Since(unasked) < patience/4 {
			return fmt.Errorf("stuck: the status says %q", found)
		}
		if slices.ContainsFunc(texts, func(text string) bool { return o.answer(text, nil) }) {
			return nil
		}
		if running < len(o.disks) {
			o.t.Fatal("stuck: a node has ended with no advice to follow")
		}
		if len(lostMember.FindAllString(fmt.Sprint(found), -1)) > initialMembers/2 && !o.lossless {
			o.tell("the new store is lost too: %q", found)
			return nil
		}
		recovering := strings.Contains(fmt.Sprint(found), "was restored")
		for _, text := range found {
			if strings.Contains(text, "switchyard migrate LOG --to quorum") && !o.lossless && !recovering && due("migrate") {
				o.leaveEtcd()
			} else if advice := logAdvice.FindStringSubmatch(text); advice != nil {
				_, _ = o.do(strings.Fields(advice[1])...) // If this or the others fail, the status says so again.
			} else if advice := lossAdvice.FindStringSubmatch(text); !o.vouch(text) && advice != nil && !o.lossless && due(advice[1]) {
				o.tell("the status says: %s", text)
				o.acceptLoss(advice[1])
			}
		}
		if err == nil && (lossAdvice.MatchString(fmt.Sprint(found)) || strings.Contains(fmt.Sprint(found), "switchyard migrate")) {
			err = fmt.Errorf("stuck: the status says %q", found)
		}
		serves = err == nil
		return err
	})
	return serves
}

// vouch gives the operator's word for the disks that a text names, if that word is true.
func (o *operator) vouch(text string) (vouched bool) {
	for _, advice := range vouchAdvice.FindAllStringSubmatch(text, -1) {
		if slices.ContainsFunc(o.disks, func(d *disk) bool { return d.node.Name == advice[1] && d.of == o.want && d.movedTo == "" }) {
			_, _ = o.do("node", "vouch", advice[1])
			vouched = true
		}
	}
	return vouched
}

// leaveEtcd does not wait for the moves, which may first need an accepted loss.
func (o *operator) leaveEtcd() {
	for _, log := range logs {
		_, _ = o.do("migrate", log, "--to", "quorum", "--timeout", "1s")
	}
}

func (o *operator) acceptLoss(dryRun string) {
	output, _ := o.do(strings.Fields(dryRun)...)
	for _, advice := range lossAdvice.FindAllStringSubmatch(output, -1) {
		_, _ = o.do(strings.Fields(advice[1])...)
	}
}

// acceptLostCopies follows the advice for a sealed segment whose last copy was on a disk that has been moved away.
// Repair finds that only once an empty disk stands in its place. The audit checks that the entries are still on that disk.
func (o *operator) acceptLostCopies(text string) {
	movedAway := slices.ContainsFunc(o.disks, func(d *disk) bool { return d.movedTo != "" })
	if advice := lossAdvice.FindStringSubmatch(text); advice != nil && !o.lossless && movedAway && strings.Contains(text, "cannot copy") {
		o.tell("the status says: %s", text)
		o.acceptLoss(advice[1])
	}
}

// answer changes the inputs or the flags as a text advises, and reports whether the text was such a question.
// The disk is the one that 'metadata restore' has refused, if the text is that command's.
func (o *operator) answer(text string, refused *disk) bool {
	says := func(words string) bool { return strings.Contains(text, words) }
	for _, d := range o.disks {
		if refused == nil && says("move that directory away") && says("the data directory of "+d.node.Name) || says("gone on without the data directory "+d.node.Dir) {
			refused = d
		}
	}
	if !question.MatchString(text) {
		return false
	}
	o.tell("the restore says: %s", text)
	require.False(o.t, o.plain, "refused: the inputs are of one past")
	o.Kill()
	o.questions++
	if o.prefersLive && o.questions == 1 && says(o.live.history) && o.live.history != o.want.history && o.live.follows(o.want) {
		o.tell("the operator now wants %s", o.live.name)
		o.want, o.lossless = o.live, false
	}

	attempt, others := attemptID.FindStringSubmatch(text), otherDisks.FindStringSubmatch(text)
	switch {
	case says("restore without it"):
		o.backup = nil
	case attempt != nil && refused != nil && o.isWanted(refused):
		o.from = attempt[1]
	case says("gone on without") && refused.of == o.want:
		for _, d := range o.disks {
			if d.of != o.want {
				o.moveAway(d)
			}
		}
	case says("directory away") && refused != nil:
		o.moveAway(refused)
	case says("move away any data directory that has the history which you do not want"), says("leave one of them out"):
		for _, d := range o.disks {
			if d.of != nil && (!o.want.follows(d.of) || d.of != o.want && says(d.node.Name)) {
				o.moveAway(d)
			}
		}
		if o.backup != nil && !o.want.follows(o.backup.of) {
			o.backup = nil
		}
	case others != nil && others[1] == o.want.history:
		o.from = others[2]
	case says("--ignore ID"):
		for _, shown := range shownID.FindAllStringSubmatch(text, -1) {
			if shown[1] == "detached" && o.prefersLive && o.live != o.want && o.live.history == o.want.history && o.live.follows(o.want) {
				o.takesDetached = true // It knows that its disks are older copies.
			} else if shown[1] == "detached" && !slices.ContainsFunc(o.pasts, func(p *past) bool { return p.history == o.want.history && !o.want.follows(p) }) {
				o.takesDetached = true // It knows that the history has only one past.
			} else if o.want.cameThrough(shown[1]) {
				o.from = o.want.history
			} else {
				o.ignore = append(o.ignore, shown[1])
			}
		}
	case says("--from"):
		o.from = o.want.history
	default:
		return false
	}
	return true
}

// moveAway leaves an empty directory in a disk's place.
func (o *operator) moveAway(d *disk) {
	o.tell("the operator moves away %v", d)
	if d.movedTo == "" {
		d.movedTo = filepath.Join(o.Dir(), fmt.Sprint("moved-", len(o.pasts), "-", d.node.Name))
		o.copyDir(d.node.Dir, d.movedTo)
	}
	require.NoError(o.t, d.node.Wipe())
}

// replaceMissingMachines starts an empty one in the place of each, so that the next chapter has them all.
func (o *operator) replaceMissingMachines() {
	for _, node := range o.Nodes()[len(o.disks):] {
		_, err := o.restoreOn(node)
		require.NoError(o.t, err)
		o.start(node, initialMembers)
	}
	for _, log := range logs {
		o.must("log", "confirm", log)
	}
}

// takeArchives names each owner in turn, if there are several.
func (s *story) takeArchives() error {
	bounds, err := s.client.Log(logs[0]).Bounds(s.bounded())
	if err != nil {
		return err
	}
	s.takers = append(s.takers, bounds.ClusterId)
	output, err := s.do("metadata", "take-archives", "--yes")
	if owner := ownerID.FindStringSubmatch(output); err != nil && owner != nil {
		_, _ = s.do("metadata", "take-archives", "--yes", "--from", owner[1])
	}
	return err
}

// settle waits until the running cluster is healthy. One that is not the live cluster leaves the archives to their owner.
func (s *story) settle(live bool) { s.settleBy(live, func(string) {}) }

// settleBy is [story.settle] with a function that may act on each finding.
func (s *story) settleBy(live bool, act func(finding string)) {
	s.await(func() error {
		found, err := s.findings()
		for _, text := range found {
			act(text)
		}
		aboutOwner := func(text string) bool { return strings.Contains(text, "metadata take-archives") }
		if !live {
			found = slices.DeleteFunc(found, aboutOwner)
		} else if slices.ContainsFunc(found, aboutOwner) {
			_ = s.takeArchives()
		}
		if err == nil && len(found) > 0 {
			err = fmt.Errorf("stuck: the status says %q", found)
		}
		return err
	})
}
