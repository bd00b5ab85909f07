/*
 * One handover as a gateway sees it, in the states that the sequencers' code has.
 *
 * A successor invites appends before the old segment has ended, so that they share its begin's
 * fsync. The takeover may then be abandoned, and a gateway may lose the successor and go back. So one
 * append can be at two sequencers that both may yet land it. This model shows that it lands at
 * most once, and never after its client has been told that it was refused.
 *
 * successor.pml shows that all nodes agree on the boundary, which this model takes for granted.
 * A message may be delayed for any time, or lost. Each BUG_ switch plants a mistake that the code once had or could have.
 */

#include "promises.pml"
#include "states.pml"

#define OLD  0
#define NEXT 1

mtype = { None, Fresh, Duplicate, Refused, Acknowledged, Unknown };

/* The sequencers. There is one append, which has a token. */
mtype state[2] = Prepared;
bool queued[2];
mtype flight[2] = None; /* what was decided about the append, in a batch that has not committed */
bool remembers[2];      /* the deduplication table has its token */
bool sealed;            /* the old segment's loglet */

/* The network. */
bool invitation, submission[2];
mtype reply[2] = None;

/* The gateway, and what its client is told. */
byte target = OLD;
bool tried_next;
mtype answer = None;

byte copies; /* of the append, in the log */

#ifdef BUG_PREPARED_QUEUES
#define queues(s) (!is(s, Failed) && !is(s, Closed))
#else
#define queues(s) (!is(s, Prepared) && !is(s, Failed) && !is(s, Closed))
#endif

#ifdef BUG_REPLAY_BEFORE_END
#define old_has_ended true
#else
#define old_has_ended (is(OLD, Closed) || sealed)
#endif

#define can_commit(s) (s == NEXT || !sealed)

inline land(s) {
	if
	:: flight[s] == Fresh -> copies++; remembers[s] = true
	:: else
	fi;
	promise(at_most_once, copies <= 1);
	promise(refusal_is_final, answer != Refused || copies == 0)
}

proctype Sequencer(byte s) {
end:	do
	:: d_step { submission[s] -> submission[s] = false; queued[s] = queues(s) }

	/* An append is decided when it joins a batch. It may be refused for a reason that passes, such as a full table. */
	:: atomic {
		queued[s] && (is(s, Beginning) || is(s, Open)) ->
		queued[s] = false;
		if
		:: remembers[s] -> flight[s] = Duplicate
		:: !remembers[s] -> flight[s] = Fresh
		:: !remembers[s] -> flight[s] = Refused
		fi
	}
	:: d_step {
		flight[s] != None && (is(s, Open) || is(s, Draining)) && can_commit(s) ->
		land(s);
		reply[s] = (flight[s] == Refused -> Refused : Acknowledged);
		flight[s] = None
	}

	:: d_step { s == NEXT && is(s, Prepared) -> Invite(s); invitation = true }
	:: d_step {
		Withdraw(s);
#ifndef BUG_WITHDRAW_KEEPS_QUEUE
		queued[s] = false
#endif
	}
	:: d_step { s == OLD && is(s, Prepared) -> Replay(s) }
	:: d_step { s == NEXT && is(s, Invited) && old_has_ended -> Replay(s); remembers[s] = remembers[OLD] }
	:: d_step { Begin(s) }
	:: d_step { is(s, Beginning) && can_commit(s) -> Decide(s) }
	:: d_step { s == OLD && is(s, Open) && !is(NEXT, Prepared) -> Drain(s); invitation = true }
	:: d_step { Fail(s); queued[s] = false }
	:: d_step { Close(s); queued[s] = false }

	/* One that has drained passes its queue to a successor on the same node. */
	:: d_step {
		is(s, Draining) && flight[s] == None && is(NEXT, Invited) && queued[s] && !submission[NEXT] && flight[NEXT] == None ->
		Close(s);
		queued[s] = false;
		queued[NEXT] = true
	}
	od
}

/* A takeover seals the old loglet, unless it has the old sequencer's word. It may or may not find the batch in flight. */
active proctype Sealer() {
end:	atomic {
		is(NEXT, Invited) ->
		sealed = true;
		if
		:: land(OLD)
		:: skip
		fi;
		flight[OLD] = None
	}
}

#define holds(s) (submission[s] || queued[s] || flight[s] != None || reply[s] != None)

active proctype Gateway() {
end:	do
	:: d_step { invitation -> invitation = false; target = NEXT }
	:: d_step { target == NEXT -> target = OLD } /* It has lost the successor. */
	:: d_step { answer == None && !holds(target) -> submission[target] = true; tried_next = tried_next || target == NEXT }
	:: d_step { reply[OLD] != None -> reply[OLD] = None }
	:: d_step { reply[NEXT] != None -> reply[NEXT] = None }
	:: d_step {
		answer == None && (reply[OLD] == Acknowledged || reply[NEXT] == Acknowledged) ->
		answer = Acknowledged;
		promise(no_silent_drop, copies > 0)
	}
	/* The old segment's refusal says nothing of the copy that the successor may hold. */
	:: d_step {
		answer == None && reply[target] == Refused ->
		answer = Refused;
#ifndef BUG_REFUSAL_AFTER_INVITATION
		answer = (target == OLD && tried_next -> Unknown : answer);
#endif
		promise(refusal_is_final, answer != Refused || copies == 0)
	}
	od
}

/* The log forgets a token long after its last use. No message is delayed for so long, and no takeover lasts so long. */
active proctype Forget() {
end:	d_step {
		answer != None && is(NEXT, Prepared) && !submission[NEXT] && !holds(OLD) && !sealed && !is(OLD, Closed) ->
		remembers[OLD] = false
	}
}

#ifdef GOAL
/* A model that never got far would keep every promise. This one must land an append at the successor after all. */
active proctype Witness() {
end:	d_step { answer == Unknown && remembers[NEXT] && !remembers[OLD] -> promise(unreached, false) }
}
#endif

init { atomic { run Sequencer(OLD); run Sequencer(NEXT) } }
