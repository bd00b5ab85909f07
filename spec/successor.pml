/*
 * A log whose next segment is recorded ahead of time, so that a handover does not
 * wait for the metadata store. The code is the variant with ONE_SUCCESSOR and DRAIN.
 *
 * The chain names an open segment and up to two successors: a planned one and the
 * standby's. Each has a placement and one incarnation of a node that may write
 * it. A segment's first batch, its begin, says where the segment before it ends.
 *
 * The loglet is its contract and nothing more: a seal returns any tail from the
 * commit point to the last batch sent, whatever other seals have returned, and
 * commits go on up to the lowest of them. A seal that fails half way promises
 * nothing, so it is the same as commits that are slow.
 *
 * A message is state that its receiver may act on at any later time, or never. So
 * every incarnation's view of the chain is as stale as it likes.
 *
 * Each bug() is a planted mistake, which check.sh expects to be caught: read it as
 * false. successor_switches.pml lists them, and the switches in capitals.
 */

#include "promises.pml"
#include "successor_switches.pml"
#include "successor_state.pml"

/* ---- Ending a segment: a seal of its loglet, or a close by its incarnation. ---- */

#define seal_tails(s) (segment[s].lost -> 0 : \
	below(segment[s].sent + 1) & ~below((segment[s].deleted -> 0 : segment[s].committed)))
#define close_tails(s) (!CLOSES || segment[s].state == Dead -> 0 : only(segment[s].published))

inline seal(x, t) {
	segment[x].ceiling = min(segment[x].ceiling, t);
	segment[x].durable = max(segment[x].durable, t)
}

inline stop(x, t) {
	if
	:: contains(seal_tails(x), t) -> seal(x, t)
	:: contains(close_tails(x), t) -> segment[x].state = Closed
	fi
}

/*
 * With RACES, any number of nodes seal and close any segment at any time, and a
 * decision uses any tail that was ever returned. That covers seals in any order or
 * at once, stale views, and a compare-and-swap that times out and wins later.
 *
 * Without RACES a segment is stopped in the step that uses its tail. No wrong answer
 * is missed: an early stop only forbids steps, and a late one can return the same.
 */
#define gone(s) (segment[s].lost && segment[s].state == Dead)
#define ends(s) ((s) == NONE || bug(LOST_IS_EMPTY) && gone(s) && (s) != open -> only(0) : \
	(RACES -> segment[s].tails : seal_tails(s) | close_tails(s)))

inline use(x, t) {
	if
	:: !RACES && x != NONE && !gone(x) -> stop(x, t)
	:: else
	fi
}

inline find_end(x, t) {
	pick(t, ends(x));
	use(x, t);
	if
	:: bug(PART_IS_EMPTY) && t > 1 && !contains(segment[x].entries, t - 1) && segment[x].table_at != t - 1 -> t = 0
	:: else
	fi
}

/* ---- A segment's incarnation. ---- */

/* Segment y follows offset n of segment x. An empty x has no begin to lead further back, so it is skipped. */
inline follow(y, x, n) {
	segment[y].start = position(x, n);
	segment[y].before = (n > 0 || bug(NAMES_EMPTY) -> x : segment[x].before);
	segment[y].boundary = (n > 0 || bug(NAMES_EMPTY) -> n : segment[x].boundary)
}

/* The incarnation rebuilds the deduplication table from the last whole copy below the boundary, and writes begin. */
inline begin(s) {
	at = seg.before;
	reach = (bug(TABLE_WITHOUT_FLIGHT) -> segment[at].published : (bug(TABLE_PAST_END) -> segment[at].sent : seg.boundary));
	sum = 0;
	do
	:: at == NONE -> seg.sequence = sum + (seg.start >= GAP -> GAP : 0); break
	:: at != NONE && segment[at].deleted -> seg.state = Dead; break
	:: at != NONE && !segment[at].deleted && has_table(at, reach) ->
		seg.sequence = sum + segment[at].sequence + entries(at, reach);
		break
	:: else ->
		sum = sum + entries(at, reach);
		reach = segment[at].boundary;
		at = segment[at].before
	od;
	if
	:: seg.state == Waiting -> seg.state = Open; seg.sent = 1
	:: else
	fi;
	if
	:: bug(RESEND_BEFORE_BEGIN) && !seg.tentative -> expose(s, 0)
	:: else
	fi
}

