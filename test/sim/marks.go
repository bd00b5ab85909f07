package sim

// A Mark is something that a run may reach. They are all seen from outside the
// engine, at its seams, so the shipped code carries no hook for them.
type Mark string

// marks lists them all. A sweep of seeds that misses one has stopped testing it.
var marks []Mark

func mark(text string) Mark {
	marks = append(marks, Mark(text))
	return Mark(text)
}

var (
	Acknowledged  = mark("an append was acknowledged")
	Handover      = mark("a handover")
	SealInFlight  = mark("a seal cut through appends in flight")
	ProtocolSwap  = mark("a handover changed the protocol")
	BornSealed    = mark("a segment opened with a member down")
	EmptySegment  = mark("a segment was sealed empty")
	Ghosts        = mark("a chain left out batches that had been sent")
	Adopted       = mark("a chain took in batches that had not committed")
	TailsDiffer   = mark("two sealers found different tails")
	LowerTailWon  = mark("the lower of two tails won")
	Repaired      = mark("a sealer repaired a replica")
	SelfClosed    = mark("a segment ended at its sequencer's mark, with no seal finished")
	SealFailed    = mark("a seal could not decide")
	HalfDone      = mark("a handover that was left half done was finished")
	Dropped       = mark("a trimmed segment was dropped")
	CursorHeld    = mark("a cursor held a trim back")
	CursorRefused = mark("a cursor lost its race with a trim")
	SlipUndone    = mark("an operator withdrew a trim that a cursor held back")
	Dated         = mark("a segment was dated while some clock was wrong")
	Whole         = mark("a segment was found or made whole")
	Replaced      = mark("a member of a sealed segment was replaced")
	Moved         = mark("a sealed segment moved to another protocol")
	MoveGivenUp   = mark("a move was given up")
	MoveTrimmed   = mark("a segment was dropped while it moved")
	Retired       = mark("a retired machine was destroyed")
	StaleLog      = mark("an append was sent to a log that had been deleted")

	Relayed       = mark("a replica passed a batch on to another")
	RelayBypassed = mark("a sequencer sent a batch that a relay had sent already")

	StandbyTookOver = mark("a standby took over with the successor that it had ready")
	PromotedByOther = mark("a successor's begin was found by a seal, and recorded")
	BeginDropped    = mark("a successor that had sent its begin was dropped")

	SwapLost    = mark("a compare-and-swap lost")
	SwapWonLate = mark("a compare-and-swap won after its caller gave up")
	WatchBroke  = mark("a watch broke")
	DeposedTail = mark("a tail check found the loglet sealed")

	DiedWriting = mark("a node died in the middle of a write")
	DiskFailed  = mark("a write or a sync failed")
	Refuted     = mark("an older disk was refuted")
	OlderPart   = mark("a part of a folder was put back alone")

	EtcdRejoined = mark("a member of the etcd protocol got a new membership for a lesser disk")

	RetryAnswered = mark("a retry got the answer of an earlier attempt")
	Forgotten     = mark("a retry came after its answer was forgotten")
	Expired       = mark("a writer expired")
	LateRequest   = mark("a client's link delivered appends that it had given up on")
	LogRemade     = mark("a writer learned that its log had been deleted")
	TableFull     = mark("a writer was refused for want of room in the table")
	Stopped       = mark("an append was stopped by an earlier one's failure")
	TokenReused   = mark("a token was refused for other bytes")
	WrongTail     = mark("an expected tail was wrong")
	Fenced        = mark("an append was fenced")
	Overtaken     = mark("a reader was refused what had been trimmed")
	NoRoom        = mark("a gateway refused an append")
	Evicted       = mark("a reader that had stalled was evicted")
	ReadByStripes = mark("a follower read by stripes")
	StripeRaced   = mark("two nodes sent a reader the same entries of a stripe")
	GaveUp        = mark("a gateway gave up")

	RebuiltFromBackup = mark("the logs went on after a restore from an old backup")
	RebuiltFromCopies = mark("the logs went on after a restore with no backup")
	RebuiltMoved      = mark("a rebuild found a segment that had moved")
	ReadOnly          = mark("a restored log was held short of what had been acknowledged")
	Disabled          = mark("a restored log was disabled")
	OlderDiskRestored = mark("a restore began with a disk that a witness could refute")
	RebuiltWithoutOne = mark("a restored log went on by itself although one machine was missing")
	UnprovenSaved     = mark("an intact entry was given up, and saved for the operator")
	LossAccepted      = mark("a restored log went on after its loss was accepted")

	MinorityAway  = mark("a minority stayed away in the liveness phase")
	VouchedResume = mark("all lost power, and a minority never came back")

	Endured              = mark("the logs served through a fault that lasted")
	EnduredSeveral       = mark("the logs served with a bad disk and a zone away")
	BackFromCut          = mark("a zone came back from a cut")
	ServedThroughCuts    = mark("the logs served with a random set of links cut")
	ServedThroughOverlap = mark("a log served although a machine was lost during another's restart")
	NeededOperator       = mark("a log waited for an operator, in one of the listed cases")
)

func (w *world) reach(m Mark) { w.result.Reached[m]++ }

func (w *world) reachIf(m Mark, reached bool) {
	if reached {
		w.reach(m)
	}
}
