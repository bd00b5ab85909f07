/*
 * Three replicas without witnesses, and one batch. Each node counts on its disk, and the others hear
 * of that at any later time or never. A node may stop at any moment and come back on any earlier image of
 * its disk. A sealer then reaches any of them, and must not cut off a batch that two have acknowledged.
 *
 * With one older disk that must always hold. With OLD_DISKS=2 it must hold whenever
 * the third disk has heard counts that refute the other two.
 *
 * Each BUG_ switch plants one mistake, which check.sh expects to be caught.
 */

#include "promises.pml"

#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

#define NODES 3
#define ALL   below(NODES)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))

/* These are sets of nodes. A count is one bit: whether it has moved since the first image. */
byte counted;   /* on its own disk */
byte has;       /* the batch, on its disk */
byte acked;
byte restarted; /* the segment is sealed to these */
byte old;       /* whose disks have gone back */
byte refuted;
byte heard[NODES];    /* whose counts each node has on its disk */
byte compared[NODES]; /* who has answered each node's present incarnation */

hidden byte answering, sure, sound, n;

#define lacks_count(i, j) (contains(heard[j], i) && !contains(counted, i))
#define unrefuted(i)      (!contains(refuted, i) && (compared[i] | only(i)) == ALL)
#define refutes_all(j)    (!contains(old, j) && (heard[j] & old & ~counted) == old)

#if defined(BUG_STALE_COUNT_VOUCHES)
#define is_sure(i) (!contains(restarted, i) || unrefuted(i))
#elif defined(BUG_DOWN_NODE_ATTESTS)
#define is_sure(i) (!contains(restarted, i) || !contains(refuted, i) && (compared[i] & restarted) != 0)
#else
#define is_sure(i) (!contains(restarted, i))
#endif

#ifdef BUG_UNCOMPARED_IS_SOUND
#define is_sound(i) true
#else
#define is_sound(i) (is_sure(i) || unrefuted(i))
#endif

inline restart() {
	restarted = restarted | only(i);
	compared[i] = 0
}

/* Node j answers node i with what it has heard. A disk that is refuted gets a new identity, so that is final. */
inline compare(j) {
	contains(restarted, i) && i != j ->
	compared[i] = compared[i] | only(j);
	refuted = refuted | (lacks_count(i, j) -> only(i) : 0)
}

active [NODES] proctype Node() {
	byte i = _pid;
end:	do
	:: d_step { !contains(restarted, i) -> counted = counted | only(i) }
	:: d_step { !contains(restarted, i) -> has = has | only(i); acked = acked | only(i) }
	:: d_step { contains(counted, (i + 1) % NODES) -> heard[i] = heard[i] | only((i + 1) % NODES) }
	:: d_step { contains(counted, (i + 2) % NODES) -> heard[i] = heard[i] | only((i + 2) % NODES) }
	:: d_step { restart() }
	:: d_step { compare(0) }
	:: d_step { compare(1) }
	:: d_step { compare(2) }

	/* The image lacks the batch, and perhaps the count and what the node had heard. */
	:: atomic {
		size(old | only(i)) <= OLD_DISKS && !contains(refuted, i) ->
		if
		:: counted = counted & ~only(i)
		:: skip
		fi;
		d_step { old = old | only(i); has = has & ~only(i); heard[i] = 0; restart() }
	}
	od
}

/* A seal changes nothing here, so each set that it could reach is tried in each state. */
active proctype Sealer() {
end:	do
	:: d_step {
		size(acked) >= 2 && (size(old) <= 1 || refutes_all(0) || refutes_all(1) || refutes_all(2)) ->
		for (answering : 1 .. ALL) {
			sure = 0; sound = 0;
			for (n : 0 .. NODES - 1) {
				sure = sure + (contains(answering, n) && is_sure(n));
				sound = sound + (contains(answering, n) && is_sound(n))
			}
			promise(fixed_position, (answering & has) != 0 || !(sure >= 2 || answering == ALL && sound >= 2))
		}
	}
	od
}