#define waiting(why)  (seg.state == Waiting && seg.role == (why))
#define elected       (!GUARDS || seg.role != Standby || seg.vote == For || bug(ANSWER_WITHOUT_VOTE))
#define running       (seg.state == Open || seg.state == Handed)
#define may_append    (seg.state == Open && seg.sent < BATCHES)
#define may_commit    (seg.committed < min(seg.sent, seg.ceiling) && !seg.lost)
#define old_published (prev.published >= seg.boundary)

/* Nothing is answered behind a tentative begin until the old sequencer has published all below it. */
#define confirmed (!seg.tentative || old_published || MARKER && has_table(s, seg.committed))
#define wrongly_confirmed (bug(NO_WAIT_FOR_OLD) || bug(CHAIN_CONFIRMS) && seg.kept || \
	(bug(MAJORITY_CONFIRMS) || bug(SEAL_CONFIRMS)) && contains(seal_tails(seg.old), seg.boundary))

inline commit(s) {
	seg.committed++;
	seg.durable = max(seg.durable, seg.committed)
}

proctype Run(byte s) {
	byte t;
end:	do
	/* The chain has opened the segment. The incarnation may hear of that long after it was sealed. */
	:: d_step { waiting(Fresh) -> begin(s) }

	/* Planned: the old sequencer stops, and hands its boundary to a successor that it has seen in the chain. */
	:: d_step {
		seg.usable && seg.offer == 0 && (prev.state == Open || prev.state == Handed) &&
		(!DRAIN || prev.published == prev.sent) ->
		prev.state = Handed;
		seg.offer = prev.sent
	}
	:: d_step {
		seg.state == Waiting && seg.offer > 0 ->
		follow(s, seg.old, seg.offer);
		seg.tentative = !DRAIN;
		begin(s)
	}

	/* The standby acknowledges a planned successor that was recorded after its own, unless it has begun. */
	:: d_step {
		seg.role == Planned && !seg.usable && segment[seg.rival].displaces < s &&
		(segment[seg.rival].state == Waiting || bug(ACK_AFTER_BEGIN)) ->
		segment[seg.rival].displaces = s;
		segment[seg.rival].watches = s;
		seg.usable = true
	}
	/* It need not seal one that the chain has dropped, though its begin still displaces it. */
	:: d_step { waiting(Standby) && s == standby && planned == NONE && seg.watches != NONE -> seg.watches = NONE }

	/* Failover: the planned successor is found empty, and the old segment is ended. */
	:: atomic {
		waiting(Standby) && ends(seg.old) != 0 && (contains(ends(seg.watches), 0) || bug(IGNORES_PLANNED)) ->
		if
		:: !bug(IGNORES_PLANNED) -> use(seg.watches, 0)
		:: else
		fi;
		if
		:: bug(BEGIN_DURING_SEAL) -> pick(t, seal_tails(seg.old)); prev.ceiling = min(prev.ceiling, t)
		:: else -> find_end(seg.old, t)
		fi;
		d_step { follow(s, seg.old, t); begin(s); t = 0 }
	}

	/* Its guards vote while the begin is in flight. */
	:: d_step { GUARDS && seg.role == Standby && seg.sent > 0 && seg.vote == NONE -> seg.vote = For }

	/* Appends go right behind the begin. A copy of the table comes later, once the incarnation answers. */
	:: d_step { may_append -> seg.entries = seg.entries | only(seg.sent); seg.sent++ }
	:: d_step { may_append && TRIM && seg.table_at == 0 && (seg.published > 0 || bug(TABLE_BEFORE_ANSWER)) -> seg.table_at = seg.sent; seg.sent++ }
	:: d_step { may_append && TABLE_PARTS && seg.published > 0 -> seg.sent++ }

	/* With MARKER, an incarnation that never hears from the old sequencer seals its segment, and writes down that the boundary stands. */
	:: atomic {
		MARKER && may_append && !confirmed && seg.table_at == 0 && contains(ends(seg.old), seg.boundary) ->
		use(seg.old, seg.boundary);
		seg.table_at = seg.sent;
		seg.sent++
	}

	/* A batch commits, perhaps after a seal. Once it may, the incarnation publishes all that has, and answers appends and resends. */
	:: d_step { running && may_commit && (!confirmed || !elected) -> commit(s) }
	:: d_step {
		running && elected && (may_commit || seg.published < seg.committed) && (confirmed || wrongly_confirmed) ->
		if
		:: !confirmed && bug(MAJORITY_CONFIRMS) -> prev.durable = seg.boundary
		:: !confirmed && bug(SEAL_CONFIRMS) -> seal(seg.old, seg.boundary)
		:: else
		fi;
		if
		:: seg.published == seg.committed -> commit(s)
		:: else
		fi;
		seg.published = seg.committed;
		expose(s, seg.published);
		if
		:: bug(COMMIT_WITHOUT_BOUNDARY) && seg.published > 1 && s == standby -> expose(seg.old, prev.durable)
		:: else
		fi
	}

	/* The new sequencer records the handover. Its write may arrive at any later time. */
	:: d_step {
		seg.old == open && (s == planned || s == standby || bug(RECORD_UNNAMED)) &&
		(seg.published > 0 || seg.sent > 0 && (
			RECORD_EARLY && seg.role == Standby && !seg.tentative ||
			bug(RECORD_BEFORE_COMMIT) && old_published ||
			bug(RECORD_BEFORE_OLD) && seg.committed > 0)) ->
		seg.kept = true;
		open = s;
		planned = NONE;
		standby = NONE;
		forget()
	}

	/* In the background, it seals the old segment and checks the tail. A dropped standby's successor is sealed too. */
	:: atomic {
		BACKGROUND && seg.offer == seg.boundary && seg.offer > 0 && (old_published || bug(BACKGROUND_SEAL_EARLY)) &&
		prev.ceiling == UNSEALED && !prev.lost && !prev.deleted ->
		pick(t, seal_tails(seg.old));
		d_step { seal(seg.old, t); promise(seal_agrees, t == seg.boundary); t = 0 }
	}
	:: d_step { BACKGROUND && waiting(Standby) && s != standby && seg.ceiling == UNSEALED && !seg.lost -> seal(s, 0) }

	/* Someone stops a segment that the chain names, or once named, for a decision that may never be made. */
	:: atomic {
		pick(t, (RACES && seg.role != 0 -> (seal_tails(s) | close_tails(s)) & ~seg.tails : 0));
		stop(s, t);
		seg.tails = seg.tails | only(t);
		t = 0
	}

	/* Two mistakes that are steps of their own. */
	:: d_step { bug(RESUME_AFTER_HAND) && seg.state == Handed && seg.sent < BATCHES -> seg.state = Open }
	:: d_step {
		bug(TABLE_IS_BEGIN) && waiting(Standby) && seg.sent == 0 && prev.published > 0 ->
		follow(s, seg.old, prev.published);
		seg.sequence = seg.start;
		seg.sent = 1
	}
	od
}

