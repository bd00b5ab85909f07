package finding

// This file is the table. A row gives the code, the depth, the scope, what is wrong, what to do, and then the codes
// that take precedence over that action. Tests hold the rows to their callers, to the runbooks and to the alerts.

// These sets of codes take precedence over other advice.
var (
	// Nothing can be swapped, repaired or retired without the metadata store.
	storeDown  = []Code{"STORE_NO_MAJORITY", "STORE_FULL", "STORE_REFUSING", "STORE_SILENT", "STORE_UNVERIFIED"}
	diskBroken = []Code{"DISK_BAD", "DISK_FULL"}
	nodeBroken = []Code{"NODE_DOWN", "DISK_BAD", "LINK_DOWN"}
	// A member that is not running is why the other members cannot call it, so this code also takes precedence at other nodes.
	memberWaiting = []Code{"DISK_UNVERIFIED"}
	// A swap does not help a log that cannot open a segment.
	logStuck = []Code{"ENTRIES_MISSING", "HANDOVER_STUCK"}
	// A log has one swap at a time, so a second would call off the first.
	swapping = []Code{"SWAP_FAILING", "SWAP_PENDING"}
	// Waiting does not finish a repair that cannot be made.
	repairStuck = []Code{"ENTRIES_MISSING", "ARCHIVE_DAMAGED", "NO_SPARE_NODE", "REPAIR_FAILING"}
	// A node that runs and is only kept out still has its copies.
	keptOut = []Code{"NODE_LATE", "NODE_OUTDATED"}
)

// Several rows share each of these.
const (
	downFor         = "node %[1]s has been down for %[2]v"
	heldBack        = "the %[2]s on %[1]s is held back: %[3]s"
	storeSilent     = "the metadata store does not answer, so no log can be swapped or repaired"
	etcdFilling     = "etcd at %[1]s has used over %[2]d%% of its quota of %[3]s, and takes no writes once it is full"
	cannotOpen      = "log %[1]q has needed a new segment for %[2]v, and %[3]s cannot open one: %[4]v"
	underReplicated = "%[1]d segments are under-replicated, with %[2]s to repair"
	cannotCopy      = "%[4]s cannot copy positions %[2]d to %[3]d of log %[1]q: %[5]v"
	archiveDamaged  = "positions %[2]d to %[3]d of log %[1]q are damaged or out of reach in the archive%[4]s"
	noticeGiven     = "a cluster that runs on copies of this one's disks has given notice that it will delete segments of log %[1]q from %[2]s"
	readOnlyUpTo    = "log %[1]q was restored, and is read-only up to position %[2]d, because %[3]s"

	orAcceptLoss  = "or if they are gone for good see 'switchyard log accept-loss %[1]s --from %[2]d --to %[3]d'"
	seeOwnEtcd    = `as "Your own etcd" in docs/production.md shows`
	newAuthority  = `move to a new one, as "Certificates" in the security guide shows`
	chooseHistory = `see "Choose a history" in docs/restore.md`
	seeGivenUp    = "'switchyard given-up' lists, saves and purges them"
	// EndDispute is the action when two clusters claim one archive. Errors give it too.
	EndDispute = "stop the cluster that is the copy, and run 'switchyard metadata take-archives' in the other"
)

