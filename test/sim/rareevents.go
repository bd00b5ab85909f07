package sim

// A RareEvent is something that a run may reach. They are all seen from outside the
// engine, at its seams, so the shipped code carries no hook for them.
type RareEvent string

// rareEvents lists them all. A sweep of seeds that misses one has stopped testing it.
var rareEvents []RareEvent

func rareEvent(text string) RareEvent {
	rareEvents = append(rareEvents, RareEvent(text))
	return RareEvent(text)
}

var (
	Acknowledged  = rareEvent("an append was acknowledged")
	Handover      = rareEvent("a handover")
	SealInFlight  = rareEvent("a seal cut through appends in flight")
	ProtocolSwap  = rareEvent("a handover changed the protocol")
	StartedSealed = rareEvent("a segment opened with a member down")
	EmptySegment  = rareEvent("a segment was sealed empty")
	Ghosts        = rareEvent("a chain left out batches that had been sent")
	Adopted       = rareEvent("a chain took in batches that had not committed")
	BroughtCopies = rareEvent("a disk that joined a restore kept copies which the chains may lack")
	OpenedBare    = rareEvent("a successor was opened that had no files yet")
	ToldEarly     = rareEvent("a seal told of its tail, and then failed")
	TailsDiffer   = rareEvent("two sealers found different tails")
	LowerTailWon  = rareEvent("the lower of two tails won")
	Repaired      = rareEvent("a sealer repaired a replica")
	SelfClosed    = rareEvent("a segment ended at its sequencer's commit point, with no seal finished")
	SealFailed    = rareEvent("a seal could not decide")
	HalfDone      = rareEvent("a handover that was left half done was finished")
	Dropped       = rareEvent("a trimmed segment was dropped")
	CursorHeld    = rareEvent("a cursor held a trim back")
	CursorRefused = rareEvent("a cursor lost its race with a trim")
	SlipUndone    = rareEvent("an operator withdrew a trim that a cursor held back")
	Dated         = rareEvent("a segment was dated while some clock was wrong")
	Whole         = rareEvent("a segment was found or made whole")
	Replaced      = rareEvent("a member of a sealed segment was replaced")
	Moved         = rareEvent("a sealed segment moved to another protocol")
	MoveGivenUp   = rareEvent("a move was given up")
	MoveTrimmed   = rareEvent("a segment was dropped while it moved")
	Retired       = rareEvent("a retired machine was destroyed")
	Drained       = rareEvent("a node was drained for maintenance")
	StaleLog      = rareEvent("an append was sent to a log that had been deleted")

	Relayed        = rareEvent("a replica passed a batch on to another")
	WitnessesAsked = rareEvent("a replica was late, and the others were asked for firm acknowledgements")
	RelayBypassed  = rareEvent("a sequencer sent a batch that a relay had sent already")

	StandbyTookOver = rareEvent("a standby took over with the successor that it had ready")
	PromotedByOther = rareEvent("a successor's begin was found by a seal, and recorded")
	BeginDropped    = rareEvent("a successor that had sent its begin was dropped")

	SwapLost    = rareEvent("a compare-and-swap lost")
	SwapWonLate = rareEvent("a compare-and-swap won after its caller gave up")
	WatchBroke  = rareEvent("a watch broke")
	DeposedTail = rareEvent("a tail check found the loglet sealed")

	DiedWriting = rareEvent("a node died in the middle of a write")
	DiskFailed  = rareEvent("a write or a sync failed")
	Refuted     = rareEvent("an older disk was refuted")
	OlderPart   = rareEvent("a part of a directory was put back alone")

	EtcdRejoined = rareEvent("a member of the etcd protocol got a new membership for a lesser disk")

	RetryAnswered  = rareEvent("a retry got the answer of an earlier attempt")
	Forgotten      = rareEvent("a retry came after its answer was forgotten")
	Expired        = rareEvent("a writer expired")
	LateRequest    = rareEvent("a client's link delivered appends that it had given up on")
	LogRemade      = rareEvent("a writer learned that its log had been deleted")
	TableFull      = rareEvent("a writer was refused for want of room in the table")
	FullAtRest     = rareEvent("a table was full while its log had a quota, and no other writer")
	Stopped        = rareEvent("an append was stopped by an earlier one's failure")
	TokenReused    = rareEvent("a token was refused for other bytes")
	WrongTail      = rareEvent("an expected tail was wrong")
	Fenced         = rareEvent("an append was fenced")
	Overtaken      = rareEvent("a reader was refused what had been trimmed")
	NoRoom         = rareEvent("a gateway refused an append")
	Evicted        = rareEvent("a reader that had stalled was evicted")
	ReadByStripes  = rareEvent("a follower read by stripes")
	Filtered       = rareEvent("a reader was sent only the entries of its tags")
	ReadFrame      = rareEvent("a reader was sent compressed entries")
	ShardByStripes = rareEvent("a reader of some tags followed by stripes")
	ShareMoved     = rareEvent("a reader took a share of its stripes from a node")
	GaveUp         = rareEvent("a gateway gave up")

	RebuiltFromBackup = rareEvent("the logs went on after a restore from an old backup")
	RebuiltFromCopies = rareEvent("the logs went on after a restore with no backup")
	RebuiltMoved      = rareEvent("a rebuild found a segment that had moved")
	ReadOnly          = rareEvent("a restored log was left in recovery short of what had been acknowledged")
	Disabled          = rareEvent("a restored log was disabled")
	OlderDiskRestored = rareEvent("a restore began with a disk that a witness could refute")
	VanishedRestored  = rareEvent("a restore began with a disk whose copies had vanished")
	RebuiltWithoutOne = rareEvent("a restored log went on by itself although one machine was missing")
	UnprovenSaved     = rareEvent("an intact entry was given up, and saved for the operator")
	LossAccepted      = rareEvent("a restored log went on after its loss was accepted")

	MinorityAway  = rareEvent("a minority stayed away in the liveness phase")
	VouchedByHand = rareEvent("an operator vouched for a node, as the status advised")
	VouchedResume = rareEvent("all lost power, and a minority never came back")

	Endured              = rareEvent("the logs served through a fault that lasted")
	EnduredSeveral       = rareEvent("the logs served with a bad disk and a zone away")
	BackFromCut          = rareEvent("a zone came back from a cut")
	ServedThroughCuts    = rareEvent("the logs served with a random set of links cut")
	ServedThroughOverlap = rareEvent("a log served although a machine was lost during another's restart")
	NeededOperator       = rareEvent("a log waited for an operator, in one of the listed cases")
)

func (w *world) reach(m RareEvent) { w.result.Reached[m]++ }

func (w *world) reachIf(m RareEvent, reached bool) {
	if reached {
		w.reach(m)
	}
}
