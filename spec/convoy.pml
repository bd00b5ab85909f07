/*
 * Handovers between one pair of nodes that share their messages, syncs and metadata transactions.
 * This is a design, and the code does not have it: see journal/dormant-logs.md.
 *
 * Each log takes the steps that successor.pml checks: seal, begin, record. A step waits in a queue, and all that
 * are queued leave together as a convoy. Sharing is safe if each log gets from it exactly what its own call would have given:
 * the promises below are that contract, one for each step. Each BUG_ switch plants a mistake.
 */

#include "promises.pml"

bool one_winner = true;    /* a chain is changed only from the version that its driver saw */
bool told_truly = true;    /* a driver hears that it has won only if it has, and that it has lost only if it has not won */

#define LOGS 2
#define each(l) for (l : 0 .. LOGS - 1)

/* Sets of logs, by how far their handovers have got. */
byte started, to_seal, to_begin, to_record, done;

/* The old segments. One replica stands for a majority. An append commits until its log is sealed. */
byte sealed, commit[LOGS], reported[LOGS], boundary[LOGS];
byte seal_request, seal_reply;

/* The new segments' disk. */
byte in_cache, on_disk, syncing, awaiting_sync, failed_writes;
bool sync_runs;

/* The store. Another node may change a log's chain first. */
byte changed_by_rival, changed_by_driver;
byte txn, txn_won;
mtype = { Idle, Sent, Applied };
mtype txn_state = Idle;

bool calm;
byte faults = 1;

#define may_fail (!calm && faults > 0)

active [LOGS] proctype Log() {
end:	do
	:: d_step { !contains(started, _pid) -> started = started | only(_pid); to_seal = to_seal | only(_pid) }
	:: d_step {
		!calm && !contains(sealed, _pid) && commit[_pid] == 0 ->
		commit[_pid]++;
		promise(fixed_position, !contains(started & ~to_seal, _pid))
	}
	:: d_step { !calm && !contains(changed_by_rival | changed_by_driver, _pid) -> changed_by_rival = changed_by_rival | only(_pid) }
	od
}

active proctype Seals() {
	byte l, answered;
end:	do
	:: d_step { to_seal != 0 && seal_request == 0 && seal_reply == 0 -> seal_request = to_seal }
	:: d_step {
		seal_request != 0 ->
		each(l) { reported[l] = (contains(seal_request, l) -> commit[l] : 0) };
		sealed = sealed | seal_request;
		seal_reply = seal_request; seal_request = 0; l = 0
	}
	:: d_step { may_fail && (seal_request | seal_reply) != 0 -> faults--; seal_request = 0; seal_reply = 0 }
	:: d_step {
		seal_reply != 0 ->
#ifdef BUG_JOINS_SENT_SEAL
		answered = to_seal;
#else
		answered = seal_reply;
#endif
		each(l) {
			if
			:: contains(answered, l) -> boundary[l] = reported[l]; promise(fixed_position, boundary[l] >= commit[l])
			:: else
			fi
		};
		to_seal = to_seal & ~answered; to_begin = to_begin | answered;
		seal_reply = 0; answered = 0; l = 0
	}
	od
}

active proctype Begins() {
	byte synced;
end:	do
	:: d_step { to_begin != 0 -> in_cache = in_cache | to_begin; awaiting_sync = awaiting_sync | to_begin; to_begin = 0 }
	/* The write of log 0 fails, and the others' do not. */
	:: d_step {
		may_fail && contains(to_begin, 0) -> faults--;
		failed_writes = only(0); awaiting_sync = awaiting_sync | only(0); to_begin = to_begin & ~only(0)
	}
	:: d_step { !sync_runs && awaiting_sync != 0 -> sync_runs = true; syncing = awaiting_sync }
	:: d_step {
		sync_runs ->
		on_disk = on_disk | in_cache & syncing;
#ifdef BUG_JOINS_RUNNING_SYNC
		syncing = awaiting_sync;
#endif
#ifdef BUG_SYNC_HIDES_FAILED_WRITE
		failed_writes = 0;
#endif
		synced = syncing & ~failed_writes;
		promise(durable, (synced & ~on_disk) == 0);
		to_record = to_record | synced;
		to_begin = to_begin | syncing & failed_writes; /* with another successor */
		awaiting_sync = awaiting_sync & ~syncing; failed_writes = failed_writes & ~syncing;
		sync_runs = false; syncing = 0; synced = 0
	}
	od
}

#define unchanged (~(changed_by_rival | changed_by_driver))

inline settle(logs, won) {
	promise(told_truly, (won) == ((logs) & changed_by_driver));
	done = done | (logs); to_record = to_record & ~(logs)
}

/* One transaction has a nested one for each log, with its own condition and its own result. */
active proctype Records() {
	byte settled;
end:	do
	:: d_step { txn_state == Idle && to_record != 0 -> txn = to_record; txn_state = Sent }
	:: d_step {
		txn_state == Sent ->
#if defined(BUG_ONE_CONDITION)
		txn_won = ((txn & unchanged) != 0 -> txn : 0);
#elif defined(BUG_ALL_OR_NOTHING)
		txn_won = ((txn & unchanged) == txn -> txn : 0);
#else
		txn_won = txn & unchanged;
#endif
		promise(one_winner, (txn_won & ~unchanged) == 0);
		changed_by_driver = changed_by_driver | txn_won;
		txn_state = Applied
	}
	:: d_step {
		txn_state == Applied ->
#ifdef BUG_ONE_RESULT
		txn_won = txn;
#endif
		settle(txn, txn_won);
		txn = 0; txn_won = 0; txn_state = Idle
	}
	/* The call times out. Each driver reads its own chain, and goes again if that has not changed. */
	:: d_step {
		may_fail && txn_state != Idle -> faults--;
#ifdef BUG_TIMEOUT_IS_LOSS
		settle(txn, 0);
#else
		settled = txn & ~unchanged;
		settle(settled, settled & changed_by_driver);
#endif
		txn = 0; txn_won = 0; txn_state = Idle; settled = 0
	}
	od
}

/* Every log's chain moves on, whatever has happened to the others in its convoy. */
active proctype Judge() {
	calm = true;
	timeout -> promise(resumes, done == below(LOGS) && (changed_by_rival | changed_by_driver) == below(LOGS))
}