// These are about nodes, and the network between them.
var (
	NodeDown = kind("NODE_DOWN", Fault, Node,
		downFor,
		"start it again, or retire it if it is gone for good", keptOut)
	NodeDownAndNeeded = kind("NODE_DOWN", Fault, Node,
		downFor,
		"start it again", keptOut)
	NodeDownWithoutSpare = kind("NODE_DOWN", Fault, Node,
		downFor,
		"start it again, or if it is gone for good add a node and then retire it", keptOut)
	NodeDownAndDrained = kind("NODE_DOWN", Fault, Node,
		downFor+", and is drained",
		"start it again when its maintenance is done")
	NodeReplaced = kind("NODE_REPLACED", Risk, Node,
		downFor+", and nothing depends on it any more",
		"start it again, or retire it if it is gone for good")
	NodeDrained = kind("NODE_DRAINED", Risk, Node,
		"node %[1]s is drained until %[2]s, so it gets no work and its copies wait for it",
		"once it is back from its maintenance, run 'switchyard node undrain %[1]s'")
	NodeJoining = kind("NODE_STARTING", Symptom, Node,
		"node %[1]s is starting, and has not yet joined the cluster",
		"wait for it, and see its log if that lasts", storeDown)
	NodeUnchecked = kind("NODE_STARTING", Symptom, Node,
		"node %[1]s has not yet checked that it still has its copies",
		"wait for that", storeDown)
	MemberComparing = kind("NODE_STARTING", Symptom, Node,
		"the %[2]s on %[1]s is held back until it has compared its log with the others'",
		"wait for that", storeDown)
	NodeUnresponsive = kind("NODE_UNRESPONSIVE", Cause, Node,
		"node %[1]s answers pings but not questions",
		"see its log, and restart it if that lasts")
	NodeUnrecorded = kind("NODE_UNRECORDED", Fault, Node,
		"%[1]s takes no copies until a majority of %[2]s have recorded it",
		"start or retire those that are down")
	NodeMoved = kind("NODE_MOVED", Cause, Node,
		"node %[1]s has moved from %[2]s to %[3]s, and finds no majority of the metadata store",
		"if other nodes have moved too, give each --join with the new addresses")
	LinkDown = kind("LINK_DOWN", Cause, Node,
		"nodes %[1]s and %[2]s cannot connect",
		"check the network, the addresses and the certificates between them")
	LookupFailed = kind("DNS_FAILED", Cause, Node,
		"node %[1]s cannot find the address of node %[2]s (%[3]v)",
		"check its name servers, and that host name")
	ClockOff = kind("CLOCK_SKEW", Fault, Node,
		"the clock of node %[1]s is %[2]v %[3]s the majority's",
		"set it with NTP")
	ClocksApart = kind("CLOCKS_DISAGREE", Fault, Cluster,
		"the clocks of the nodes that answer are %[1]v apart, and no majority agrees, so retention by age may wait",
		"set the clocks with NTP")
)

// These are about disks, and about noticing that a disk has been rolled back.
var (
	DiskBad = kind("DISK_BAD", Cause, Node,
		"the disk of node %[1]s is bad, as %[2]s, so its work moves to other nodes, if there are any to spare",
		"replace the disk, or retire the node")
	DiskFull = kind("DISK_FULL", Fault, Node,
		"node %[1]s gets no new segments: the disk is nearly full",
		"trim a log or add a node")
	DiskErred = kind("DISK_ERRORS", Fault, Node,
		"node %[1]s gets no new segments for now, after %[2]s",
		"check its disk")
	CopiesUnreadable = kind("DISK_ERRORS", Fault, Node,
		"node %[1]s cannot read %[2]d of its copies, such as %016[3]x (%[4]v)",
		"check its disk, and replace it if that lasts", diskBroken)
	ManifestUnsaved = kind("DISK_ERRORS", Fault, Node,
		"%[1]s cannot save the manifest that a restore would need: %[2]v",
		"check its disk", diskBroken)
	CountUnsaved = kind("DISK_ERRORS", Cause, Node,
		"an older copy of the data directory of %[1]s would go unnoticed (%[2]v)",
		"check its disk", diskBroken)
	DiskUnverified = kind("DISK_UNVERIFIED", Fault, Node,
		heldBack,
		"start the nodes that are down; if they are gone, and if you know that its disk is not an older copy: switchyard node vouch %[1]s")
	MoveUnconfirmed = kind("DISK_UNVERIFIED", Fault, Node,
		heldBack,
		"start the nodes that are down; if most have moved, power off the old machine for good, and then: switchyard node vouch %[1]s")
	VouchNeeded = kind("VOUCH_NEEDED", Cause, Cluster,
		"%[1]s restarted, and only %[2]s could rule out an older disk",
		"bring back %[2]s, or if no disk was put back, run 'switchyard node vouch --all%[3]s'")
	WitnessUnused = kind("WITNESS_UNUSED", Risk, Node,
		"the witness %[1]s has no vote, because the loss of one zone would then take two of four voters",
		"give it a zone of its own, or add a second witness in another zone")
	WitnessesChanging = kind("WITNESSES_MISSING", Symptom, Node,
		"%[1]s is still changing the nodes that keep its count",
		"wait for that, and bring back any node that is down")
	WitnessesMissing = kind("WITNESSES_MISSING", Symptom, Node,
		"%[1]s has acknowledged no append for %[2]v, as fewer than two other nodes keep its count",
		"bring back a third node")
)

