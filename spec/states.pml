/*
 * A sequencer's states, and the transitions between them. The code is internal/log/sequencer/state.go.
 *
 * invitation.pml changes a state only through this table. The simulator reads
 * it too, and fails a run in which the code makes a transition that is not here.
 * A dormant sequencer stays Open. What it does between Sleep and Wake is in dormant.pml.
 */

mtype = { Prepared, Invited, Replaying, Beginning, Open, Draining, Failed, Closed };

/*                               From                          To */
#define Invite(s)   transition(s, is(s, Prepared), Invited)
#define Withdraw(s) transition(s, is(s, Invited), Prepared)
#define Replay(s)   transition(s, is(s, Prepared) || is(s, Invited), Replaying)
#define Begin(s)    transition(s, is(s, Replaying), Beginning)
#define Decide(s)   transition(s, is(s, Beginning), Open)
#define Sleep(s)    transition(s, is(s, Open), Open)
#define Wake(s)     transition(s, is(s, Open), Open)
#define Drain(s)    transition(s, is(s, Open), Draining)
#define Fail(s)     transition(s, is(s, Beginning) || is(s, Open) || is(s, Draining), Failed)
#define Close(s)    transition(s, is(s, Prepared) || is(s, Invited) || is(s, Replaying) || is(s, Beginning) || is(s, Open) || is(s, Draining) || is(s, Failed), Closed)

#define is(s, which)            (state[s] == which)
#define transition(s, from, to) (from) -> state[s] = to
