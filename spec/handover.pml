/*
 * A log across swaps: sequencers, checkpoints, racing drivers, a sequencer that
 * closes its own segment, the compare-and-swap, readers, tail checks, and
 * tokens that are retried.
 *
 * The loglet is its contract and nothing more, so the result holds for every
 * protocol that keeps it: a seal returns any tail from the commit point to the
 * last batch, two seals may differ, and commits go on up to the lowest of them.
 *
 * Each BUG_ switch plants one mistake, which check.sh expects to be caught.
 */

#include "promises.pml"

#ifndef SEGMENTS
#define SEGMENTS 2
#endif
#ifndef CHECKPOINT
#define CHECKPOINT 2 /* batches in a checkpoint */
#endif
#ifndef APPENDS
#define APPENDS 2 /* batches in a segment after its checkpoint */
#endif
#ifndef TOKENS
#define TOKENS 2
#endif
#ifndef WRITERS
#define WRITERS 1 /* token t is number t / WRITERS of writer t % WRITERS */
#endif
#ifndef TAIL_CHECKS
#define TAIL_CHECKS 0 /* whether a client checks the tail */
#endif

#define BATCHES (CHECKPOINT + APPENDS)
#define NONE    255

mtype = { Named, Open, Closed, Restarted };

/* A batch after the checkpoint answers one token, and holds its entry unless it is a duplicate. */
typedef Batch {
	byte token;
	byte position;
	bool duplicate
};

typedef Segment {
	/* The loglet. */
	byte checkpoint[TOKENS] = NONE;
	Batch batch[APPENDS];
	byte appended;
	byte commit_point;             /* committed */
	byte ceiling = NONE;   /* the lowest tail that a seal has returned */
	/* The sequencer. */
	mtype state = Named;
	byte table[TOKENS] = NONE; /* the deduplication table: each token's position */
	byte published;        /* the commit point that readers and standbys follow */
	byte tail;             /* the position at that commit point */
	byte next;             /* the position of the next entry */
	/* The chain. */
	byte start;
	byte length
};

Segment segment[SEGMENTS];
byte version;  /* of the chain, and so the number of its open segment */
byte proposed; /* the set of lengths for that segment that are on their way to the store */

/* What clients have seen. */
byte log[TOKENS] = NONE; /* the token at each position */
byte shown;              /* positions that some reader has read */
byte acknowledged;       /* one past the highest acknowledged position */

#define seg   segment[s]
#define last  segment[version]
#define at(o) segment[s].batch[(o) - CHECKPOINT]

hidden byte i, j, k, reach; /* scratch, within one d_step */

/* A reader reads batch o of segment s. Readers see everything as soon as they may. */
inline read(s, o) {
	if
	:: o >= CHECKPOINT && !at(o).duplicate ->
		promise(no_gaps, at(o).position <= shown);
		if
		:: at(o).position < shown ->
			promise(readers_agree, log[at(o).position] == at(o).token)
		:: else ->
			k = 0;
			for (j : 0 .. TOKENS - 1) {
				promise(at_most_once, log[j] != at(o).token);
				k = k + (log[j] != NONE && log[j] % WRITERS == at(o).token % WRITERS)
			}
			promise(writer_order, k == at(o).token / WRITERS);
			log[shown] = at(o).token;
			shown++
		fi
	:: else
	fi
}

inline acknowledge(asked, answer) {
	promise(no_silent_drop, answer < shown && log[answer] == asked);
	acknowledged = max(acknowledged, answer + 1)
}

/*
 * The sequencer of s rebuilds the deduplication table from the segments before it.
 * As a standby it may already have applied all that was published, and cannot
 * take that back. A checkpoint replaces the table, and only its last batch
 * completes it.
 */
inline replay(s) {
	for (i : 0 .. s - 1) {
#ifdef BUG_REPLAY_PAST_END
		reach = segment[i].appended;
#else
		reach = max(segment[i].length, segment[i].published);
#endif
		for (j : 0 .. TOKENS - 1) {
			if
			:: reach >= CHECKPOINT -> seg.table[j] = segment[i].checkpoint[j]
			:: reach > 0 && reach < CHECKPOINT -> seg.table[j] = NONE
			:: else
			fi
		}
		for (j : 0 .. reach - CHECKPOINT - 1) {
			seg.table[segment[i].batch[j].token] = segment[i].batch[j].position
		}
	}
}

/* A sequencer that has stopped keeps only its commit point, which spares the search equal states. */
inline stop(s, why) {
#ifndef BUG_RESUME_AFTER_CLOSE
	seg.next = 0;
	for (j : 0 .. TOKENS - 1) {
		seg.table[j] = NONE
	}
#endif
	seg.state = why
}

#ifdef BUG_ANY_SEQUENCE
#define in_sequence(t) true
#else
#define in_sequence(t) (t < WRITERS || seg.table[(t + TOKENS - WRITERS) % TOKENS] != NONE)
#endif