// These are about the metadata store, and the members of the two embedded etcd clusters.
var (
	StoreWithoutMajority = kind("STORE_NO_MAJORITY", Cause, Cluster,
		"the metadata store does not answer, because too many nodes are down (%[1]s)",
		`start them, or if they are gone for good see "A lost majority" in docs/restore.md`)
	StoreSilent = kind("STORE_SILENT", Fault, Cluster,
		storeSilent,
		"check its members and the network between them", memberWaiting)
	StoreSilentWithNodesDown = kind("STORE_SILENT", Fault, Cluster,
		storeSilent,
		`deal with the other findings about its nodes and members, or if half of its voters are gone for good see "A lost majority" in docs/restore.md`)
	StoreOutOfReach = kind("STORE_UNREACHABLE", Cause, Node,
		"node %[1]s cannot reach the metadata store, though others can, so it can take over no log",
		"check the network and the certificates between it and the members", diskBroken)
	StoreNeverReached = kind("STORE_NOT_LOADED", Cause, Cluster,
		"this node has not reached the metadata store since it started, so it cannot check access tokens",
		"start the nodes that are down, which 'switchyard status --as-node CERTS' names")
	StoreRefusing = kind("STORE_REFUSING", Cause, Cluster,
		"%[1]v, so no log can be changed",
		`if it is an etcd of your own, see "Your own etcd" in docs/production.md`)
	StoreUnverified = kind("STORE_UNVERIFIED", Cause, Cluster,
		"no log can be changed until a majority of the nodes confirm that etcd has lost no write",
		"start or retire those that are down, unless their logs say that it has gone back")
	TooManySegments = kind("TOO_MANY_SEGMENTS", Fault, Cluster,
		"the logs have %[1]d segments, and the metadata store is meant for %[2]d",
		"trim or delete those with the most, which 'switchyard log list' shows")
	OwnEtcdFull = kind("STORE_FULL", Cause, Cluster,
		"the metadata store is full: etcd has reached its quota, so no log can be changed or survive a second failover",
		"compact it, defragment it and disarm its alarm, "+seeOwnEtcd)
	OwnEtcdNearlyFull = kind("STORE_FILLING", Cause, Cluster,
		etcdFilling,
		"compact and defragment it, "+seeOwnEtcd)
	OwnEtcdFilling = kind("STORE_FILLING", Risk, Cluster,
		etcdFilling,
		"compact and defragment it, "+seeOwnEtcd)
	OwnEtcdUnmeasured = kind("STORE_FILLING", Risk, Cluster,
		"etcd at %[1]s does not say how full it is (%[2]v)",
		"watch its size yourself, "+seeOwnEtcd)
	MemberDamaged = kind("MEMBER_DAMAGED", Fault, Node,
		"the database of the %[2]s on %[1]s is damaged (%[3]v)",
		"it is replaced once an intact member leads, so bring back any node that is down, and check that disk")
	MemberHeld = kind("MEMBER_STOPPED", Fault, Node,
		heldBack,
		"bring back any node that is down, and see this node's log if that lasts", diskBroken, []Code{"DISK_OTHER_HISTORY"})
	MemberFailed = kind("MEMBER_STOPPED", Fault, Node,
		"%[1]s cannot take part in the etcd protocol: %[2]v",
		"check its disk and its ports", diskBroken)
	MemberIsolated = kind("MEMBER_ISOLATED", Fault, Node,
		"the %[2]s on %[1]s can call no other member (%[3]s: %[4]v)",
		"check its name servers, its certificate and the network", memberWaiting)
	MembersChanging = kind("MEMBERS_SHORT", Symptom, Cluster,
		"of %[1]s's members, %[2]s",
		"wait for the leader to mend that, and bring back any node that is down", storeDown, []Code{"NO_SPARE_MEMBER"})
	MembersWithoutSpare = kind("NO_SPARE_MEMBER", Symptom, Cluster,
		"of %[1]s's members, %[2]s",
		"bring back or retire those that are down, or add one with --join", storeDown)
	EtcdProtocolDown = kind("ETCD_PROTOCOL_DOWN", Fault, Node,
		"the etcd protocol takes no appends, because no majority of its members (%[2]s) answers %[1]s",
		"bring them back, or if they are gone for good move its logs with 'switchyard migrate LOG --to quorum'")
)

