/*
 * The fourth copy, which is the fast commit rule on three replicas: see journal/fourth-copy.md.
 *
 * Nodes 0 to 2 are a segment's replicas. Node 3 is its holder, which syncs each batch in a small
 * ring, and node 4 is a listener, which hears in memory what the replicas have synced. A batch
 * commits on all four copies, or else on two firm acknowledgements. With BEGIN, batch 0 is the
 * segment's begin, which only the witnesses may commit.
 *
 * Nodes restart, lose their last moments, lose their disks and go for good. At any moment a seal
 * may begin, be given up, and begin again, or the metadata store may be lost and restored.
 *
 * The witnesses have no state here. third.pml shows that a firm count is on all the other nodes but
 * one, and this model leaves out whichever would help most. A commit for which two witnesses had to
 * do is left to that model.
 */

#include "five_nodes.pml"

#ifndef BATCHES
#define BATCHES 1
#endif
#ifndef RING
#define RING 1 /* batches that the ring has room for */
#endif
#ifndef DEAF
#define DEAF 4 /* copies that miss a seal, though they have answered as witnesses */
#endif

/* With several batches, nodes restart only all at once, and nothing else happens during a seal. */
#define may_act (BATCHES == 1 || answered == 0)

#define HOLDER   3
#define LISTENER 4
#define COPIES   (MEMBERS | only(HOLDER))

/* Each replica has the batches below synced, and has acknowledged those below acked and below firm so. */
byte synced[3], acked[3], firm[3];
/* The holder's ring, and the batches that it has acknowledged, as sets. */
byte ring, held;
/* The listener's memory of how far each replica had synced. */
byte told[3];
byte sealed;

/* The sequencer's commit point, and the lowest end that a seal or a restore has given the segment. */
byte commit, lowest_end = BATCHES;

#define check() promise(fixed_position, commit <= lowest_end)
#define end_at(offset) lowest_end = min(lowest_end, offset); check()

#define firm_on(offset) ((firm[0] > (offset)) + (firm[1] > (offset)) + (firm[2] > (offset)))
#define bare_on(offset) ((acked[0] > (offset)) + (acked[1] > (offset)) + (acked[2] > (offset)))

/* The replicas. No notice is lost here, so the first one's adds nothing, and is left out. */

#if defined(BUG_NOBODY_TELLS) || defined(BUG_SEQUENCER_TELLS_COMMIT) || defined(BUG_SEQUENCER_TELLS_INTENT)
#define tells(r) false
#elif defined(BUG_ONE_REPLICA_TELLS)
#define tells(r) (r == 1)
#else
#define tells(r) (r > 0)
#endif

inline write(r) {
	may_act && r < 3 && !contains(sealed, r) && acked[r % 3] < BATCHES ->
	synced[r % 3]++;
	acked[r % 3]++;
#ifdef ONE_STAYS_UP
	told[r % 3] = (tells(r) && !contains(restarted, LISTENER) -> synced[r % 3] : 0)
#endif
}

inline make_firm(r) { may_act && r < 3 && !contains(restarted, r) && firm[r % 3] < acked[r % 3] -> firm[r % 3] = acked[r % 3] }

/* The holder. It takes batches in any order, and each acknowledgement is for one batch alone. */

#if defined(BUG_HOLDER_IS_NOT_SEALED)
#define holder_is_open (!contains(restarted, HOLDER))
#elif defined(BUG_RESTARTED_HOLDER_TAKES)
#define holder_is_open (!contains(sealed & ~restarted, HOLDER) && !contains(wiped, HOLDER))
#else
#define holder_is_open (!contains(sealed, HOLDER))
#endif

#if defined(BEGIN) && !defined(BUG_BEGIN_SKIPS_WITNESSES)
#define FIRST_HELD 1
#else
#define FIRST_HELD 0
#endif

inline hold(batch) {
	may_act && FIRST_HELD <= batch && batch < BATCHES && holder_is_open && !contains(held, batch) ->
	if
	:: size(ring) < RING -> add(ring, batch); add(held, batch)
#ifdef BUG_FULL_RING_OVERWRITES
	:: else -> ring = only(batch); add(held, batch)
#elif defined(BUG_FULL_RING_ACKNOWLEDGES)
	:: else -> add(held, batch)
#else
	:: else /* It refuses, and the batch commits on the witnesses. */
#endif
	fi
}

