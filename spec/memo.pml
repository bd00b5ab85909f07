/*
 * When a restarted voter of three may vote. The code is internal/cluster/memo and members/memo.go.
 *
 * The voter has one disk, of which one copy may be taken and put back any number of times, and two
 * machines, each with a memo. Its two peers are intact, and either may be out of reach at any step.
 * Raft is reduced to this: a write commits on the voter and one peer, and a loss is the voter voting
 * with a peer while neither has the last write. Counts reach the peers only where a rule says so,
 * which is the worst case of their lag.
 *
 * MEMORY_GOES_BACK reverts a machine with its memory, and TRUE_VOUCH lets an operator vouch for a disk
 * that has the last write. Each loses a write with memos. With NO_MEMO neither does, until PAUSES lets
 * a process be paused where it would have been restarted. So a restart is as safe as a pause.
 */

#include "promises.pml"

#define RUNS   4
#define WRITES 2

typedef Disk { byte runs; byte latest; byte wrote };     /* its incarnations, the last of those, and its last write */
typedef Memo { bool kept; bool whole; byte latest; byte wrote };

Disk disk, copy, asleep;
Memo memo[2], older[2];
bool copied, has_older, paused;
byte has[2], heard[2]; /* each peer's last write, and the incarnations whose counts it has saved */
bool up, votes, recalled, older_votes;
byte machine, starts, last;

#define add(set, i) set = (set) | only(i)
#define agrees(p) ((heard[p] & ~disk.runs) == 0)

#if defined(NO_MEMO)
#define reaches(m) false
#else
#define reaches(m) (memo[m].kept && speaks(m) && same_run(m) && disk.wrote >= memo[m].wrote)
#endif
#ifdef BUG_ANY_RUN_SPEAKS
#define speaks(m) true
#else
#define speaks(m) memo[m].whole
#endif
#ifdef BUG_LATER_RUN
#define same_run(m) contains(disk.runs, memo[m].latest)
#else
#define same_run(m) (memo[m].latest == disk.latest)
#endif
#ifdef BUG_OUTWEIGHS_PEER
#define may_vote(p) (votes || recalled)
#else
#define may_vote(p) (votes || recalled && agrees(p))
#endif

inline set_disk(to, from) { to.runs = from.runs; to.latest = from.latest; to.wrote = from.wrote }
inline set_memo(to, from) { to.kept = from.kept; to.whole = from.whole; to.latest = from.latest; to.wrote = from.wrote }
inline note(is_whole) { memo[machine].kept = true; memo[machine].whole = is_whole; memo[machine].latest = disk.latest; memo[machine].wrote = disk.wrote }
inline stop() { up = false; votes = false; recalled = false; machine = 0 }

inline reboot(m) { !up && memo[m].kept -> memo[m].kept = false; memo[m].whole = false; memo[m].latest = 0; memo[m].wrote = 0 }

inline start(m) {
	!up && starts < RUNS ->
	recalled = reaches(m);
	starts++; add(disk.runs, starts); disk.latest = starts;
	up = true; machine = m;
	note(recalled)
}

inline write_with(p) {
	up && may_vote(p) ->
	promise(fixed_position, max(disk.wrote, has[p]) >= last);
	if
	:: last < WRITES -> last++; disk.wrote = last; has[p] = last; note(true)
#ifdef BUG_NOTED_LATE
	:: last < WRITES -> last++; disk.wrote = last; has[p] = last; stop()
#endif
	:: last == WRITES
	fi
}

active proctype voter() {
	atomic { disk.runs = only(0); heard[0] = only(0); heard[1] = only(0); up = true; votes = true; note(true) }
end:
	do
	:: atomic { !copied -> copied = true; set_disk(copy, disk) }
	:: atomic { copied && !up -> set_disk(disk, copy) }
	:: atomic { has[0] == last || has[1] == last -> has[0] = last; has[1] = last }
	:: atomic { up -> stop() }
	:: atomic { reboot(0) }
	:: atomic { reboot(1) }
	:: atomic { start(0) }
	:: atomic { start(1) }
	:: atomic { write_with(0) }
	:: atomic { write_with(1) }
	/* Both peers answer, and the member waits for the newer of their logs. */
	:: atomic { up && !votes && !paused && agrees(0) && agrees(1) ->
		votes = true; disk.wrote = max(disk.wrote, max(has[0], has[1])); note(true);
#ifndef BUG_START_UNSAVED
		if
		:: !recalled -> add(heard[0], disk.latest); add(heard[1], disk.latest)
		:: else
		fi
#endif
	}
#ifdef TRUE_VOUCH
	:: atomic { up && !votes && disk.wrote == last -> votes = true; note(true) }
#ifdef PAUSES
	/* While it sleeps, a copy of its disk can vote only on an operator's word. */
	:: atomic { up && votes && !paused -> paused = true; set_disk(asleep, disk); stop() }
	:: atomic { !up && paused -> paused = false; set_disk(disk, asleep); up = true; votes = true }
#endif
#endif
#ifdef MEMORY_GOES_BACK
#ifdef PAUSES
#define may_snapshot true
#else
#define may_snapshot (!up)
#endif
	:: atomic { !copied && may_snapshot ->
		copied = true; has_older = true; older_votes = votes; set_disk(copy, disk); set_memo(older[0], memo[0]); set_memo(older[1], memo[1]) }
	:: atomic { has_older && !up ->
		set_disk(disk, copy); set_memo(memo[0], older[0]); set_memo(memo[1], older[1]); up = older_votes; votes = older_votes }
#endif
	od
}