// These are about a log's service.
var (
	SequencerLost = kind("SEQUENCER_LOST", Symptom, Log,
		"log %[1]q takes no appends: its sequencer on %[2]s is lost, and no node has taken over yet",
		"if that lasts, bring back the nodes that are down", storeDown, logStuck)
	SequencerRestarted = kind("SEQUENCER_LOST", Symptom, Log,
		"log %[1]q takes no appends: its sequencer was lost when %[2]s restarted, and no node has taken over yet",
		"wait for the takeover", storeDown, logStuck, nodeBroken)
	SequencerCutOff = kind("LOG_UNREACHABLE", Symptom, Log,
		"log %[1]q takes no appends at %[2]s, which cannot reach its sequencer on %[3]s, though %[4]s can",
		"mend that link")
	GatewaysUnserved = kind("LOG_UNREACHABLE", Symptom, Log,
		"log %[1]q takes no appends at %[2]s, though its sequencer on %[3]s is working",
		"check the links between them, and the load")
	CopyCutOff = kind("LOG_UNREACHABLE", Fault, Log,
		"%[2]s cannot reach positions from %[3]d on of log %[1]q, though %[4]s reaches their copy on %[5]s",
		"mend that link")
	LogStopped = kind("LOG_STOPPED", Symptom, Log,
		"log %[1]q does not serve, as %[2]s",
		"if that lasts, swap it to other nodes or another protocol", storeDown, logStuck, nodeBroken, swapping)
	DisksFull = kind("LOG_NO_SPACE", Fault, Log,
		"log %[1]q takes no appends, because the disks of %[2]v are full",
		"trim a log, free some space or add nodes")
	DisksNearlyFull = kind("LOG_NO_SPACE", Fault, Log,
		"log %[1]q takes no appends, because the disks are full but for what is kept for those who store less",
		"trim a log, free some space or add nodes")
	ProtocolFull = kind("LOG_NO_SPACE", Fault, Log,
		"log %[1]q takes no appends, because the %[2]s protocol is full (%[3]s)",
		"trim a log, free some space or swap to another protocol", storeDown)
	LogOverloaded = kind("LOG_OVERLOADED", Fault, Log,
		"log %[1]q cannot keep up, and %[2]s entries wait at the nodes alone",
		"send it less, or swap it from %[3]s to a faster protocol or faster nodes", storeDown, logStuck, swapping)
	GatewaysOverloaded = kind("LOG_OVERLOADED", Fault, Log,
		"appends to log %[1]q queue at %[2]s, though they hardly wait at another node",
		"check the links to its sequencer on %[3]s; if those are sound, send it less", storeDown, logStuck, swapping)
	TableFull = kind("DEDUP_TABLE_FULL", Fault, Log,
		"log %[1]q refuses appends, because its deduplication table is full",
		"have its clients reuse their writers and settle their answers, or run 'switchyard log policy %[1]s' with more --dedup-bytes or a shorter --dedup-window; "+
			"if many logs' tables are large, give the nodes more --memory")
	QuotaReached = kind("QUOTA_REACHED", Risk, Quota,
		"the logs of quota %[1]q refuse appends, because they store %[2]s and may store %[3]s",
		"trim them, or raise the quota")
	ReadFailing = kind("READ_FAILING", Symptom, Log,
		"%[2]s cannot read log %[1]q at position %[3]d (%[4]v)",
		"bring back the nodes that hold it, or mend its archive")
	PinRetired = kind("PIN_UNMET", Risk, Log,
		"log %[1]q is pinned to %[2]s, which takes no segments any more",
		"choose other nodes with 'switchyard swap %[1]s --nodes NODES --pin'", storeDown)
	PinAway = kind("PIN_UNMET", Risk, Log,
		"log %[1]q uses %[2]s in place of the pinned %[3]s",
		"it returns by itself once that is well, unless it shares a zone with another copy")
)

