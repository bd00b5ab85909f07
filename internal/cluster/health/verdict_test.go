package health

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

var (
	five = []string{"a", "b", "c", "d", "e"}
	// Node a sequences a segment on a, b and c, and is the only node with work.
	segment = Quorum{Replicas: five[:3], Witnesses: func() int { return 2 }}
)

// promptly is how soon a steady node is lost: a heartbeat is overdue, and the votes cross.
const promptly = beatEvery + minOverdue + time.Millisecond

// A cluster is five nodes with a log in use.
type cluster struct {
	*loop.Task
	*rpctest.Network
	nodes map[string]*Table
	// alarms counts the times that node d has come to take each node for lost.
	alarms map[string]int
}

func inCluster(t *testing.T, body func(*cluster)) {
	looptest.Run(t, func(task *loop.Task) {
		c := &cluster{Task: task, Network: rpctest.New(task.Loop), nodes: map[string]*Table{}, alarms: map[string]int{}}
		for _, name := range five {
			c.nodes[name] = New(c.Join(name), func() Report { return Report{Incarnation: 1} })
			c.nodes[name].SetNodes(five)
		}
		lost := map[string]bool{}
		c.nodes["d"].OnChange(func() {
			for _, p := range c.nodes["d"].All() {
				if p.Lost && !lost[p.Name] {
					c.alarms[p.Name]++
				}
				lost[p.Name] = p.Lost
			}
		})
		task.Every(idleEvery/5, c.nodes["a"].Quicken)
		task.Sleep(idleEvery / 4)
		body(c)
	})
}

// cut loses the frames on some links, each named by its two ends, in both directions.
func (c *cluster) cut(links ...string) {
	c.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
		if !slices.Contains(links, from+to) && !slices.Contains(links, to+from) {
			deliver()
		}
	}
}

// hiccup holds back the frames of a node for a while, and then lets a second pass.
func (c *cluster) hiccup(name string, d time.Duration) {
	end := c.Now().Add(d)
	c.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
		if from == name && c.Now().Before(end) {
			c.After(end.Sub(c.Now()), deliver)
		} else {
			deliver()
		}
	}
	c.Sleep(d + time.Second)
}

func (c *cluster) verdictAt(name string) Verdict {
	return c.nodes[name].Judge("a", 1, time.Time{}, segment)
}

func TestEveryNodeLearnsPromptlyOfTheLossOfAnyOther(t *testing.T) {
	for _, victim := range []string{"a", "e"} {
		inCluster(t, func(c *cluster) {
			c.Isolate(victim)
			c.Sleep(promptly)
			for name, table := range c.nodes {
				for _, p := range table.All() {
					if want := p.Name == victim && name != victim; p.Lost != want {
						t.Errorf("without %s, %s takes %s for lost: %v", victim, name, p.Name, p.Lost)
					}
				}
			}
			if c.Sleep(minTimeout); c.alarms[victim] != 1 || !c.nodes[victim].CutOff() || c.nodes["d"].CutOff() {
				t.Errorf("there were alarms %v, and %s knows that it is cut off: %v", c.alarms, victim, c.nodes[victim].CutOff())
			}
		})
	}
}

func TestOnlyANodeThatTheClusterStillUsesIsUnmet(t *testing.T) {
	for name, test := range map[string]struct{ cut, unmet []string }{
		"no fault":                {},
		"one link":                {[]string{"ab"}, []string{"b"}},
		"all its links but one":   {[]string{"ab", "ac", "ad"}, []string{"b", "c", "d"}},
		"a dead node":             {[]string{"ea", "eb", "ec", "ed"}, nil},
		"a node that is lost":     {[]string{"ea", "eb", "ec"}, nil},
		"a majority that is dead": {[]string{"ac", "ad", "ae", "bc", "bd", "be"}, nil},
	} {
		inCluster(t, func(c *cluster) {
			c.cut(test.cut...)
			c.Sleep(time.Second)
			if unmet := c.nodes["a"].Unmet(); !slices.Equal(unmet, test.unmet) {
				t.Errorf("with %s, a has not met %v", name, unmet)
			}
		})
	}
}

func TestATakeoverDoesNotWaitForTheMostPatientReplica(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.nodes["b"].Get("a").estimator.observe(30*time.Millisecond, c.Now(), false)
		c.Isolate("a")
		c.Sleep(promptly + beatEvery)
		if got := c.verdictAt("d"); got != Replace {
			t.Errorf("the standby's verdict is %v", got)
		}
	})
}

func TestWhoMayReplaceASequencerWithSomeLinksCut(t *testing.T) {
	for name, test := range map[string]struct {
		cut []string
		// want has the verdicts of b, c, d and e.
		want [4]Verdict
	}{
		"only the standby has lost it":         {[]string{"ad"}, [4]Verdict{Keep, Keep, Keep, Keep}},
		"it keeps one replica and a witness":   {[]string{"ab", "ad"}, [4]Verdict{Keep, Keep, Keep, Keep}},
		"it keeps all but its replicas":        {[]string{"ab", "ac"}, [4]Verdict{Replace, Replace, Replace, Replace}},
		"it keeps only a node with no copy":    {[]string{"ab", "ac", "ae"}, [4]Verdict{Replace, Replace, Replace, Replace}},
		"it keeps one replica, and no witness": {[]string{"ac", "ad", "ae"}, [4]Verdict{Replace, Keep, Keep, Keep}},
		"its one replica has no witness":       {[]string{"ab", "cb", "cd", "ce"}, [4]Verdict{Keep, Keep, Replace, Replace}},
		"two nodes are cut off together":       {[]string{"ad", "bd", "cd", "ae", "be", "ce"}, [4]Verdict{Keep, Keep, Unheard, Unheard}},
	} {
		inCluster(t, func(c *cluster) {
			c.cut(test.cut...)
			c.Sleep(2 * minTimeout)
			if got := [4]Verdict{c.verdictAt("b"), c.verdictAt("c"), c.verdictAt("d"), c.verdictAt("e")}; got != test.want {
				t.Errorf("when %s, the verdicts are %v, want %v", name, got, test.want)
			}
		})
	}
}

