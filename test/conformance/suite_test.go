package conformance

import (
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

var (
	otherDriver = flag.String("driver", "", "a shell command that starts a driver, to check in place of this repository's clients")
	nodeBinary  = flag.String("binary", "", "the nodes' binary, in place of this tree's")
)

// A testCase is one thing that a client must get right.
type testCase struct {
	name string
	run  func(*session)
	// ownNodes is the size of the cluster that the case needs to itself, if it does.
	ownNodes int
	// nodeArgs are further arguments for the nodes of that cluster.
	nodeArgs []string
	layout   *api.Layout
	// inClear is set if the case ends every access token, as a restore does.
	inClear bool
}

var cases = []testCase{
	{name: "basics/batches", run: batchesAreWholeAndInOrder},
	{name: "resend/lost-answer", run: anAppendWhoseAnswerIsLostLandsOnce},
	{name: "resend/late-request", run: aRequestThatArrivesLateDoesNothing},
	{name: "resend/named-writer", run: aNamedWriterGetsItsOldAnswers},
	{name: "resend/next-log", run: noAppendLandsInTwoLogsOfOneName},
	{name: "resend/repeated-divided", run: aLateCopyOfADividedBatchDoesNotLand, ownNodes: 3, inClear: true},
	{name: "resend/repeated-forgotten", run: aCopyThatIsExpiredIsNotSentAsNew, ownNodes: 3, inClear: true},
	{name: "resend/upgraded", run: aWriterBindsItsStreamsOnceTheNodesCan, ownNodes: 3, inClear: true, nodeArgs: []string{"--initial-cluster-version", "3"}},
	{name: "pipeline/stops", run: aPipelineStopsAtItsFirstFailure},
	{name: "pipeline/chain", run: eachSendOfAChainGetsItsOwnAnswer},
	{name: "pipeline/quota", run: onlyOneSendCrossesAQuota},
	{name: "pipeline/next-log", run: aPipelineKeepsToItsLog},
	{name: "flush/shared", run: everyCallerOfAFailedWriterIsTold},
	{name: "flush/abandoned", run: aFlushTellsOfAnAppendThatWasGivenUpOn},
	{name: "flush/replay", run: aFlushLooksPastBatchesThatHadLanded},
	{name: "flush/later-run", run: anIndependentWritersLaterRunIsComparedToo},
	{name: "flush/independent", run: aFlushTellsOfAnIndependentBatch},
	{name: "expiry/replay", run: aForgottenNameIsNotToldThatNothingLanded},
	{name: "expiry/numbers", run: aNamedWriterKeepsItsNumbersPastAnExpiry},
	{name: "expiry/idle", run: anIdleWriterOutlivesTheLogsMemory},
	{name: "expiry/one-name", run: aWriterThatPausesKeepsItsName, ownNodes: 3, inClear: true},
	{name: "expiry/unresolved", run: aForgottenAppendIsNotSentAsNew},
	{name: "expiry/copy", run: func(s *session) { aWriterExpiresInACopyOfItsLog(s, "writer", 1) }},
	{name: "expiry/copy-of-copy", run: func(s *session) { aWriterExpiresInACopyOfItsLog(s, "writer", 2) }},
	{name: "expiry/copy-named", run: func(s *session) { aWriterExpiresInACopyOfItsLog(s, "writer name=w sequence=0", 1) }},
	{name: "fence/deposed", run: aDeposedLeaderKeepsItsAnswersAndGetsNoMore},
	{name: "fence/generations", run: aWriterStaysInItsGeneration},
	{name: "fence/lead", run: noTwoLeadersShareAFence},
	{name: "fence/next-log", run: aCandidateKeepsToItsLog, ownNodes: 3, inClear: true},
	{name: "fence/term-of-deleted-log", run: aTermEndsWithItsLog},
	{name: "fence/term-of-forgotten-log", run: aTermEndsWithItsLog, ownNodes: 3, nodeArgs: []string{"--initial-cluster-version", "3"}},
	{name: "fence/term-of-next-log", run: aTermCountsInTheLogThatItsWriterMovesTo},
	{name: "read/resumes", run: aReadResumesWhereItWas},
	{name: "read/limit", run: aResumedReadKeepsItsLimit},
	{name: "read/next-log", run: aResumedReadKeepsToItsLog},
	{name: "read/compressed", run: aCompressedLogReadsLikeAnyOther, layout: &api.Layout{Compress: api.CompressZstd}},
	{name: "read/damaged-frame", run: aDamagedFrameIsNeverAnEntry, layout: &api.Layout{Compress: api.CompressZstd}, ownNodes: 3, inClear: true},
	{name: "read/impatient", run: aReadOutlastsItsCallersTimeouts},
	{name: "read/clean-end", run: aCleanEndIsNotTheEndOfARead, ownNodes: 3, inClear: true},
	{name: "tags/whole", run: tagsAreKeptAndChosen},
	{name: "tags/progress", run: aShardKnowsHowFarItHasGot},
	{name: "tags/limit", run: aShardsLimitCountsItsOwnEntries},
	{name: "tags/quota", run: aDividedBatchKeepsItsTags},
	{name: "tags/old-cluster", run: anOldClusterRefusesTags, ownNodes: 3, nodeArgs: []string{"--initial-cluster-version", "4"}},
	{name: "trim/reader", run: aReaderIsToldOfATrim},
	{name: "trim/next-log", run: aRetriedTrimSparesTheNextLog},
	{name: "trim/repeated", run: aTrimThatAProxyRepeatsIsMadeOnce, ownNodes: 3, inClear: true},
	{name: "restore/old-answer", run: aRetryGetsItsAnswerFromARestoredCluster, ownNodes: 3, inClear: true},
	{name: "restore/fork", run: aReaderBeyondAForkIsTold, ownNodes: 3, inClear: true},
	{name: "restore/accepted-loss", run: anAcceptedLossIsNotHidden, ownNodes: 4, layout: &api.Layout{Replicas: 1, Nodes: []string{"n4"}}},
	{name: "leave/silent", run: aClientLeavesANodeThatOnlyItCannotReach},
	{name: "leave/frozen", run: aClientLeavesAFrozenNodeWhenTold, ownNodes: 3},
}

// raised is a case only for the clients whose errors are exceptions.
var raised = testCase{name: "read/raised", run: aReadThatHasRaisedNeverEnds}

func TestClients(t *testing.T) {
	t.Parallel()
	type subject struct {
		name   string
		driver driver
		secure bool
	}
	subjects := []subject{
		{"go", goDriver(), false},
		{"go-tls", goDriver(), true},
		{"go-grpc-tls", goDriver(client.WithDialOptions()), true},
		{"python-asyncio", python("asyncio"), false},
		{"python-blocking-tls", python("blocking"), true},
		{"python-asyncio-grpc", python("asyncio --only-grpc"), false},
		{"rust", rust(), false},
		{"rust-tls", rust(), true},
		{"java-tls", java(), true},
	}
	if *otherDriver != "" {
		subjects = []subject{{"driver", program(*otherDriver), false}, {"driver-tls", program(*otherDriver), true}}
	}
	shared := map[bool]*localcluster.Cluster{false: startCluster(t, 3, false), true: startCluster(t, 3, true)}
	for _, c := range append(slices.Clip(cases), raised) {
		for _, subject := range subjects {
			if c.name == raised.name && !strings.HasPrefix(subject.name, "python") && !strings.HasPrefix(subject.name, "java") {
				continue
			}
			t.Run(subject.name+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				if v := newSession(t, c.cluster(t, shared[subject.secure]), subject.driver).judge(c); v != nil {
					t.Fatal(v.text)
				}
			})
		}
	}
}