// These are about handovers.
var (
	SwapPending = kind("SWAP_PENDING", Symptom, Log,
		"log %[1]q has not finished its swap to %[2]s",
		"if that lasts, swap it back with 'switchyard swap %[1]s --to %[3]s'", storeDown, []Code{"ENTRIES_MISSING", "SWAP_FAILING"})
	SwapFailing = kind("SWAP_FAILING", Symptom, Log,
		"log %[1]q cannot swap to %[2]s, and stays on %[3]s meanwhile: %[4]v",
		"to call the swap off: switchyard swap %[1]s --to %[3]s", storeDown, []Code{"ENTRIES_MISSING"})
	HandoverStuck = kind("HANDOVER_STUCK", Symptom, Log,
		cannotOpen,
		"bring back the nodes that are down, or swap the log to other nodes or another protocol", storeDown, []Code{"ENTRIES_MISSING", "LOG_NO_SPACE"}, swapping)
	HandoverUndecidable = kind("HANDOVER_STUCK", Symptom, Log,
		cannotOpen,
		"unless those disks can be put back as they were, see 'switchyard log accept-loss %[1]s --from %[5]d'")
	HandoverWithoutArchive = kind("HANDOVER_STUCK", Symptom, Log,
		cannotOpen,
		"mend the way from the nodes to the archive")
	HandoverWithoutHistory = kind("HANDOVER_STUCK", Symptom, Log,
		cannotOpen,
		"bring back the nodes that are down, or if they are gone for good see 'switchyard log accept-loss %[1]s --from %[5]d --to %[6]d'")
	HandoverUnrecorded = kind("HANDOVER_UNRECORDED", Symptom, Log,
		"log %[1]q serves, but cannot fail over again until its last handover is recorded, and %[2]v",
		"check the store's members and their disks", storeDown)
	SealBroken = kind("SEAL_BROKEN", Fault, Protocol,
		"a seal of segment %[2]d of log %[3]q %[4]s, so a failover on protocol %[1]s can lose entries",
		"swap to another protocol, and report this to its authors", storeDown)
)