func TestNobodyIsLostWhileTheConnectionsComeBackOneByOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.Intercept = func(string, string, rpc.Frame, func()) {}
		c.Sleep(3 * time.Second)
		c.cut("ab", "ac", "ad", "ae")
		for range 1000 {
			if c.Sleep(time.Millisecond); c.verdictAt("b") == Replace {
				t.Fatal("b would take over")
			}
		}
		if c.Sleep(maxAbstention); c.alarms["a"] != 1 || len(c.alarms) != 1 || c.verdictAt("b") != Replace {
			t.Errorf("with a still away, the alarms are %v", c.alarms)
		}
	})
}

func TestANodeThatIsOftenLateRaisesOneAlarmAndLaterEarnsTheShortTimeoutAgain(t *testing.T) {
	for _, late := range []time.Duration{3 * promptly / 2, 80 * time.Millisecond} {
		inCluster(t, func(c *cluster) {
			for range 2 * halfLife / time.Second {
				c.hiccup("a", late)
			}
			if c.alarms["a"] != 1 {
				t.Errorf("hiccups of %v raised %d alarms", late, c.alarms["a"])
			}
			c.Sleep(7 * halfLife)
			c.hiccup("a", time.Second) // An outage teaches nothing.
			c.Isolate("a")
			if c.Sleep(promptly); !c.nodes["d"].Get("a").Lost {
				t.Errorf("long after hiccups of %v, the loss is not noticed promptly", late)
			}
		})
	}
}

func TestDelaysThatGrowRaiseTheTimeoutBeforeTheyReachIt(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for delay := minOverdue - beatEvery; delay < maxTimeout/2; delay += delay / 2 {
			for phase := time.Duration(0); phase < beatEvery; phase += beatEvery / 10 {
				c.Sleep(c.UntilBeat(beatEvery) + phase)
				c.hiccup("a", delay)
			}
			if len(c.alarms) > 0 {
				t.Fatalf("a delay of %v was taken for a failure", delay)
			}
		}
	})
}

func TestADistantNodeIsMissedAsPromptlyAsANearOne(t *testing.T) {
	const oneWay = 15 * time.Millisecond
	looptest.Run(t, func(task *loop.Task) {
		network, silent := rpctest.New(task.Loop), ""
		network.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
			if from != silent {
				task.After(oneWay, deliver)
			}
		}
		var table *Table
		for _, name := range five {
			table = New(network.Join(name), func() Report { return Report{Incarnation: 1} })
			table.SetNodes(five)
		}
		task.Sleep(time.Second)
		table.OnChange(func() {
			if silent == "" {
				t.Error("something changed in a calm cluster")
			}
		})
		task.Every(tick, table.Quicken)
		task.Sleep(time.Second)
		silent = "a"
		if task.Sleep(2*oneWay + promptly); !table.Get("a").Lost {
			t.Error("the loss was not noticed")
		}
	})
}

func TestALargeClusterSpacesItsHeartbeats(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		network, names := rpctest.New(task.Loop), []string{}
		for name := 'a'; name <= 'z'; name++ {
			names = append(names, string(name))
		}
		for _, name := range names {
			table := New(network.Join(name), func() Report { return Report{Incarnation: 1} })
			table.SetNodes(names)
			task.Every(tick, table.Quicken)
		}
		task.Sleep(tick)
		frames := 0
		network.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
			if from == "b" {
				frames++
			}
			deliver()
		}
		if task.Sleep(time.Second / 2); frames > 1100 {
			t.Errorf("a node sent %d frames in half a second", frames)
		}
	})
}

func TestNobodyIsLostWithinTheLeastSilence(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for _, table := range c.nodes {
			table.LeastSilence = 5 * time.Second
		}
		if c.hiccup("a", time.Second); c.alarms["a"] != 0 {
			t.Error("a hiccup raised an alarm")
		}
		if c.hiccup("a", 6*time.Second); c.alarms["a"] != 1 {
			t.Error("an outage raised no alarm")
		}
	})
}

func TestNodesWhoseLoopsAreAlwaysLateStillAgreeOnADeadOne(t *testing.T) {
	for _, killed := range []bool{true, false} {
		inCluster(t, func(c *cluster) {
			c.Every(idleEvery/5, c.nodes["b"].Quicken)
			runLate := func(turns int) {
				for range turns {
					looptest.Pause(c.Task, 5*minOverdue)
					c.Sleep(beatEvery)
				}
			}
			runLate(10)
			c.Isolate("a")
			for _, name := range five[1:] {
				if killed {
					c.nodes[name].Broken("a")
				}
			}
			runLate(2 * int(minTimeout/beatEvery))
			for range 20 {
				if runLate(1); c.verdictAt("d") != Replace {
					t.Errorf("killed: %v; the verdict is %v", killed, c.verdictAt("d"))
					return
				}
			}
			if len(c.alarms) != 1 || c.alarms["a"] != 1 {
				t.Errorf("killed: %v; there were alarms %v", killed, c.alarms)
			}
		})
	}
}
