package replica_test

// A correction that could change a command's verdict waits for the operator. A tally's commands are conditional if they begin with "if".

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// awaitQuestion returns the replicas' question, which must list exactly some commands.
func (db *database) awaitQuestion(commands ...string) *replica.Question {
	db.Helper()
	q, err := replica.Asked(db.ctx, db.config.Log)
	for errors.Is(err, replica.ErrNoQuestion) {
		q, err = replica.Asked(db.ctx, db.config.Log)
	}
	require.NoError(db, err)
	var listed []string
	for _, c := range q.Commands {
		listed = append(listed, c.Description)
	}
	require.Equal(db, commands, listed)
	return q
}

func (m member) requireSilent() {
	m.db.Helper()
	require.ErrorIs(m.db, m.ReadStale(func() {}), replica.ErrRecovering)
}

func TestAReplicaKeepsItsStateAndListsTheCommandsBehindASkip(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{CommandVersion: 7})
		d := &disk{tally: new(tally)}
		m := db.startDisk("d", d)
		mistake := db.append(command("if before"), command("if skipped"), command("add")) + 1
		behind := db.append(slices.Repeat([][]byte{command("if behind")}, 600)...)
		require.Equal(t, 603, m.count())

		listed := slices.Repeat([]string{"if behind"}, 600)
		correction := db.skip(mistake, mistake+1)
		db.append(command("if later"))
		q := db.awaitQuestion(listed...)
		require.Equal(t, []uint64{correction, behind}, []uint64{q.Correction, q.Commands[0].Position})
		m.requireSilent()
		running, err := replica.Running(db.ctx, db.config.Log)
		require.NoError(t, err)
		require.Equal(t, map[string]uint64{"d": 7}, running)

		// Neither a restart nor a busy log ends the question.
		m.Close()
		require.EqualValues(t, 603, d.count)
		db.append(slices.Repeat([][]byte{[]byte("a stray line")}, 300)...)
		restarted := db.startLater("d", d)
		db.awaitQuestion(listed...)
		db.append(slices.Repeat([][]byte{[]byte("a stray line")}, 300)...)
		require.NoError(t, db.awaitQuestion(listed...).Accept(db.ctx))
		db.requireAlike(603, restarted(), db.start(new(tally)))
		require.Equal(t, 1, d.corrections)
	})
}

func TestConsentCoversNoLaterCorrection(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		first := db.append(command("add"), command("if a"), command("add"), command("if b"), command("if c"))
		db.skip(first+2, first+3)
		stale := db.awaitQuestion("if b", "if c")
		db.skip(first, first+1)
		require.NoError(t, stale.Accept(db.ctx))
		db.awaitQuestion("if a", "if b", "if c")
		m.requireSilent()

		db.skip(first+3, first+4) // The operator leaves one of the listed commands out.
		require.NoError(t, db.awaitQuestion("if a", "if c").Accept(db.ctx))
		db.requireAlike(2, m, db.start(new(tally)))
	})
}

// Replicas have reported from beyond the first skip, but never obeyed it.
func TestASkipThatIsTakenBackAndThenRevivedIsAskedAbout(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		first := db.append(command("add"), command("if a"))
		mistake := db.skip(first, first+1)
		db.awaitQuestion("if a")
		withdrawal := db.skip(mistake, mistake+1)
		db.append(command("if b"))
		require.Equal(t, 3, m.count())
		db.awaitReportBeyond(withdrawal)

		db.skip(withdrawal, withdrawal+1)
		require.NoError(t, db.awaitQuestion("if a", "if b").Accept(db.ctx))
		db.requireAlike(2, m, db.start(new(tally)))
	})
}

func (db *database) awaitReportBeyond(position uint64) {
	db.await("a report", func() bool {
		names, _ := replica.AppliedBy(db.ctx, db.config.Log, position)
		return len(names) > 0
	})
}

func TestACorrectionThatAnOlderReplicaHasObeyedIsReplayedWithoutAQuestion(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		first := db.append(command("add"), command("if a"))
		db.append(fmt.Appendf([]byte("\xffSR\x05"), `{"Omit":[{"From":%d,"To":%d}],"Dated":true}`, first, first+1)) // as an older release wrote it
		db.reportAs(fmt.Sprintf(`{"Name": "older", "Version": 9, "Position": %d}`, db.append(replica.CheckEntry())+1))
		require.Equal(t, 1, db.start(new(tally)).count())
	})
}

