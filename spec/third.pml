/*
 * The witnessed commit rule on five nodes, against several disks that lose their last moments. It
 * has one batch and one seal. The code is vouch/third.go.
 *
 * A replica's acknowledgement is firm once three witnesses keep its count, or two if the others are
 * away. Only what a commit has waited for is on a disk, as after a power cut. A disk that goes back
 * forgets both the batch and the counts that it kept for others. A replica that has answered as a
 * witness may yet miss the seal.
 */

#include "five_nodes.pml"

#ifndef AWAY
#define AWAY 1 /* nodes that are lost or late while the batch commits */
#endif

byte has, away;
byte keepers[5]; /* of each replica's count from after the batch */
bool found;      /* the seal has heard of the batch */

#define outside(r) (keepers[r] & ~MEMBERS)
#define unheard(r) (NODES & ~only(r) & ~keepers[r] & ~away)
#if defined(BUG_TWO_WITNESSES)
#define enough(r) true
#elif defined(BUG_ONE_OUTSIDE)
#define enough(r) (outside(r) != 0 || (unheard(r) & ~MEMBERS) == 0)
#elif defined(BUG_ONE_AWAY_EXCUSES)
#define enough(r) (size(keepers[r]) >= 3 || away != 0)
#elif defined(BUG_TWO_OUTSIDE)
#define enough(r) (size(keepers[r]) >= 3 || size(outside(r)) + MAJORITY >= 4 || unheard(r) == 0)
#else
#define enough(r) (size(keepers[r]) >= 3 || unheard(r) == 0)
#endif

/* The replicas are all alike, so the first majority acknowledges. Any set of witnesses may be quickest. */
inline acknowledge(r, witnesses) {
	r < MAJORITY && !contains(witnesses | away, r) ->
	keepers[r] = witnesses;
	if
	:: enough(r) && (witnesses & away) == 0 -> add(has, r); r++
	:: else -> keepers[r] = 0
	fi
}

inline forget(n) {
	add(restarted, n);
	has = has & ~only(n);
	for (i : 0 .. 4) { keepers[i] = keepers[i] & ~only(n) }
	i = 0
}

inline go_back(n) { may_go_back(n) -> add(old, n); forget(n) }
inline wipe(n)    { may_go(n) -> add(wiped, n); forget(n) }
inline go(n)      { may_go(n) -> add(absent, n) }
inline be_away(n) { has == 0 && size(away | only(n)) <= AWAY -> add(away, n) }

#ifdef BUG_ONLY_PARTNERS_ASKED
#define heard (~absent & (partners_answer -> MEMBERS : NODES))
#else
#define heard (~absent)
#endif

inline ask(r) {
	contains(MEMBERS & ~answered & ~absent, r) ->
	found = found || contains(has, r);
	refuted = !contains(has, r) && (keepers[r] & heard) != 0;
	report(r);
	keepers[r] = 0
}

#define with(set) :: d_step { acknowledge(next, set) }

active proctype World() {
	byte i, next;
end_waiting:
	do
	each(be_away)
	with(3) with(5) with(6) with(9) with(10) with(12) with(17) with(18) with(20) with(24)
	with(7) with(11) with(13) with(14) with(19) with(21) with(22) with(25) with(26) with(28)
	:: d_step { next == MAJORITY -> away = 0 }; break /* The batch has committed. */
	od;
end:	do
	:: restarted = NODES
	each(go_back)
	each(wipe)
	each(go)
	each(ask)
	:: d_step { tally_decides -> promise(fixed_position, found) }
	/* Promise 6: intact disks decide without any one node, though all have restarted. */
	:: d_step { (old | wiped) == 0 && size(absent) < 2 && size(answered) >= MAJORITY && !tally_decides -> promise(resumes, false) }
	od
}