// These are about the copies of segments, on nodes and in archives.
var (
	UnderReplicated = kind("UNDER_REPLICATED", Symptom, Cluster,
		underReplicated,
		"bring back any node that is down, or wait for the repair", storeDown, repairStuck)
	UnderReplicatedByDrain = kind("UNDER_REPLICATED", Symptom, Cluster,
		underReplicated,
		"bring back the drained node, since its copies wait for it", storeDown, repairStuck)
	NoSpareNode = kind("NO_SPARE_NODE", Fault, Cluster,
		"%[1]d segments cannot be repaired, as only %[2]d nodes take copies",
		"bring back any node that is down, or add a node")
	SealedMissing = kind("ENTRIES_MISSING", Fault, Log,
		"log %[1]q is missing positions %[2]d to %[3]d, because none of their copies answers (%[4]s)",
		"bring one of those nodes back, "+orAcceptLoss)
	OpenMissing = kind("ENTRIES_MISSING", Fault, Log,
		"log %[1]q may be missing positions from %[2]d on, because too few of their copies answer (%[3]s)",
		"bring those nodes back, or if they are gone for good see 'switchyard log accept-loss %[1]s --from %[2]d'", keptOut)
	NotRestored = kind("ENTRIES_MISSING", Fault, Log,
		"log %[1]q is missing positions %[2]d to %[3]d, because its restore found no copy of them",
		"restore and start the node that has one, or mount the archive, "+orAcceptLoss)
	RestoredDamaged = kind("ENTRIES_MISSING", Fault, Log,
		"log %[1]q cannot read positions %[2]d to %[3]d, because the first batch of segment %[4]d is damaged (%[5]s), though what follows may be intact",
		"restore again with a sound copy, "+orAcceptLoss)
	CopyFailing = kind("REPAIR_FAILING", Symptom, Log,
		cannotCopy,
		"check the disks or the archive that they are copied to")
	CopyWithoutArchive = kind("REPAIR_FAILING", Symptom, Log,
		cannotCopy,
		"mend the way from that node to the archive")
	CopyWithoutSource = kind("REPAIR_FAILING", Symptom, Log,
		cannotCopy,
		"bring its copies back, "+orAcceptLoss)
	CopyWithoutRoom = kind("REPAIR_FAILING", Symptom, Log,
		cannotCopy,
		"trim a log, free some space or add a node")
	CopyToForeignArchive = kind("REPAIR_FAILING", Symptom, Log,
		cannotCopy,
		"%[6]s")
	SingleCopy = kind("SINGLE_COPY", Fault, Log,
		"log %[1]q has entries with only one copy, which one lost disk destroys",
		"run 'switchyard swap %[1]s --replicas 3', and wait for the copies", storeDown, logStuck)
	FewerCopies = kind("COPIES_PENDING", Risk, Log,
		"%[2]d older segments of log %[1]q have fewer copies than it has replicas",
		"wait for the copies, which need five nodes to be up")
	TwoZones = kind("TWO_ZONES", Risk, Cluster,
		"the nodes are in only two zones, and the loss of one can stop logs",
		"add a node in a third")
	StoreInOneZone = kind("ZONE_EXPOSED", Symptom, Cluster,
		"the loss of zone %[1]s would stop the metadata store",
		"bring back the nodes of the other zones, and its members move there")
	SegmentsInOneZone = kind("ZONE_EXPOSED", Symptom, Cluster,
		"%[1]d segments have most of their copies in one zone, such as %[2]s",
		"bring back or add nodes in the other zones, and wait for the copies to move")
	ArchiveDamaged = kind("ARCHIVE_DAMAGED", Fault, Log,
		archiveDamaged,
		"%[5]s has the only copy, so see that the nodes reach it, and that its objects %016[6]x.* are intact")
	MirroredArchiveDamaged = kind("ARCHIVE_DAMAGED", Fault, Log,
		archiveDamaged,
		"they will be repaired from the intact copy once every node reaches both %[5]s and %[6]s")
	ArchiveDisputed = kind("ARCHIVE_DISPUTED", Fault, Log,
		noticeGiven+", so neither cluster writes or deletes them there now",
		EndDispute)
	ObjectionUnwritten = kind("ARCHIVE_DISPUTED", Fault, Log,
		noticeGiven+", and no objection can be written there (%[3]v)",
		"stop that cluster")
	ArchiveNotOwned = kind("ARCHIVE_NOT_OWNED", Risk, Cluster,
		"segments that were trimmed or deleted stay in %[1]s, because cluster %[2]s owns them",
		"%[3]s")
	ArchiveDeletionsWait = kind("ARCHIVE_DELETIONS_WAIT", Risk, Cluster,
		"segments that were trimmed or deleted stay in %[1]s, because this cluster cannot tell that it does not run on copies of another's disks",
		"if it is the only cluster with these disks, run 'switchyard metadata take-archives --yes'")
	NodeKeepsGivenUp = kind("GIVEN_UP_COPIES", Risk, Node,
		"node %[1]s has set aside %[2]s of copies that were given up",
		seeGivenUp)
	LogKeepsGivenUp = kind("GIVEN_UP_ENTRIES", Risk, Log,
		"log %[1]q has given up entries, and any copies of those are kept",
		seeGivenUp)
)

