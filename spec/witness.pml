/*
 * The quorum of witnesses: one incarnation of one replica, which counts on its disk, has others
 * keep its count, changes its set of witnesses, and acknowledges writes. At every moment it
 * may stop, get any earlier image of its disk, and ask whichever witnesses are left. If
 * those vouch for the image, the image must have every write that was acknowledged.
 *
 * An image is known by its count. It has the writes that were synced before that count was taken,
 * or else it falls short of the extents in its own record, and is known to be damaged.
 *
 * There are no channels. A witness hears, saves and answers at any later time or never.
 * Each BUG_ switch plants one mistake, which check.sh expects to be caught.
 */

#include "promises.pml"

#ifndef COUNTS
#define COUNTS 3
#endif

#define OTHERS 4
#define ALL    below(OTHERS)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

#ifdef BUG_ONE_HOLDER
#define HOLDERS 1
#else
#define HOLDERS 2
#endif
#ifdef BUG_ALL_BUT_TWO
#define MAY_BE_ABSENT 2
#else
#define MAY_BE_ABSENT 1
#endif

/* The replica's disk. */
byte count;
byte named[COUNTS + 1]; /* the witnesses that each image names */

/* The replica's memory. */
byte witnesses, former;
byte changed_at;    /* the first count that names the present witnesses */
byte known[OTHERS]; /* the count that each has said that it keeps */

/* The others. */
byte kept[OTHERS]; /* on the disk */
byte wiped;        /* those that have lost their disk, and have another identity */

/* The images below this count lack a write that has been acknowledged. */
byte acknowledged;

#define holding(n)      ((known[0] >= (n)) | (known[1] >= (n)) << 1 | (known[2] >= (n)) << 2 | (known[3] >= (n)) << 3)
#define refuting(image) ((kept[0] > (image)) | (kept[1] > (image)) << 1 | (kept[2] > (image)) << 2 | (kept[3] > (image)) << 3)
#define holds(set, n)   ((set) == 0 || size((set) & holding(n)) >= HOLDERS)

inline change(set) {
#ifndef BUG_FORMER_FORGOTTEN
	former = witnesses;
#endif
	witnesses = set;
	changed_at = count + 1
}

inline keep(w) {
#ifndef BUG_KEPT_IN_MEMORY
	kept[w] = count;
#endif
	known[w] = count
}

inline wipe(w) {
	wiped = only(w);
	kept[w] = 0
}

/* The worst case is that exactly those who could refute the image are absent. */
inline judge(image, set) {
	absent = set & refuting(image);
#ifndef BUG_WIPED_WITNESS_COUNTS
	absent = absent | set & wiped;
#endif
	promise(fixed_position, image >= acknowledged || set == 0 || size(absent) > MAY_BE_ABSENT);
	absent = 0
}

active proctype Replica() {
	byte i, absent;
end:
	do
	:: d_step { count < COUNTS -> count++; named[count] = witnesses }

	/* The replica acknowledges a write that it synced just before its last count. */
#ifdef BUG_COUNT_BEFORE_SYNC
#define first_with_write (count + 1) /* It was only given the write by then. */
#else
#define first_with_write count
#endif
	:: d_step { count > 0 && holds(witnesses, count) && holds(former, count) -> acknowledged = first_with_write }

	/* The sets that matter: none, any three, and all four. */
#ifdef BUG_CHANGES_OVERLAP
#define may_change true
#else
#define may_change (former == 0)
#endif
	:: d_step { may_change && witnesses != 0 -> change(0) }
	:: d_step { may_change && witnesses != ALL -> change(ALL) }
	:: d_step { may_change && witnesses != 7 -> change(7) }
	:: d_step { may_change && witnesses != 11 -> change(11) }
	:: d_step { may_change && witnesses != 13 -> change(13) }
	:: d_step { may_change && witnesses != 14 -> change(14) }
	:: d_step { former != 0 && holds(former, changed_at) -> former = 0 }

	:: d_step { known[0] < count && !contains(wiped, 0) -> keep(0) }
	:: d_step { known[1] < count && !contains(wiped, 1) -> keep(1) }
	:: d_step { known[2] < count && !contains(wiped, 2) -> keep(2) }
	:: d_step { known[3] < count && !contains(wiped, 3) -> keep(3) }

	/* The sets are symmetric, so it does not matter which witness loses its disk. */
	:: d_step { wiped == 0 -> wipe(0) }

	:: d_step {
		for (i : 0 .. count) {
#ifdef BUG_LATER_RUN_CHOOSES
			judge(i, (named[i] == 0 -> 0 : 7)) /* the set that a later incarnation has chosen */
#else
			judge(i, named[i])
#endif
		}
		i = 0
	}
	od
}
