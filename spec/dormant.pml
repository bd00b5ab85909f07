/*
 * A log that costs nothing while it is idle. The code is internal/log/sequencer/dormant.go, and journal/dormant-logs.md says where that differs.
 *
 * The sequencer on node A goes dormant. It keeps a stub, and spills its deduplication table to a file that it need not sync.
 * The standby on node B and a follower's node stop asking it. Its next append wakes it, in the same segment.
 * If A is lost, B takes over when the log is next used, or else in the background.
 *
 * There is no metadata store here, so whatever holds also holds while that is down. The loglet keeps the contract that
 * quorum.pml shows, and B's begin is one step, which successor.pml justifies. Each BUG_ switch plants a mistake.
 */

#include "promises.pml"

bool fence_holds = true;     /* nothing from an old leader lands after the fence was raised */
bool time_rises = true;      /* an entry's time is never below the last one's */
bool follower_hears = true;  /* a follower gets every acknowledged entry, without another append */
bool gets_sealed = true;     /* a segment that has lost a node reaches the repairer, though nobody uses its log */

#define A 0
#define B 1
#define NOWHERE 9

/* The two appends, as members of a set. The new leader's raises the fence above the old leader's. */
#define OLD_LEADER 1
#define NEW_LEADER 2

mtype = { Prepared, Open, Dormant, Waking, Closed, Lost, Asking, Told, Parked };

/* The open segment. holds[n] is the set of appends in its first n batches. */
byte holds[4], written, last_time;
bool sealed;

/* A's stub, which stays in memory, and what it drops. The table includes the decisions in flight. */
mtype state = Open;
byte commit, stub_time;
byte table;
bool fenced, loading;
byte spill, spill_at = NOWHERE;

/* B has the table as of standby_at. It rests once it has been told that the log is dormant. */
mtype standby = Prepared;
byte standby_at, boundary = NOWHERE, standby_table, landed_at_b;
bool resting, has_successor = true;

/* The clients. A gateway sends what is waiting again and again, until it is answered. */
byte waiting, acknowledged;
byte sends = 3, sleeps = 2;

/* A notice says that a node has woken the log, or begun it. The node's heartbeats count those, so a listener misses none. */
bool notice[2];
mtype follower = Asking;
byte seen, target = A;
bool may_park = true;

/* Once it is calm, nothing happens that need not. The background's turn comes only when all else has been done. */
bool calm, background;

#define size(set) (contains(set, 0) + contains(set, 1))
#define serving   (state == Open || state == Dormant || state == Waking)
#define tail_at_b (boundary + size(landed_at_b))

#ifdef FOLLOWER
#define in_use (waiting != 0 || follower == Asking)
#define announce(node) notice[node] = true
#else
#define in_use (waiting != 0)
#define announce(node) skip
#endif

#ifdef BUG_SLEEPS_IN_FLIGHT
#define may_sleep true
#else
#define may_sleep (written == commit)
#endif

inline answer(append) { waiting = waiting & ~append }

inline decide(append) {
	if
	:: (table & append) || append == OLD_LEADER && fenced ->
		/* A duplicate or a refusal. Its answer waits for a commit too. */
		if
		:: written == commit && !sealed -> answer(append)
		:: else
		fi
	:: else ->
		promise(at_most_once, !(holds[written] & append));
		promise(fence_holds, !(holds[written] & NEW_LEADER));
		holds[written + 1] = holds[written] | append;
		written++;
		table = table | append;
		fenced = fenced || append == NEW_LEADER;
		if /* The clock may have gone back. */
		:: stub_time = 1
		:: skip
		fi;
		promise(time_rises, stub_time >= last_time);
		last_time = stub_time
	fi
}

inline sleep() {
	sleeps--;
	state = Dormant;
	if
	:: spill = holds[commit]; spill_at = commit
	:: spill = 0; spill_at = NOWHERE /* It fails its checksum. */
	:: skip                          /* The write is lost, and an earlier spill is still there. */
	fi;
	table = 0;
	fenced = false;
#ifdef BUG_STUB_LACKS_TIME
	stub_time = 0;
#endif
#ifdef BUG_GIVES_UP_SUCCESSOR
	has_successor = false;
#endif
}

inline load() {
	if
#ifdef BUG_ANY_SPILL
	:: spill_at != NOWHERE -> table = spill
#else
	:: spill_at == commit -> table = spill
#endif
	:: else -> table = holds[commit] /* by a replay */
	fi;
#ifndef BUG_SPILL_LACKS_FENCE
	fenced = (table & NEW_LEADER) != 0;
#endif
	state = Open
}

active proctype Sequencer() {
end:	do
	:: atomic { state == Open && (waiting & OLD_LEADER) && (!sealed && written == commit || !(table & OLD_LEADER) && !fenced) -> decide(OLD_LEADER) }
	:: atomic { state == Open && (waiting & NEW_LEADER) && (!sealed && written == commit || !(table & NEW_LEADER)) -> decide(NEW_LEADER) }
	:: d_step {
		serving && commit < written && !sealed ->
		commit++;
		promise(fixed_position, commit <= boundary);
		acknowledged = max(acknowledged, commit);
		answer(holds[commit])
	}
	:: d_step { state == Open && sealed && waiting != 0 -> state = Closed }

	:: atomic { !calm && state == Open && sleeps > 0 && may_sleep -> sleep() }
	:: d_step { state == Dormant && waiting != 0 -> state = Waking; loading = true; announce(A) }
	:: d_step {
		loading -> loading = false;
		if
#ifdef BUG_WAKES_AFTER_CLOSE
		:: state != Lost -> load()
#else
		:: state == Waking -> load()
#endif
		:: else
		fi
	}

	:: d_step { !calm && state != Lost -> state = Lost; notice[A] = false }
#ifdef BUG_STUB_FROM_CHAIN
	/* The node has dropped the stub too, and makes another because the chain still names it. */
	:: d_step { !calm && state == Closed -> state = Dormant }
#endif
#ifdef BUG_REPLICAS_FORGET_SEAL
	/* They drop their state of an idle copy along with its file. */
	:: d_step { !calm && state == Dormant && sealed -> sealed = false }
#endif
	od
}