// These follow a restore of the metadata store.
var (
	Rebuilding = kind("RESTORE_RUNNING", Fault, Cluster,
		"the metadata store has been restored, and the logs are being rebuilt from their copies",
		"wait for that", []Code{"RESTORE_HISTORY", "RESTORE_FAILING"})
	LogRebuilding = kind("LOG_RESTORING", Fault, Log,
		"log %[1]q is being rebuilt from its copies",
		"wait for that", []Code{"RESTORE_FAILING"})
	LogResuming = kind("LOG_RESTORING", Fault, Log,
		"log %[1]q is about to go on after its restore",
		"wait for that", logStuck)
	HistoryUnchosen = kind("RESTORE_HISTORY", Fault, Log,
		"log %[1]q is not rebuilt, because %[2]s",
		chooseHistory)
	DiskOfOtherHistory = kind("DISK_OTHER_HISTORY", Cause, Node,
		"%[1]s answers for nothing, because %[2]s",
		chooseHistory)
	RebuildFailing = kind("RESTORE_FAILING", Fault, Node,
		"%[1]s cannot rebuild the logs: %[2]v",
		"mend that, and the node tries again")
	ListingFailing = kind("RESTORE_FAILING", Fault, Node,
		"%[1]s cannot list %[2]s: %[3]v",
		"mend that, and the node tries again")
	LogDisabled = kind("LOG_DISABLED", Fault, Log,
		"log %[1]q is disabled, because %[2]s",
		"if you still want it, run 'switchyard log confirm %[1]s', and otherwise delete it")
	RestoredWithoutArchive = kind("LOG_READ_ONLY", Fault, Log,
		readOnlyUpTo,
		"see that every node can read the archive. If it is gone for good, or no longer has any of the log, stop every node and run 'switchyard metadata restore' again with --without-archive %[4]s")
	RestoredUndecided = kind("LOG_READ_ONLY", Fault, Log,
		readOnlyUpTo,
		"if that cannot be put right, see 'switchyard log accept-loss %[1]s --from %[4]d'", keptOut)
	RestoredWithoutMachine = kind("LOG_READ_ONLY", Fault, Log,
		"log %[1]q was restored without one machine, and is read-only, because no copy was found of some entries from position %[2]d on",
		"if neither that machine nor an archive can bring them back, see 'switchyard log accept-loss %[1]s --from %[2]d'", keptOut)
	RestoredWithoutEntries = kind("LOG_READ_ONLY", Fault, Log,
		"log %[1]q was restored, and is read-only, because no copy was found of some entries from position %[2]d on",
		"if they are in an archive, see that every node can read it, and otherwise see 'switchyard log accept-loss %[1]s --from %[2]d'")
	TrimPaused = kind("TRIM_PAUSED", Fault, Log,
		"log %[1]q is not trimmed, since a restore may have set back its policy or lost a cursor",
		"check those, and run 'switchyard log confirm %[1]s'")
	TokensDisabled = kind("TOKENS_DISABLED", Fault, Cluster,
		"%[1]d access tokens come from a backup, and are disabled",
		"start or retire any node that is down; see 'switchyard access list', give the IDs of those that you still want to 'switchyard access confirm', and revoke the others")
	NodesUnadmitted = kind("NODES_NOT_ADMITTED", Cause, Cluster,
		"the restored cluster refuses the certificates of nodes that you have not named",
		"retire any that has left for good, and let the others in with 'switchyard node admit %[1]s'")
	NodeLate = kind("NODE_LATE", Cause, Node,
		"%[1]s is running, but was not given the ID of this restore",
		"unless this cluster is a rehearsal, stop %[1]s, and repeat its 'switchyard metadata restore' with --id %[2]s")
	NodeOutdated = kind("NODE_OUTDATED", Cause, Node,
		"%[1]s is running, but its release is too old for this cluster",
		"start %[1]s with the release that the other nodes run, and accept no loss meanwhile")
	NodeRejoined = kind("NODE_REJOINED", Cause, Node,
		"%[1]s had retired before the restore, so %[2]s refuses its certificate, but others do not",
		"run 'switchyard node retire %[1]s'")
)

