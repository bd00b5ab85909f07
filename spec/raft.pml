/*
 * Raft with pre-votes, in which member 0 may come back on an earlier image of its disk. It then takes part
 * only behind its gate, once its partners have given it a floor. No term may have two leaders, and no
 * leader may lack an entry that an earlier one commits, however late that is.
 *
 * A leader writes one entry, and a follower takes its whole log at once. So a log is a set of terms, and
 * the newer of two logs is the greater number. A vote or an acknowledgement is with its receiver at once,
 * who may act on it at any later time. A leader's append may arrive after it has stepped down.
 *
 * Each BUG_ switch plants one mistake, which check.sh expects to be caught.
 */

#include "promises.pml"

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef ELECTIONS
#define ELECTIONS 3
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif

/* Of five, only members 1 and 2 stand, or the search would not fit in memory. */
#define STANDING (VOTERS == 3 -> below(3) : only(1) | only(2))

#define TERMS    8
#define MAJORITY (VOTERS / 2 + 1)
#define PARTNERS (below(VOTERS) - 1)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* The member and the partners that it has not heard must be too few for a majority. */
#define enough(set) (VOTERS - size(set) < MAJORITY)

mtype = { follower, candidate, leader };

/* These are on each member's disk. */
byte term[VOTERS], entries[VOTERS];
bool voted[VOTERS];

mtype role[VOTERS] = follower;
byte with[VOTERS]; /* who has given a follower a pre-vote, a candidate a vote, or a leader an acknowledgement */

byte led[TERMS]; /* the log of each term's leader */
byte committed;  /* the terms whose own leaders have committed their entries */
byte elections, rollbacks;

/* Member 0's gate. */
bool shut;
byte reported, fence, floor_term, floor_log;

hidden byte t, u;

#define hears(i)       (i != 0 || !shut)
#define behind(i, log) (i == 0 && (log) < floor_log)

#ifdef BUG_VOTES_BELOW_FLOOR
#define fit(i, j) (entries[j] >= entries[i])
#else
#define fit(i, j) (entries[j] >= entries[i] && !behind(i, entries[j]))
#endif

#ifdef BUG_VOTES_IN_FLOOR_TERM
#define may_vote(i, in) true
#else
#define may_vote(i, in) (i != 0 || (in) > floor_term)
#endif

#ifdef BUG_STANDS_BELOW_FLOOR
#define may_stand(i) true
#else
#define may_stand(i) (!behind(i, entries[i]))
#endif

inline raise(who, to) {
	if
	:: term[who] < (to) -> term[who] = to; voted[who] = false; role[who] = follower; with[who] = 0
	:: else
	fi
}

inline check() {
	for (t : 1 .. TERMS - 1) {
		promise(fixed_position, led[t] == 0 || (committed & below(t) & ~led[t]) == 0)
	};
	skip /* A loop may not end a d_step. */
}

/* Once a member has a majority of pre-votes it does not matter whose they are, and forgetting that saves states. */
inline pre_vote(j) {
	contains(STANDING, j) && j != i && hears(i) && hears(j) && role[j] == follower && elections < ELECTIONS && term[j] >= term[i] && fit(i, j) ->
	raise(i, term[j]);
	with[j] = (size(with[j] | only(i) | only(j)) >= MAJORITY -> below(VOTERS) : with[j] | only(i))
}

inline vote(j) {
	hears(i) && role[j] == candidate && (term[j] > term[i] || term[j] == term[i] && !voted[i]) && fit(i, j) && may_vote(i, term[j]) ->
	raise(i, term[j]);
	voted[i] = true;
	with[j] = with[j] | only(i)
}

inline follow(in) {
	hears(i) && led[in] != 0 && term[i] <= in && !(term[i] == in && role[i] == leader) ->
	raise(i, in);
	role[i] = follower; with[i] = 0; entries[i] = led[in];
	for (u : 0 .. VOTERS - 1) {
		with[u] = with[u] | (role[u] == leader && term[u] == in -> only(i) : 0)
	};
	floor_log = (i == 0 && entries[0] >= floor_log -> 0 : floor_log)
}

inline open() {
	shut = false; reported = 0; fence = 0;
#ifndef BUG_FOLLOWS_EARLIER_LEADER
	raise(0, floor_term)
#endif
}

active [VOTERS] proctype Member() {
	byte i = _pid;
end:	do
	:: d_step { pre_vote(0) }
	:: d_step { pre_vote(1) }
	:: d_step { pre_vote(2) }
	:: d_step {
		role[i] == follower && size(with[i] | only(i)) >= MAJORITY && may_stand(i) && elections < ELECTIONS && term[i] < TERMS - 1 ->
		elections++; term[i]++; voted[i] = true; role[i] = candidate; with[i] = only(i)
	}
	:: d_step { vote(0) }
	:: d_step { vote(1) }
	:: d_step { vote(2) }
	:: d_step {
		role[i] == candidate && size(with[i]) >= MAJORITY ->
		promise(readers_agree, led[term[i]] == 0);
		role[i] = leader; with[i] = only(i); entries[i] = entries[i] | only(term[i]); led[term[i]] = entries[i];
		check()
	}
	:: d_step { follow(1) }
	:: d_step { follow(2) }
	:: d_step { follow(3) }
	:: d_step { follow(4) }
	:: d_step { follow(5) }
	:: d_step { follow(6) }
	:: d_step { follow(7) }
	:: d_step { role[i] == leader && size(with[i]) >= MAJORITY -> committed = committed | only(term[i]); check() }
	:: d_step { role[i] != follower -> role[i] = follower; with[i] = 0 }

	/* A partner reports, after it has moved to the fence if there is one. */
	:: d_step {
		shut && i != 0 && !contains(reported, i) ->
		raise(i, fence);
		reported = reported | only(i); floor_term = max(floor_term, term[i]); floor_log = max(floor_log, entries[i])
	}
	od
}

active proctype Disk() {
	byte back;
end:	do
	/* The image is from the start of an earlier term, with all or none of that term's entry. */
	:: atomic {
		rollbacks < ROLLBACKS ->
		select (back : 0 .. term[0]);
		if
		:: entries[0] = entries[0] & below(back)
		:: entries[0] = entries[0] & below(back + 1)
		fi;
		d_step {
			rollbacks++; term[0] = back; back = 0; voted[0] = false; role[0] = follower; with[0] = 0;
			shut = true; reported = 0; fence = 0; floor_term = 0; floor_log = 0
		}
	}
	:: d_step { shut && reported == PARTNERS -> open() }
#if defined(BUG_ONE_REPORT)
	:: d_step { shut && reported != 0 -> open() }
#elif defined(BUG_NO_FENCE)
	:: d_step { shut && enough(reported) -> open() }
#else
	:: d_step { shut && VOTERS > 3 && fence == 0 && enough(reported) && floor_term + 2 < TERMS -> fence = floor_term + 2; reported = 0; floor_log = 0 }
	:: d_step { shut && fence > 0 && enough(reported) -> open() }
#endif
	od
}