inline decide_at_b(append) {
	if
	:: (standby_table & append) || append == OLD_LEADER && (standby_table & NEW_LEADER)
	:: else ->
		promise(at_most_once, !((holds[boundary] | landed_at_b) & append));
		promise(fence_holds, !((holds[boundary] | landed_at_b) & NEW_LEADER));
		standby_table = standby_table | append;
		landed_at_b = landed_at_b | append;
		acknowledged = tail_at_b
	fi;
	answer(append)
}

#ifdef BUG_ONLY_WHEN_USED
#define must_take_over (state == Lost && in_use)
#else
#define must_take_over (state == Lost && (in_use || background))
#endif

active proctype Standby() {
end:	do
	:: d_step { !calm && boundary == NOWHERE && serving -> standby_at = commit; resting = state == Dormant }

	/* Unless it is calm, B may take over at any time: for a false alarm, a swap, a drain, or a roll that retention wants. */
	:: atomic {
		boundary == NOWHERE && has_successor && (!calm || must_take_over) ->
		if
		:: state != Lost -> state = Closed; boundary = commit
		:: sealed = true; boundary = commit
		:: sealed = true; boundary = written
#ifdef BUG_TRUSTS_REST
		:: resting -> sealed = true; boundary = standby_at
#endif
		fi;
		promise(fixed_position, commit <= boundary)
	}
	:: d_step {
		standby == Prepared && boundary != NOWHERE ->
		standby_table = holds[boundary]; /* Its own spill, and a replay of the rest. */
#ifdef BUG_RESTING_TABLE_IS_CURRENT
		standby_table = holds[(resting -> standby_at : boundary)];
#endif
		standby = Open;
#ifndef BUG_BEGIN_IS_NO_NOTICE
		announce(B);
#endif
	}
	:: d_step { standby == Open && (waiting & OLD_LEADER) -> decide_at_b(OLD_LEADER) }
	:: d_step { standby == Open && (waiting & NEW_LEADER) -> decide_at_b(NEW_LEADER) }
	od
}

active proctype Clients() {
end:	do
	:: d_step { !calm && sends > 0 -> sends--; waiting = waiting | OLD_LEADER }
	:: d_step { !calm && sends > 0 -> sends--; waiting = waiting | NEW_LEADER }
	od
}

#ifdef FOLLOWER
/* The answer that the log is dormant may be overtaken by the notice that it has woken. */
active proctype Follower() {
end:	do
	:: d_step { follower == Asking && target == A && serving && seen < commit -> seen = commit }
	:: d_step { follower == Asking && target == A && state == Dormant && seen == commit -> follower = Told; may_park = true }
	:: d_step { follower == Asking && target == A && !serving && standby == Open -> target = B }
	:: d_step { follower == Asking && target == B && seen < tail_at_b -> seen = tail_at_b }
#ifdef BUG_PARKS_AFTER_NOTICE
	:: d_step { follower == Told -> follower = Parked }
#else
	:: d_step { follower == Told -> follower = (may_park -> Parked : Asking) }
#endif
	:: d_step {
		notice[A] || notice[B] ->
		if
		:: notice[A] -> notice[A] = false
		:: else -> notice[B] = false; target = B
		fi;
		may_park = false;
		follower = (follower == Parked -> Asking : follower)
	}
#ifdef BUG_NOTICE_SENT_ONCE
	:: d_step { !calm && notice[A] -> notice[A] = false }
#endif
#ifndef BUG_PARKED_IGNORES_LOSS
	:: d_step { follower == Parked && state == Lost -> follower = Asking }
#endif
	od
}
#else
/* A tail check does not wake the log. The stub answers it, after a round like any other. */
active proctype TailCheck() {
	byte needed;
end:	d_step { !calm -> needed = acknowledged };
#ifdef BUG_TAIL_FROM_STUB
end_round: serving && (!sealed || state == Dormant);
#else
end_round: serving && !sealed;
#endif
end_answer: d_step { serving -> promise(tail_covers, commit >= needed); needed = 0 }
}
#endif

active proctype Judge() {
	calm = true;
	atomic {
		timeout ->
		promise(resumes, waiting == 0);
#ifdef FOLLOWER
		promise(follower_hears, seen >= acknowledged);
#endif
#ifdef GOAL
		/* The log has slept twice, lost its spill, and taken both appends in one segment. */
		promise(unreached, !(sleeps == 0 && spill_at == NOWHERE && state == Open && commit == 2 && boundary == NOWHERE));
#endif
		background = true
	};
	timeout -> promise(gets_sealed, state != Lost || standby == Open || !has_successor)
}