// These are about certificates, access tokens and upgrades.
var (
	CertificateExpired = kind("CERTIFICATE_EXPIRY", Cause, Node,
		"the certificate of node %[1]s expired at %[2]s, so it can make no new connection",
		"renew it with 'switchyard certs'")
	CertificateExpires = kind("CERTIFICATE_EXPIRY", Risk, Node,
		"the certificate of node %[1]s expires at %[2]s",
		"renew it with 'switchyard certs'")
	MetadataCertificateExpired = kind("CERTIFICATE_EXPIRY", Cause, Node,
		"a certificate in the --metadata-certs of node %[1]s has expired, so it can make no new connection to etcd",
		"renew tls.crt or ca.crt there")
	MetadataCertificateExpires = kind("CERTIFICATE_EXPIRY", Risk, Node,
		"a certificate in the --metadata-certs of node %[1]s expires at %[2]s",
		"renew tls.crt or ca.crt there")
	CertificateUnreadable = kind("CERTIFICATE_UNREADABLE", Risk, Node,
		"node %[1]s goes on with the certificates that it read last, and could not restart: %[2]v",
		"put ca.crt, tls.crt and tls.key back")
	AuthorityExpired = kind("AUTHORITY_EXPIRY", Cause, Cluster,
		"the authority behind the certificate of node %[1]s has expired, or is not in its ca.crt",
		newAuthority)
	AuthorityExpires = kind("AUTHORITY_EXPIRY", Risk, Cluster,
		"the cluster's certificate authority expires at %[1]s",
		newAuthority)
	TokenExpires = kind("TOKEN_EXPIRY", Risk, Cluster,
		"the access token of %[1]s expires at %[2]s",
		"make its successor with 'switchyard access create'")
	TokensExpire = kind("TOKEN_EXPIRY", Risk, Cluster,
		"the access tokens of %[1]d principals expire within a week, first that of %[2]s at %[3]s",
		"make their successors with 'switchyard access create'")
	Hidden = kind("DETAILS_HIDDEN", Cause, Cluster,
		"something is wrong",
		"an access token that grants metrics shows what")
	UpgradeUnconfirmed = kind("UPGRADE_UNCONFIRMED", Risk, Cluster,
		"the cluster version is %[1]d, and every node supports %[2]d, which some fixes wait for",
		"once you are sure not to go back, run 'switchyard upgrade confirm'")
	UpgradeBlocked = kind("UPGRADE_UNCONFIRMED", Risk, Cluster,
		"the cluster version is %[1]d, and cannot rise to %[2]d yet",
		"%[3]s")
	UpgradeCutShort = kind("UPGRADE_UNCONFIRMED", Risk, Cluster,
		"the cluster version is %[1]d, but a confirmation was cut short, so some nodes refuse older builds already",
		"run the new build on every node, and repeat 'switchyard upgrade confirm'")
	AddingChecksums = kind("STORE_UPGRADING", Symptom, Cluster,
		"metadata that 0.1.0 wrote is being given checksums",
		"wait for that, and bring back any node that is down")
)