proctype Sequencer(byte s) {
	byte t;
end:	do
	/* Open, once. The node may hear of the segment long after it was sealed. */
	:: d_step {
		seg.state == Named && version >= s ->
#ifndef BUG_TABLE_LOST
		replay(s);
#endif
		for (j : 0 .. TOKENS - 1) {
			seg.checkpoint[j] = seg.table[j]
		}
		seg.appended = CHECKPOINT;
		seg.tail = seg.start;
		seg.next = seg.start;
		seg.state = Open
	}

	/*
	 * A token arrives. Gateways resend what is unanswered and the network delays
	 * and repeats, so any token may reach any sequencer at any time.
	 */
	:: atomic {
		seg.state == Open && seg.appended < BATCHES ->
		select (t : 0 .. TOKENS - 1);
		d_step {
			if
			:: seg.table[t] != NONE ->
#ifdef BUG_DUPLICATE_ANSWERED_AT_ONCE
				acknowledge(t, seg.table[t]);
#endif
				at(seg.appended).token = t;
				at(seg.appended).position = seg.table[t];
				at(seg.appended).duplicate = true;
				seg.appended++
			:: seg.table[t] == NONE && in_sequence(t) ->
				seg.table[t] = seg.next;
				at(seg.appended).token = t;
				at(seg.appended).position = seg.next;
#ifdef BUG_READ_UNCOMMITTED
				read(s, seg.appended);
#endif
				seg.next++;
				seg.appended++
			:: else
			fi;
			t = 0
		}
	}

	/* A batch commits, perhaps after a seal. The sequencer publishes it and answers. */
	:: d_step {
		seg.state == Open && seg.commit_point < min(seg.appended, seg.ceiling) ->
		seg.commit_point++;
#ifdef BUG_PUBLISH_HALF_CHECKPOINT
		seg.published = seg.commit_point;
#else
		seg.published = (seg.commit_point < CHECKPOINT -> 0 : seg.commit_point);
#endif
		if
		:: seg.commit_point > CHECKPOINT ->
			read(s, seg.commit_point - 1);
			seg.tail = seg.tail + !at(seg.commit_point - 1).duplicate;
			acknowledge(at(seg.commit_point - 1).token, at(seg.commit_point - 1).position)
		:: else
		fi;
		promise(fixed_position, s == version || seg.commit_point <= max(seg.length, CHECKPOINT - 1))
	}

	/* The node restarts. Its new incarnation is not the one that the segment names. */
	:: d_step { seg.state != Restarted && version == s -> stop(s, Restarted) }
	od
}

/*
 * Any number of drivers race to end the open segment. One whose compare-and-swap
 * times out starts again, and may find another tail, while its first proposal
 * stays in flight. A driver with an old chain can only lose, and is left out.
 */
active proctype Drivers() {
	byte tail;
end:	do
	/* Seal the loglet. */
	:: atomic {
		version < SEGMENTS - 1 ->
		select (tail : last.commit_point .. last.appended);
		d_step {
			last.ceiling = min(last.ceiling, tail);
#ifndef BUG_KEEP_HALF_CHECKPOINT
			tail = (tail < CHECKPOINT -> 0 : tail);
#endif
			proposed = proposed | only(tail);
			tail = 0
		}
	}

	/* Ask the sequencer to close at its own commit point. It may not have opened yet. */
	:: d_step {
		version < SEGMENTS - 1 && last.state != Restarted ->
		proposed = proposed | only(last.published);
#ifdef BUG_CLOSE_FORGOTTEN
		stop(version, (last.state == Named -> Named : Closed))
#else
		stop(version, Closed)
#endif
	}
#ifdef BUG_STRANGER_CLOSES
	:: d_step { version < SEGMENTS - 1 && last.state == Restarted -> proposed = proposed | only(0) }
#endif
#ifdef BUG_RESUME_AFTER_CLOSE
	/* The compare-and-swap timed out, and the chain looks unchanged. */
	:: d_step { last.state == Closed && last.appended > 0 -> last.state = Open }
#endif
	od
}

/* The store applies one proposal, however late. The rest then fail their comparison. */
active proctype Store() {
	byte length;
end:	do
	:: atomic {
		proposed != 0 ->
		select (length : 0 .. BATCHES);
		d_step {
			if
			:: contains(proposed, length) ->
				promise(fixed_position, last.commit_point <= max(length, CHECKPOINT - 1));
				last.length = length;
				segment[version + 1].start = last.start;
				for (i : CHECKPOINT .. length - 1) {
					read(version, i);
					segment[version + 1].start = segment[version + 1].start + !last.batch[i - CHECKPOINT].duplicate
				}
#ifdef BUG_READ_PAST_END
				for (i : length .. last.appended - 1) {
					read(version, i)
				}
#endif
				proposed = 0;
				version++
			:: else
			fi;
			length = 0
		}
	}
	od
}

/* A gateway asks the sequencer of whichever segment it believes to be open. */
proctype TailCheck() {
	byte s, owed;

	atomic {
		select (s : 0 .. version);
#ifndef BUG_EARLIER_ROUND
		owed = acknowledged
#endif
	}
#ifndef BUG_TAIL_FROM_MEMORY
end_round:
	seg.ceiling == NONE; /* CheckOpen */
#endif
#ifdef BUG_EARLIER_ROUND
	owed = acknowledged;
#endif
end_answer:
	d_step {
#ifdef BUG_TAIL_AFTER_CLOSE
		seg.state == Open || seg.state == Closed && seg.appended > 0 ->
#else
		seg.state == Open ->
#endif
		promise(tail_covers, seg.tail >= owed);
		promise(reads_finish, seg.tail <= shown);
		s = 0;
		owed = 0
	}
}

init {
	byte s;
	atomic {
		for (s : 0 .. SEGMENTS - 1) {
			run Sequencer(s)
		}
		if
		:: TAIL_CHECKS -> run TailCheck()
		:: else
		fi
	}
}