/* ---- Changes to the chain, by any node. ---- */

/* The chain ends the log at offset n of segment x, drops all other successors, and opens a fresh segment. */
inline extend(x, n) {
	segment[x].kept = true;
	named++;
	follow(named, x, n);
	segment[named].role = Fresh;
	segment[named].kept = true;
	open = named;
	planned = NONE;
	standby = NONE;
	forget()
}

inline record(slot, why) {
	named++;
	slot = named;
	segment[named].role = why;
	segment[named].old = open
}

/* Once the standby's successor is out of the chain, any later one is recorded in sight of the planned one. */
inline drop(slot) {
	if
	:: !bug(REPLACE_UNSEALED) -> use(slot, 0)
	:: else
	fi;
	slot = NONE;
	d_step { segment[planned].usable = (planned != NONE); forget() }
}

#define may_drop(s) ((s) != NONE && (contains(ends(s), 0) || bug(REPLACE_UNSEALED)))

active proctype Successors() {
end:	do
	:: d_step {
		named + 1 < LAST && standby == NONE ->
		record(standby, Standby);
		segment[standby].displaces = planned;
		segment[standby].watches = planned;
		segment[standby].usable = ONE_SUCCESSOR
	}
	:: d_step {
		named + 1 < LAST && planned == NONE && !ONE_SUCCESSOR && (standby == NONE || !PLANNED_FIRST) ->
		record(planned, Planned);
		segment[planned].rival = standby;
		segment[planned].usable = (standby == NONE || bug(NO_ACK))
	}
	/* To replace a successor, end it, find it empty, and drop it. */
	:: atomic { may_drop(standby) -> drop(standby) }
	:: atomic { may_drop(planned) -> drop(planned) }
	/* Or have its guards vote against it, which they can until they have voted for it. */
	:: d_step {
		GUARDS && standby != NONE && (segment[standby].vote == NONE || bug(VOTE_TWICE)) ->
		segment[standby].vote = Against;
		standby = NONE
	}
	od
}