#if defined(BUG_FORGETS_AT_COMMIT)
#define covered(batch) (commit > batch)
#elif defined(BUG_TWO_WITNESSES_COVER) /* While the others are away. Both may be among those that fail. */
#define covered(batch) (bare_on(batch) >= MAJORITY && restarted == 0)
#elif defined(BUG_FORGETS_ON_ONE_FIRM)
#define covered(batch) (firm_on(batch) >= 1)
#elif defined(BUG_FORGETS_ONCE_SEALED)
#define covered(batch) (firm_on(batch) >= MAJORITY || contains(sealed, HOLDER))
#else
#define covered(batch) (firm_on(batch) >= MAJORITY)
#endif

inline forget(batch) { may_act && contains(ring, batch) && covered(batch) -> ring = ring & ~only(batch) }

/* The sequencer. It may have been paused, and so acts on acknowledgements of any age. */

#if defined(BUG_TWO_REPLICAS_AND_HOLDER)
#define on_all_four (bare_on(commit) >= 2 && contains(held, commit))
#elif defined(BUG_UNRECORDED_HOLDER) /* Another node stands in for a holder that has restarted. */
#define on_all_four (bare_on(commit) == 3 && commit >= FIRST_HELD && (contains(held, commit) || contains(restarted, HOLDER)))
#else
#define on_all_four (bare_on(commit) == 3 && contains(held, commit))
#endif

/* With FETCHES a restarted replica seals the holder and takes its batches, and from then on answers for it too. */
byte fetched;

inline fetch(r) {
	answered == 0 && r < 3 && contains(restarted & ~absent & ~wiped, r) && !contains(absent | wiped, HOLDER) ->
	add(sealed, HOLDER);
	do
	:: contains(ring, synced[r % 3]) -> synced[r % 3]++
	:: else -> break
	od;
	add(fetched, r)
}

/* The faults. */

inline restart(n) {
	add(restarted, n); add(sealed, n);
	if
	:: n == LISTENER -> told[0] = 0; told[1] = 0; told[2] = 0
	:: else
	fi
}

/* The disk loses one more batch. With files alone it would still have its counts, which is no worse. */
inline go_back(n) {
	may_act && may_go_back(n) ->
	add(old, n); restart(n); fetched = fetched & ~only(n);
	if
	:: n < 3 -> synced[n % 3] = max(synced[n % 3], 1) - 1
	:: n == HOLDER -> ring = 0
	:: else
	fi
}

inline wipe(n) {
	may_act && may_go(n) ->
	add(wiped, n); restart(n);
	if
	:: n < 3 -> synced[n % 3] = 0
	:: n == HOLDER -> ring = 0
	:: else
	fi
}

/* With DAMAGE replica 2 may lose the segment's file, and still witness for the others. */
bool damaged;

inline damage() { answered == 0 && !damaged -> damaged = true; restart(2); synced[2] = 0 }

/* A copy that goes during a seal is one that misses it. AS_WITNESSED has the holder go first, so that no fetch is merely late. */
#ifdef AS_WITNESSED
inline go(n) { n == HOLDER && restarted == 0 && may_go(n) -> add(absent, n) }
#else
inline go(n) { answered == 0 && may_go(n) -> add(absent, n) }
#endif

/* With ONE_STAYS_UP there is no power cut of all, so what has been sent arrives, at every witness too. */
#ifdef ONE_STAYS_UP
#define LEFT_OUT 0
#define MAY_CRASH COPIES
#else
#define LEFT_OUT 1
#define MAY_CRASH NODES
#endif

inline crash(n) {
	may_act && contains(MAY_CRASH & ~restarted, n) ->
	restart(n);
#if BATCHES > 1
	restarted = restarted | MAY_CRASH; sealed = sealed | MAY_CRASH
#endif
}

#define witnesses_refute(r) (synced[r] < firm[r] && size(NODES & ~(only(r) | old | absent | wiped)) > LEFT_OUT)

/* The seal. It asks the replicas. If none is sure it then asks the holder, and last the listener. */

byte tail;
#ifdef BUG_LISTENER_ASKED_FIRST
bool listener_asked;
byte heard[3];
#else
#define heard told
#endif

inline ask(r) {
	r < 3 && !contains(answered | absent, r) && !contains(answered, HOLDER) ->
	add(sealed, r);
	tail = max(tail, synced[r % 3]);
	refuted = witnesses_refute(r % 3);
	if
	:: r == 2 && damaged -> add(answered, r); add(blank, r)
	:: else -> report(r)
	fi
}

inline ask_holder() {
	tally_decides && sure == 0 && !contains(answered | absent, HOLDER) ->
	add(sealed, HOLDER); add(answered, HOLDER);
	do
	:: contains(ring, tail) -> tail++
	:: else -> break
	od;
#ifndef BUG_BLANK_HOLDER_COUNTS
	blank = blank | wiped & only(HOLDER);
#endif
	sure = sure | only(HOLDER) & ~restarted
}

