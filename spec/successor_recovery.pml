/* The part of successor.pml in which data goes away: trim, lost disks, and a lost chain. */

/* ---- Trim. ---- */

/*
 * A placement is deleted only when the chain has a later segment with a published copy of
 * the table. A seal of a deleted placement may find it empty, so a planned segment must
 * also outlast the standby's successor that its record dropped unsealed.
 */
#define table_in(n) (segment[n].kept || bug(TRIM_UNRECORDED)) && \
	(has_table(n, (bug(TRIM_ON_SENT_TABLE) -> segment[n].sent : segment[n].published)) || bug(TRIM_PAST_TABLE) && segment[n].published > 0)
#define watched_by(n) (segment[n].watches == s && segment[n].state == Waiting && segment[n].ceiling == UNSEALED && !bug(DELETE_BEFORE_STANDBY))
#define for_later(test) (s < 2 && test(2) || s < 3 && test(3) || s < 4 && test(min(4, LAST)) || s < 5 && test(min(5, LAST)))
#define for_any(test)   (test(2) || test(3) || test(min(4, LAST)) || test(min(5, LAST)))

proctype Trim(byte s) {
end:	d_step { seg.kept && for_later(table_in) && !for_any(watched_by) -> seg.deleted = true }
}

/* ---- Lost disks, accepted losses, and restoring the chain. ---- */

/* One loglet is lost for good, and its incarnation may die too. Faults may also cease, so that no recovery can depend on one. */
active [LOST_DISKS] proctype Faults() {
	byte s;

	atomic { select (s : 1 .. min(named, LAST - 1)); seg.lost = true }
	if
	:: seg.state = Dead
	:: skip
	fi
}

/*
 * When a handover needs a segment that is gone, the operator accepts the loss. All the others are
 * ended. The log keeps nothing beyond a published commit point, since the lost one may have given
 * those positions to other entries, and it goes on after a gap, with an empty table.
 */
#define endable(s) (gone(s) || ends(s) != 0)

inline end_survivor(s) {
	if
	:: gone(s) || bug(LOSS_SKIPS_SEALS) -> t = 0
	:: else -> find_end(s, t)
	fi
}

active [LOST_DISKS] proctype Operator() {
	byte t;
end:	atomic {
		open != LAST && (gone(open) || gone(planned) || gone(standby)) && endable(open) && endable(planned) && endable(standby) ->
		end_survivor(standby);
		end_survivor(planned);
		end_survivor(open);
		d_step {
			if
			:: bug(LOSS_KEEPS_SEALED_TAIL) && t > 0 -> expose(open, t)
			:: else
			fi;
			t = 0;
			extend(NONE, 0);
			segment[open].start = (bug(LOSS_WITHOUT_GAP) -> shown - (shown > 0) : GAP);
			serve_if_last()
		}
	}
}

/*
 * The store is lost, every node is stopped, and the chain is rebuilt from the begins on the disks.
 * All segments are sealed. The log ends with the highest that holds a begin which no other begin
 * displaces and whose boundary stands. A standby's begin displaces all segments after its own, up to
 * the latest that it had heard of. If any segment cannot be sealed, the loss must be accepted instead.
 */
#define displaced_by(n) (found[n] > 0 && n < s && s <= (bug(NAMES_ONLY_SEALED) -> segment[n].watches : segment[n].displaces))
#define is_lost(n)      segment[n].lost
#define restorable (!seg.deleted && !for_any(displaced_by) && \
	(stands(s, found[s], found[seg.before]) || bug(RESTORE_KEEPS_TENTATIVE) && found[s] > 0))

active [RESTORE] proctype Restore() {
	byte s, found[SEGMENTS + 1];
end:	do
	:: atomic {
		open != LAST && (!is_lost(1) && !for_any(is_lost) || bug(RESTORE_IGNORES_SILENT)) ->
		for (s : 1 .. named) {
			if
			:: pick(found[s], seal_tails(s))
			:: else
			fi
		}
		d_step {
			s = named;
			do
			:: s != NONE && !restorable -> s--
			:: else -> break
			od;
			if
			:: bug(RESTORE_BY_BYTES) && s != NONE -> seg.boundary = found[seg.before]
			:: else
			fi;
			/* Each begin on the way back must be there to read, as far as the trim point. */
			at = seg.before;
			do
			:: at != NONE && !segment[at].deleted ->
				promise(reads_finish, segment[at].durable > 0 || found[at] > 0);
				at = segment[at].before
			:: else -> break
			od;
			extend(s, found[s]);
			for (s : 1 .. named - 1) {
				seg.durable = max(seg.durable, found[s]);
				seg.state = Dead;
				found[s] = 0
			}
			serve_if_last();
			s = 0
		}
	}
	:: break
	od
}