// cluster returns the shared cluster, or one like it if the case needs its own.
func (c testCase) cluster(t *testing.T, shared *localcluster.Cluster) *localcluster.Cluster {
	if c.ownNodes == 0 {
		return shared
	}
	return startCluster(t, c.ownNodes, shared.Manifest().CA != "" && !c.inClear, c.nodeArgs...)
}

// startCluster starts nodes that do not take a busy machine's pauses for failures. They are not what is tested, so they have no race detector.
func startCluster(t *testing.T, nodes int, secure bool, nodeArgs ...string) *localcluster.Cluster {
	config := localcluster.Config{Binary: *nodeBinary, Nodes: nodes, Secure: secure, NodeArgs: []string{"--least-silence", "2s", "--repair-after", "1h"}}
	config.NodeArgs = append(config.NodeArgs, nodeArgs...)
	if config.Binary == "" {
		config.Binary = localtest.PlainBinary(t)
	}
	return localtest.Start(t, config)
}

func python(arguments string) driver {
	return built("python/.venv/bin/python", "python/tests/conformance_driver.py "+arguments)
}

func rust() driver { return built("clients/rust/target/debug/conformance-driver", "") }

func java() driver { return built("clients/java/target/conformance-driver", "") }

// built is a driver whose executable 'make conformance' makes. As elsewhere, a missing tool skips the test, except in CI.
func built(executable, arguments string) driver {
	return func(t *testing.T) (io.Writer, io.Reader) {
		if _, err := os.Stat(filepath.Join(root, executable)); err != nil && os.Getenv("CI") != "true" {
			t.Skip("run 'make conformance', which makes " + executable)
		}
		return program(executable + " " + arguments)(t)
	}
}

const root = "../.."

// program is the driver that a shell command starts, in the repository's root.
func program(command string) driver {
	return func(t *testing.T) (io.Writer, io.Reader) {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "exec "+command)
		cmd.Dir, cmd.Stderr, cmd.SysProcAttr = root, os.Stderr, localcluster.ChildAttributes()
		commands, answers := must(cmd.StdinPipe())(t), must(cmd.StdoutPipe())(t)
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test has killed it.
		return commands, answers
	}
}