#if defined(BUG_HOLDER_IS_NOT_ASKED) /* as by 0.2.1 */
#define copies_suffice true
#elif defined(BUG_HOLDER_IS_NEEDED)
#define copies_suffice (sure != 0 || contains(answered, HOLDER))
#elif defined(BUG_TWO_COPIES_SUFFICE)
#define copies_suffice (sure != 0 || size(answered & ~blank) >= 2)
#elif defined(FETCHES)
#define copies_suffice (sure != 0 || size(answered & ~blank | ((answered & ~blank & fetched) != 0) << HOLDER) >= 3)
#elif defined(BEGIN) /* Nothing commits before the begin, so a segment without one needs no holder. */
#define copies_suffice (sure != 0 || tail == 0 || size(answered & ~blank) >= 3)
#else
#define copies_suffice (sure != 0 || size(answered & ~blank) >= 3)
#endif

/* A replica is damaged if the listener heard it sync a batch that the seal has not found. */
#if defined(BUG_SEQUENCER_TELLS_COMMIT)
#define exposed (commit > tail -> MEMBERS : 0)
#elif defined(BUG_SEQUENCER_TELLS_INTENT)
#define exposed (BATCHES > tail && (COPIES & ~answered) != 0 -> MEMBERS : 0)
#else
#define exposed ((heard[0] > tail) | (heard[1] > tail) << 1 | (heard[2] > tail) << 2)
#endif

#ifdef BUG_LISTENER_ASKED_FIRST
#define all_tried (listener_asked && (COPIES & ~answered & ~absent) == 0)
#else
#define all_tried ((sure & MEMBERS) != 0 || size(COPIES & ~answered & ~absent) <= DEAF)
#endif

inline decide() {
	tally_decides && all_tried ->
	if
	:: sure == 0 && !contains(absent | restarted, LISTENER) -> vouched = vouched & ~exposed; unrefuted = unrefuted & ~exposed
	:: else
	fi;
	if
	:: tally_decides && copies_suffice -> end_at(tail)
#ifdef AS_WITNESSED /* The witnessed rule needs only the tally. No copy that could answer is left out here. */
	:: else -> promise(resumes, (old | wiped) != 0 || (COPIES & ~answered & ~absent) != 0)
#else
	/* Promise 6: intact disks decide without any one node, whichever have restarted. */
	:: else -> promise(resumes, (old | wiped) != 0 || size(absent | COPIES & ~answered) > 1)
#endif
	fi;
	answered = 0; sure = 0; vouched = 0; unrefuted = 0; blank = 0; tail = 0
}

/*
 * A restore stops every node. It counts a disk that is wiped or refuted as a missing machine. With
 * none missing it ends the segment at the highest tail. With one missing it leaves the segment to a
 * seal, unless no replica shows the begin: then it takes it that there is no such segment.
 */
#define shows(r)  (contains(absent, r) -> 0 : synced[r])
#define furthest  max(shows(0), max(shows(1), shows(2)))

hidden byte unusable;

inline restore() {
	restarted == NODES && answered == 0 ->
	tail = furthest;
	unusable = absent | wiped | witnesses_refute(0) | witnesses_refute(1) << 1 | witnesses_refute(2) << 2;
#ifdef BUG_RESTORE_EMPTIES_RING /* "No chain has that segment." */
	ring = 0;
#endif
	if
#ifdef BEGIN
	:: size(unusable) <= 1 && tail == 0 -> end_at(0)
#endif
	:: unusable == 0 ->
#ifndef BUG_RESTORE_SKIPS_RING
		do
		:: contains(ring, tail) -> tail++
		:: else -> break
		od;
#endif
		end_at(tail)
	:: else
	fi;
	tail = 0
}

active proctype World() {
end:	do
	each(write)
	each(make_firm)
	each(hold)
	each(forget)
	:: d_step { commit < BATCHES && (on_all_four || firm_on(commit) >= MAJORITY) -> commit++; check() }
#ifdef DAMAGE
	:: d_step { damage() }
#endif
#ifdef FETCHES
	each(fetch)
#endif
	each(crash)
	each(go_back)
	each(wipe)
	each(go)
	each(ask)
	:: d_step { ask_holder() }
	:: d_step { decide() }
	:: d_step { restore() }
#ifdef BUG_LISTENER_ASKED_FIRST
	:: d_step { !listener_asked -> listener_asked = true; heard[1] = told[1]; heard[2] = told[2] }
#endif
#ifdef GOAL /* A batch commits without witnesses after the ring was full and has forgotten, and only the ring gives it to the seal. */
	:: d_step { commit == 2 && firm_on(1) == 0 && held == 3 && tail == 2 && furthest < 2 -> promise(unreached, false) }
#endif
	od
}
