/*
 * The fast commit rule across two handovers and a restore. Segment 0 has one batch, and segment 1 has
 * its begin, on the same nodes and so on the same disks. One node ends segment 0 and writes the begin.
 * At any moment a second ends the successor and, if that seems empty, segment 0 again.
 *
 * Vouching is not assumed to be sound: a disk that has gone back is vouched for unless it lacks something
 * that it had when its count was last witnessed. A repair is never witnessed. The tally is that of tally.go.
 */

#include "promises.pml"

#ifndef N
#define N 3
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1 /* each may go back any number of times */
#endif
#ifndef WIPED
#define WIPED 0
#endif
#ifndef DOWN
#define DOWN 0 /* members that were sealed from the start */
#endif
#ifndef IN_REACH
#define IN_REACH 0 /* whether a witness that can refute a disk always does */
#endif
#ifndef HANDOVERS
#define HANDOVERS 2
#endif
#define MAJORITY (N / 2 + 1)
#ifndef FAST
#define FAST N /* how many bare acknowledgements commit; more than N is the witnessed rule */
#endif

#define ALL     below(N)
#define WRITERS below(N - DOWN)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define add(set, i) set = set | only(i)

/* Sets of nodes, by segment. */
byte has[2], acked[2], firm[2], witnessed[2], sealed[2], stranger[2];
byte old, refutable, wiped;

bool placed, begun, committed[2];
bool boundary;     /* what the begin says of segment 0 */
bool cut_off[2];   /* a handover may record that the segment is empty */

inline check() {
	promise(fixed_position, !(committed[0] && cut_off[0]) && !(committed[1] && cut_off[1]))
}

inline restart(i) {
	add(stranger[0], i); add(sealed[0], i);
	if
	:: placed -> add(stranger[1], i); add(sealed[1], i)
	:: else
	fi
}

inline write(s) {
	contains(WRITERS & ~stranger[s] & ~acked[s], i) && (s == 0 || begun) ->
	add(has[s], i);
	acked[s] = acked[s] | only(i) & ~sealed[s]
}

#ifdef BUG_STRANGER_FIRMS
#define may_firm(s) acked[s]
#elif defined(BUG_MISSING_ON_VOUCHED)
#define may_firm(s) (acked[s] & ~sealed[s])
#else
#define may_firm(s) (acked[s] & ~stranger[s])
#endif

inline make_firm(s) {
	contains(may_firm(s) & ~firm[s], i) ->
#ifndef BUG_EARLIER_COUNT
	witnessed[s] = witnessed[s] | has[s] & only(i);
#endif
	add(firm[s], i)
}

inline go_back(s) {
	contains(has[s], i) && size(old | only(i)) <= OLD_DISKS ->
	add(old, i);
	has[s] = has[s] & ~only(i);
	refutable = refutable | witnessed[s] & only(i);
	restart(i)
}

active [N] proctype Node() {
	byte i = _pid;
end:	do
	:: d_step { write(0) }
	:: d_step { write(1) }
	:: d_step { make_firm(0) }
	:: d_step { make_firm(1) }
	:: d_step { restart(i) }
	:: d_step { go_back(0) }
	:: d_step { go_back(1) }
	:: d_step { size(wiped) < WIPED -> add(wiped, i); has[0] = has[0] & ~only(i); has[1] = has[1] & ~only(i); restart(i) }
	od
}

#define commits(s) (!committed[s] && (size(acked[s]) >= FAST || size(firm[s]) >= MAJORITY))

/* A restore that misses machine m takes it that there is no successor, if the rest are vouched for and show none. */
#define restore_misses(m) (((has[1] | refutable | wiped) & ~only(m)) == 0)

active proctype Sequencers() {
end:	do
	:: d_step { commits(0) -> committed[0] = true; check() }
	:: d_step { commits(1) -> committed[1] = true; check() }
	:: d_step { committed[1] && (restore_misses(0) || restore_misses(1) || restore_misses(2)) -> promise(no_silent_drop, false) }
	od
}

/* The tally. A disk that the witnesses could refute is at best Unrefuted: they may be out of reach. */
#define absent   (WRITERS & ~answered)
#define doubtful (WRITERS & ~sure)
#ifdef BUG_ONE_VOUCHED_DECIDES
#define decided ((sure | vouched) != 0)
#else
#define decided (size(sure | vouched) >= MAJORITY || \
	size(sound) >= MAJORITY && (answered == ALL || size(absent) + 1 < MAJORITY || size(doubtful) < MAJORITY))
#endif

inline ask(s, r) {
	r < N && !contains(answered, r) ->
	add(sealed[s], r); add(answered, r);
	holders = holders | has[s] & only(r);
	if
	:: contains(wiped, r) || IN_REACH && contains(refutable, r)
	:: else ->
		add(sound, r);
		sure = sure | only(r) & ~(stranger[s] & WRITERS);
		vouched = vouched | only(r) & ~refutable
	fi
}

inline repair(s, r) {
	r < N && holders != 0 && has[s] != 0 && size(holders) < MAJORITY && !contains(holders | wiped, r) ->
	add(sealed[s], r); add(has[s], r); add(holders, r)
}

inline seal(s) {
	do
	:: d_step { ask(s, 0) }
	:: d_step { ask(s, 1) }
	:: d_step { ask(s, 2) }
	:: d_step { ask(s, 3) }
	:: d_step { ask(s, 4) }
	/* Promise 6: intact disks decide without any one member, though all have restarted. */
	:: d_step { (old | wiped) == 0 && size(answered) >= N - 1 && !decided -> promise(resumes, false) }
	:: d_step {
		decided ->
#ifdef BUG_MISSING_ON_VOUCHED
		holders = ((vouched & ~holders) != 0 && firm[s] == 0 -> 0 : holders); /* "It was not on all, and nobody was witnessed." */
#endif
		answered = 0; sure = 0; vouched = 0; sound = 0
	}; break
	od;
	do
	:: d_step { repair(s, 0) }
	:: d_step { repair(s, 1) }
	:: d_step { repair(s, 2) }
	:: d_step { repair(s, 3) }
	:: d_step { repair(s, 4) }
	:: atomic { holders == 0 -> cut_off[s] = true; check(); found = false; break }
	:: atomic { size(holders) >= MAJORITY -> holders = 0; found = true; break }
	od
}

active proctype First() {
	byte answered, sure, vouched, sound, holders;
	bool found;
	seal(0);
	atomic { placed -> boundary = found; begun = true }
}

active proctype Second() {
	byte answered, sure, vouched, sound, holders;
	bool found;
	atomic { HANDOVERS > 1 -> placed = true };
	seal(1);
	if
	:: found
	:: else -> seal(0)
	fi
}