/*
 * The one decision: a successor that ended at n is kept if it holds a begin whose boundary stands.
 * A tentative one stands if the old segment's tail reaches it, or if a copy of the table follows
 * it, since an incarnation writes none before it is sure.
 */
#define table_proves (!bug(TABLE_PROVES_NOTHING) && !bug(TRIM_UNRECORDED))
#define holds_final(s, n) ((n) > 0 && !bug(TESTS_FINAL_BEGIN) && (!segment[s].tentative || has_table(s, n) && table_proves))
#define stands(s, n, old_tail) (holds_final(s, n) || (n) > 0 && ((old_tail) >= segment[s].boundary || bug(KEEPS_TENTATIVE)))

/* The compare-and-swap requires the successors that were ended, so only a mistake can overlook one. */
inline end_successor(s, n) {
	if
	:: find_end(s, n)
	:: bug(WRITE_IGNORES_SUCCESSORS) || bug(CLOSE_COVERS_SUCCESSORS) && segment[open].state == Closed -> n = 0
	fi
}

#define may_hand_over (open != LAST && ends(standby) != 0 && (ends(planned) != 0 && ends(open) != 0 || \
	holds_final(standby, segment[standby].published)))

/* Anyone else hands over through the store. A standby that finds a planned begin does the same. */
active proctype Outsiders() {
	byte f, p, t;
end:	do
	:: atomic {
		may_hand_over ->
		end_successor(standby, f);
		if
		:: holds_final(standby, f) && !bug(PREFERS_PLANNED)
		:: else -> end_successor(planned, p); find_end(open, t)
		fi;
		d_step {
			if
			:: stands(standby, f, t) && !(bug(PREFERS_PLANNED) && stands(planned, p, t)) -> extend(standby, f)
			:: else ->
				if
				:: stands(planned, p, t) -> extend(planned, p)
				:: else -> extend(open, t)
				fi
			fi;
			if
			:: CHAIN_SHOWS -> expose(open, 0)
			:: else
			fi;
			serve_if_last();
			f = 0; p = 0; t = 0
		}
	}
	od
}

/* ---- Tail checks. ---- */

/* A successor whose begin has not committed may answer with its boundary, if the old sequencer has published that. */
#define stands_in (ONE_SUCCESSOR && seg.role == Standby && elected && !seg.tentative && seg.before == seg.old && prev.published == seg.boundary)

/* A gateway asks the incarnation of any segment that it has heard of. */
active [TAIL_CHECKS] proctype TailCheck() {
	byte s, owed;

	atomic { select (s : 1 .. named); owed = shown }
end_round:
	seg.ceiling == UNSEALED || bug(TAIL_WITHOUT_ROUND); /* CheckOpen */
end_answer:
	d_step {
		(seg.state == Open || bug(TAIL_AFTER_HAND) && seg.state == Handed || bug(TAIL_ONCE_CLOSED) && seg.state == Closed) &&
		(seg.published > 0 || stands_in || bug(TAIL_BEFORE_BEGIN) && !seg.tentative) ->
		promise(tail_covers, position(s, seg.published) >= owed);
		expose(s, seg.published);
		s = 0;
		owed = 0
	}
}

#include "successor_recovery.pml"

/* ---- Progress. ---- */

/* A model that never gets far would keep every promise. Each GOAL is a state that this one must reach. */
active [WITNESSES] proctype Witness() {
end:	d_step {
		goal(FAILOVER_WITHOUT_STORE) && segment[standby].published > 1 && planned != NONE ||
		goal(SWAP_THEN_FAILOVER) && segment[open].tentative && segment[standby].published > 1 && !segment[standby].tentative ||
		goal(SWAP_ABANDONED) && segment[planned].committed > 1 && segment[open].ceiling < segment[planned].boundary ||
		goal(DEAD_LOGLET_LEFT) && segment[open].lost && segment[open].ceiling == UNSEALED && segment[standby].published > 1 ->
		promise(unreached, false)
	}
}

/*
 * No step can be undone, so every run of the model comes to rest. It must do so with the last
 * segment serving, after all that was ever shown. Then no reachable state is stuck.
 */
init {
	byte s;
	atomic {
		segment[1].role = Fresh;
		segment[1].kept = true;
		for (s : 1 .. LAST - 1) {
			run Run(s);
			if
			:: TRIM && s < LAST - 1 -> run Trim(s)
			:: else
			fi
		}
	}
	atomic {
		timeout ->
		promise(resumes, open == LAST && segment[LAST].published > 0);
		promise(fixed_position, position(LAST, 2) == shown)
	}
}