func TestEveryCommandOfAMachineThatNamesNoConditionsIsListed(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		r, err := replica.Start(db.ctx, struct{ replica.StateMachine[uint64] }{new(tally)}, db.config)
		require.NoError(t, err)
		defer r.Close()
		first := db.append(command("add"), command("add\x00"))
		db.skip(first, first+1)
		require.NoError(t, db.awaitQuestion(`"add\x00"`).Accept(db.ctx))
		require.NoError(t, r.Sync(db.ctx))
	})
}

func TestCommandsBehindALossAreListed(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	db.append(command("if before"))
	db.expose()
	db.append(command("add"))
	db.secure()
	db.append(command("add"), command("if behind"))
	require.NotEmpty(t, db.lose())
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	db.vouchOnceAlike(1)
	started := db.startLater("d", &disk{tally: new(tally)})
	require.NoError(t, db.awaitQuestion("if behind").Accept(db.ctx))
	db.requireAlike(3, started(), db.start(new(tally)))
}

// No replica can have applied such a command, since the gap was there before it.
func TestACommandThatLandsBehindALostEndIsNotListed(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	db.append(command("add"))
	db.expose()
	db.append(command("add"))
	require.NotEmpty(t, db.lose())
	db.config.Log = db.nodes.Client().Log(db.config.Log.Name()) // The log has forgotten its writers.
	db.append(command("if late"))
	db.vouchOnceAlike(1)
	require.Equal(t, 2, db.start(new(tally)).count())
}

func TestAskingWhoRunsAppendsNothingToALogThatIsNoDatabase(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		last := db.append([]byte("an order"))
		running, err := replica.Running(db.ctx, db.config.Log)
		require.NoError(t, err)
		require.Empty(t, running)
		tail, err := db.config.Log.Tail(db.ctx)
		require.NoError(t, err)
		require.Equal(t, last+1, tail)
	})
}

// Readers have seen what the command came to without the skipped entry.
func TestTakingBackASkipThatWasObeyedListsTheCommandsBehindItsEntry(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		first := db.append(command("add"), command("if a"))
		mistake := db.skip(first, first+1)
		require.NoError(t, db.awaitQuestion("if a").Accept(db.ctx))
		require.Equal(t, 1, m.count())
		db.append(command("if b"))

		db.skip(mistake, mistake+1)
		require.NoError(t, db.awaitQuestion("if a", "if b").Accept(db.ctx))
		db.requireAlike(3, m, db.start(new(tally)))
	})
}

func TestACommandBehindALostEndIsListedForALaterCorrection(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	first := db.append(command("add"))
	db.expose()
	db.append(command("add"))
	require.NotEmpty(t, db.lose())
	db.config.Log = db.nodes.Client().Log(db.config.Log.Name()) // The log has forgotten its writers.
	db.append(command("if late"))
	db.vouchOnceAlike(1)
	m := db.start(new(tally))
	db.append(command("if later"))
	require.Equal(t, 3, m.count())

	db.skip(first, first+1)
	require.NoError(t, db.awaitQuestion("if late", "if later").Accept(db.ctx))
	require.Equal(t, 2, m.count())
}

// The replicas hold the only copies of two commands, so a restart would be no way out.
func TestAQuestionEndsIfTheLogLosesItsCorrection(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	a, b := db.startAs("a", new(tally)), db.startAs("b", new(tally))
	db.expose()
	first := db.append(command("add"), command("if a"))
	db.requireAlike(2, a, b)
	db.skip(first, first+1)
	db.awaitQuestion("if a")
	db.await("both ask", func() bool {
		running, _ := replica.Running(db.ctx, db.config.Log)
		return len(running) == 2
	})

	require.NotEmpty(t, db.lose())
	db.vouchOnceAlike(2)
	db.awaitServing(a, b)
	db.requireAlike(2, a, b, db.start(new(tally)))
}

// Replicas that decide at once each append a correction, of which only the first counts.
func TestAQuestionIsFoundWhenOnlyAVoidCorrectionIsAmongTheLastEntries(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		db.start(new(tally))
		first := db.append(command("add"), command("if a"))
		correction := fmt.Appendf(nil, "\xffSR\x05"+`{"Omit":[{"From":%d,"To":%d}],"MadeAt":%d}`, first, first+1, first+2)
		db.append(correction, correction)
		db.awaitQuestion("if a")
		db.append(slices.Repeat([][]byte{[]byte("a stray line")}, 230)...)
		for range 30 {
			db.append([]byte("a stray line"))
			db.awaitQuestion("if a")
		}
	})
}
