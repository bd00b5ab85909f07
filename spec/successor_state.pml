/* The state of successor.pml, what its clients see, and two ways to keep its search small. */

#define NONE 0              /* segments are numbered from 1, as the chain first names them */
#define LAST SEGMENTS       /* is spared all faults, so that the log must end up serving there */
#define GAP  (SEGMENTS * (BATCHES - 1)) /* a position beyond any that was given before a loss */

#define UNSEALED 7

/* What an incarnation is doing. One that has handed its boundary on still publishes. */
#define Waiting 0
#define Open    1
#define Handed  2
#define Closed  3
#define Dead    4

/* Why the chain named a segment. A fresh one is opened by the chain itself. */
#define Fresh   1
#define Planned 2
#define Standby 3

/* The votes of a successor's guards. */
#define For     1
#define Against 2

typedef Segment {
	/* The loglet. Offsets count batches, from the begin. */
	unsigned sent : 2;
	unsigned committed : 2;
	unsigned durable : 2;
	unsigned ceiling : 3 = UNSEALED; /* the lowest tail that a seal has returned */
	unsigned tails : 4;              /* with RACES, all that seals and closes have returned */
	unsigned entries : 3;            /* the offsets that hold an entry */
	unsigned table_at : 2;           /* the offset that completes a copy of the deduplication table, or 0 */
	bit lost;
	bit deleted;
	/* The begin. */
	unsigned before : 3;    /* the last segment before this one that is not empty */
	unsigned boundary : 2;  /* where that segment ends */
	bit tentative;          /* the boundary was handed on with batches in flight */
	unsigned displaces : 3; /* the latest planned successor that a standby has heard of */
	unsigned start : 5;     /* the position of the first entry */
	/* The incarnation. */
	unsigned state : 3;
	unsigned published : 2; /* its commit point: all below is answered, and may be read */
	unsigned sequence : 5;  /* the deduplication table at the begin: the writer's next number */
	unsigned offer : 2;     /* the boundary that the old sequencer has handed to it, or 0 */
	unsigned watches : 3;   /* the same, unless it has heard that the chain dropped it */
	unsigned vote : 2;      /* what a majority of its guards has decided, or NONE */
	bit usable;             /* no standby that can still begin is unaware of it */
	/* The chain. */
	unsigned role : 2;
	unsigned old : 3;       /* the segment that was open when this successor was recorded */
	unsigned rival : 3;     /* the standby's successor at that time */
	bit kept                /* it is part of the log */
};

Segment segment[SEGMENTS + 1];
byte open = 1, planned, standby; /* the chain */
byte named = 1;                  /* the highest number that it has used */

/* What clients have seen, through answers, reads and tail checks. */
byte log[(1 + LOST_DISKS) * GAP]; /* the segment that gave each position */
byte shown;                       /* one past the highest such position */

#define seg  segment[s]
#define prev segment[segment[s].old]

#define count(set)     (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define entries(s, n)  count(segment[s].entries & below(n))
#define position(s, n) (segment[s].start + entries(s, n))
#define has_table(s, n) (segment[s].table_at > 0 && segment[s].table_at < (n))

hidden byte i, at, reach, sum; /* scratch, within one d_step */

/* Blocks if the set is empty. */
#define pick(t, set) if \
	:: contains(set, 0) -> t = 0 \
	:: contains(set, 1) -> t = 1 \
	:: contains(set, 2) -> t = 2 \
	:: contains(set, 3) -> t = 3 \
	fi

/*
 * Clients are shown the log up to offset n of segment x. They find the earlier
 * segments through the begins, whether or not the chain has them yet.
 *
 * There is one writer, which resends everything to every sequencer. So its append
 * number p belongs at position p: a table that is behind appends one twice, and a
 * table that is ahead answers for one that is not there.
 */
inline expose(x, n) {
	at = x;
	reach = n;
	shown = max(shown, position(at, reach));
	do
	:: at == NONE -> break
	:: else ->
		promise(durable, reach <= segment[at].durable);
		promise(at_most_once, reach == 0 || segment[at].sequence >= segment[at].start);
		promise(no_silent_drop, reach == 0 || segment[at].sequence <= segment[at].start);
		for (i : segment[at].start .. position(at, reach) - 1) {
			promise(fixed_position, log[i] == NONE || log[i] == at);
			log[i] = at
		}
		reach = segment[at].boundary;
		at = segment[at].before
	od;
	skip
}

/* Spares the search equal states: a dropped segment that can never publish matters only to a restore, or to an early record. */
inline forget() {
	for (i : 2 .. named) {
		if
		:: !RESTORE && !RECORD_EARLY && !segment[i].kept && i != planned && i != standby && segment[i].published == 0 &&
			(segment[i].ceiling == 0 || segment[i].state == Closed) ->
			segment[i].sent = 0; segment[i].durable = 0; segment[i].ceiling = 0; segment[i].entries = 0;
			segment[i].tails = segment[i].tails & only(0);
			segment[i].before = 0; segment[i].boundary = 0; segment[i].tentative = 0; segment[i].displaces = 0; segment[i].start = 0;
			segment[i].state = Closed; segment[i].sequence = 0; segment[i].offer = 0; segment[i].watches = 0; segment[i].usable = 0;
			segment[i].role = 0; segment[i].old = 0; segment[i].rival = 0
		:: else
		fi
	}
	skip
}

/* The last segment does all its work at once. Whatever older runs do afterwards must still agree with it. */
inline serve_if_last() {
	if
	:: open == LAST -> begin(LAST)
	:: else
	fi;
	if
	:: segment[LAST].state == Open ->
		segment[LAST].entries = only(1);
		segment[LAST].sent = 2;
		segment[LAST].committed = 2;
		segment[LAST].durable = 2;
		segment[LAST].published = 2;
		segment[LAST].state = Closed;
		expose(LAST, 2)
	:: else
	fi
}
