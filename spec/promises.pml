/*
 * The promises, by name. Each stays true until a model breaks it, so that the
 * verifier's "assertion violated" says which one fell.
 */

bool durable = true;        /* 1: what may be shown is synced on a majority */
bool fixed_position = true; /* 1: no seal and no chain ends below a commit */
bool readers_agree = true;  /* 2: a position never shows two entries */
bool no_gaps = true;        /* 2: positions are dense from 0 */
bool at_most_once = true;   /* 2: a token never shows at two positions */
bool tail_covers = true;    /* 3: a tail check covers what was acknowledged before it */
bool reads_finish = true;   /* 3: whatever lies below a tail can be read */
bool no_silent_drop = true; /* 4: an acknowledged append is where its answer says */
bool writer_order = true;   /* 4: one writer's appends keep their order */
bool resumes = true;        /* 6: from every state, the log can go on to serve */
bool seal_agrees = true;    /* the seal after a planned swap returns the boundary */
bool unreached = true;      /* not a promise: it falls to show that a model reaches a GOAL */

/* Promise 5 is that all of these hold while nodes restart and disks go back. */

#define promise(name, holds) name = (holds); assert(name)

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Sets of small numbers are bit masks. */
#define only(i)          (1 << (i))
#define below(n)         (only(n) - 1)
#define contains(set, i) (((set) & only(i)) != 0)
