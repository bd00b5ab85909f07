/* The switches of successor.pml, with their defaults. */

/* What is searched. */
#ifndef SEGMENTS /* how many segments the chain may name, successors included; at most 7 */
#define SEGMENTS 4
#endif
#ifndef BATCHES /* batches in a segment, its begin included; at most 3 */
#define BATCHES 2
#endif
#ifndef RACES /* seals and closes are steps of their own, apart from the decisions that use them */
#define RACES 0
#endif
#ifndef CLOSES /* an incarnation may close its own segment, in place of a seal */
#define CLOSES 1
#endif
#ifndef TAIL_CHECKS /* a client checks the tail */
#define TAIL_CHECKS 0
#endif
#ifndef BACKGROUND /* the old segment is sealed after a planned swap */
#define BACKGROUND 0
#endif
#ifndef TRIM /* runs write copies of the table, and old placements are deleted */
#define TRIM 0
#endif
#ifndef TABLE_PARTS /* a segment may end in part of a table */
#define TABLE_PARTS 0
#endif
#ifndef LOST_DISKS /* one loglet is lost for good, and an operator may accept the loss */
#define LOST_DISKS 0
#endif
#ifndef RESTORE /* the chain may be lost, and rebuilt from the disks */
#define RESTORE 0
#endif
#ifndef GUARDS /* a successor needs its guards' votes, and may be voted out without being ended */
#define GUARDS 0
#endif

/* Other designs. */
#ifndef ONE_SUCCESSOR /* there is only the standby's, and the live sequencer may hand over to it */
#define ONE_SUCCESSOR 0
#endif
#ifndef PLANNED_FIRST /* a planned successor is recorded only while there is no standby's, so none acknowledges it */
#define PLANNED_FIRST 0
#endif
#ifndef DRAIN /* the old sequencer hands over only once all is published, so no begin is tentative */
#define DRAIN 0
#endif
#ifndef MARKER /* a tentative begin may be confirmed by a seal, and then a committed batch that says so */
#define MARKER 0
#endif
#ifndef RECORD_EARLY /* a standby records its handover before its begin has committed */
#define RECORD_EARLY 0
#endif
#ifndef CHAIN_SHOWS /* readers may read up to a boundary as soon as the chain has it */
#define CHAIN_SHOWS 0
#endif

/* BUG=name plants one of these mistakes. */
#ifndef BUG
#define BUG 0
#endif
#define bug(name) (BUG == name)

mtype = {
	IGNORES_PLANNED,          /* a standby begins without finding the planned successor empty */
	NO_ACK,                   /* a planned successor is used before the standby has acknowledged it */
	ACK_AFTER_BEGIN,          /* a standby acknowledges one after writing its own begin */
	BEGIN_DURING_SEAL,        /* a standby writes begin while its seal is still repairing */
	RESUME_AFTER_HAND,        /* the old sequencer appends again after handing its boundary on */
	NO_WAIT_FOR_OLD,          /* the new sequencer answers as soon as a tentative begin has committed */
	MAJORITY_CONFIRMS,        /* or once all below the boundary is on a majority */
	SEAL_CONFIRMS,            /* or once a seal has reached the boundary */
	CHAIN_CONFIRMS,           /* or once another node has kept it in the chain */
	RESEND_BEFORE_BEGIN,      /* a standby answers resends before its begin has committed */
	TAIL_BEFORE_BEGIN,        /* or tail checks */
	TAIL_AFTER_HAND,          /* the old sequencer answers tail checks after handing its boundary on */
	TAIL_ONCE_CLOSED,         /* or after closing */
	TAIL_WITHOUT_ROUND,       /* or without CheckOpen */
	COMMIT_WITHOUT_BOUNDARY,    /* a reader takes a successor's commit point for the old segment's */
	RECORD_BEFORE_COMMIT,     /* a planned handover is recorded before its begin has committed */
	RECORD_BEFORE_OLD,        /* or before the old sequencer has published all below it */
	RECORD_UNNAMED,           /* a handover is recorded on a chain that no longer names the successor */
	BACKGROUND_SEAL_EARLY,    /* the background seal does not wait for the old sequencer */
	REPLACE_UNSEALED,         /* a successor is replaced without being found empty */
	ANSWER_WITHOUT_VOTE,      /* a successor answers before its guards have voted for it */
	VOTE_TWICE,               /* or they vote against one that they have voted for */
	TESTS_FINAL_BEGIN,        /* an outsider tests a standby's begin against its own tail */
	KEEPS_TENTATIVE,          /* or keeps a tentative begin without that test */
	PREFERS_PLANNED,          /* or prefers the planned begin to the standby's */
	CLOSE_COVERS_SUCCESSORS,  /* or leaves the successors alone if the old sequencer has closed */
	WRITE_IGNORES_SUCCESSORS, /* or retries its write on a chain with a new successor */
	TABLE_IS_BEGIN,           /* a table written ahead into a successor is taken for a begin */
	PART_IS_EMPTY,            /* a segment that ends in part of a table is taken for empty */
	TABLE_WITHOUT_FLIGHT,     /* the new table leaves out the batches in flight */
	TABLE_PAST_END,           /* or includes batches beyond the boundary */
	TABLE_BEFORE_ANSWER,      /* a copy of the table is written behind a begin that is still tentative */
	TABLE_PROVES_NOTHING,     /* a tentative begin is tested against a segment that has been trimmed */
	TRIM_PAST_TABLE,          /* a trim does not wait for a later copy of the table */
	TRIM_ON_SENT_TABLE,       /* or for that copy to be published */
	TRIM_UNRECORDED,          /* or for the handover to be recorded */
	DELETE_BEFORE_STANDBY,    /* a planned segment is deleted while a dropped standby's successor is unsealed */
	LOST_IS_EMPTY,            /* a successor that cannot be sealed is taken for empty */
	LOSS_SKIPS_SEALS,         /* a loss is accepted without ending the segments that survive */
	LOSS_KEEPS_SEALED_TAIL,   /* or keeps the old segment up to a seal's tail */
	LOSS_WITHOUT_GAP,         /* or goes on from a known commit point */
	NAMES_EMPTY,              /* a begin names an empty predecessor */
	NAMES_ONLY_SEALED,        /* a begin does not name a successor that the chain had dropped already */
	RESTORE_BY_BYTES,         /* a restore ends a segment where its bytes stop */
	RESTORE_KEEPS_TENTATIVE,  /* or keeps a tentative begin without the test */
	RESTORE_IGNORES_SILENT    /* or goes on although a segment did not answer */
};

/* GOAL=name asks whether the model reaches one of these states. */
#ifdef GOAL
#define WITNESSES 1
#else
#define WITNESSES 0
#define GOAL 0
#endif
#define goal(name) (GOAL == name)

mtype = {
	FAILOVER_WITHOUT_STORE, /* a standby answers appends that the chain knows nothing of, with a planned successor recorded too */
	SWAP_THEN_FAILOVER,     /* the same, from a segment that a planned swap opened */
	SWAP_ABANDONED,         /* a planned successor has committed an append, and the old segment is sealed below its boundary */
	DEAD_LOGLET_LEFT        /* a standby answers, after a loglet that could not be sealed */
};
