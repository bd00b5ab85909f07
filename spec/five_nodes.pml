/*
 * What third.pml and fourth.pml share: five nodes, of which the first are a segment's replicas, the
 * faults that they may suffer, and the tally of tally.go. Sets of nodes are bit masks.
 */

#include "promises.pml"

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 2 /* each may lose its last moments any number of times */
#endif
#ifndef ABSENT
#define ABSENT 1 /* nodes that stop answering for good, or that lose their disks */
#endif

#define NODES    below(5)
#define MEMBERS  below(REPLICAS)
#define MAJORITY (REPLICAS / 2 + 1)

#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define add(set, i) set = set | only(i)
#define each(step) :: d_step { step(0) } :: d_step { step(1) } :: d_step { step(2) } :: d_step { step(3) } :: d_step { step(4) }

byte restarted, old, absent, wiped;

#define may_go_back(n) (size(old | only(n)) <= OLD_DISKS)
#define may_go(n)      (!contains(absent | wiped, n) && size(absent | wiped) < ABSENT)

/* The seal's reports. A replica that has answered and is not sound is damaged or unsure. */
byte answered, sure, vouched, unrefuted, blank;

/* A restarted replica is judged by all the nodes that answer: see vouch/quorum.go and verdict.go. */
#define partners_answer (REPLICAS == 1 -> absent == 0 : size(absent & MEMBERS) + 1 < MAJORITY)

hidden byte refuted; /* set just before a report */

inline report(r) {
	add(answered, r);
	if
	:: contains(wiped, r) -> add(blank, r)
	:: !contains(restarted, r) -> add(sure, r)
	:: else ->
		if
		:: refuted
		:: else ->
			vouched = vouched | (size(absent | wiped) < 2 -> only(r) : 0);
			unrefuted = unrefuted | (partners_answer -> only(r) : 0)
		fi
	fi
}

#define missing (MEMBERS & (~answered | blank))
#define trusted (sure | vouched | (size(missing) + 1 < MAJORITY -> unrefuted : 0))
#define tally_decides (size(trusted & MEMBERS) >= MAJORITY || \
	missing == 0 && size((sure | vouched | unrefuted) & MEMBERS) >= MAJORITY)
