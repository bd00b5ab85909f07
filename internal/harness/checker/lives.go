package checker

import (
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// Lives is the record of a name whose log is deleted and made again under its writers. Each log
// of the name is one life. Entries are numbers, and each append has one. It is safe for concurrent use.
type Lives struct {
	mu      sync.Mutex
	lives   []life
	appends []attempt
	found   []finding
}

// A life is one log of the name. It may have existed from creating to deleted, and certainly did from created to deleting.
type life struct {
	creating, created, deleting, deleted time.Duration
	// lastRead is when a read began that went from the start to the tail.
	lastRead time.Duration
}

// An attempt is one append to whichever log has the name.
type attempt struct {
	// A Caller waits for each answer before it sends the next append.
	Caller uint32
	// Pipeline is set if the caller's writer must not go on to another log.
	Pipeline     bool
	Began, Ended time.Duration
	Position     uint64
	Err          error
}

type finding struct {
	life            int
	position, entry uint64
}

// Creating records that the next log is about to be made, and returns its number.
func (l *Lives) Creating(now time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lives = append(l.lives, life{creating: now, created: never, deleting: never, deleted: never})
	return len(l.lives) - 1
}

// Created records that the latest log has been made.
func (l *Lives) Created(now time.Duration) { l.note(func(x *life) { x.created = now }) }

// Deleting records that the latest log is about to be deleted, and when the last whole read of it began.
func (l *Lives) Deleting(now, lastRead time.Duration) {
	l.note(func(x *life) { x.deleting, x.lastRead = now, lastRead })
}

// Deleted records that the latest log has been deleted.
func (l *Lives) Deleted(now time.Duration) { l.note(func(x *life) { x.deleted = now }) }

func (l *Lives) note(change func(*life)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.lives[len(l.lives)-1])
}

// BeginAppend records an append, and returns its entry.
func (l *Lives) BeginAppend(now time.Duration, caller uint32, pipeline bool) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.appends = append(l.appends, attempt{Caller: caller, Pipeline: pipeline, Began: now, Ended: never, Err: api.Errorf(api.Error_UNKNOWN, "no answer")})
	return uint64(len(l.appends) - 1)
}

// EndAppend records an append's answer.
func (l *Lives) EndAppend(entry uint64, now time.Duration, position uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := &l.appends[entry]
	a.Ended, a.Position, a.Err = now, position, err
}

// Got records that a reader of one life found an entry.
func (l *Lives) Got(life int, position, entry uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.found = append(l.found, finding{life, position, entry})
}

// Check reports what was broken to a history.
func (l *Lives) Check(h *History) {
	l.mu.Lock()
	defer l.mu.Unlock()
	where := map[uint64]finding{}
	for _, f := range l.found {
		first, again := where[f.entry]
		switch {
		case f.entry >= uint64(len(l.appends)):
			h.Violate(WholeEntries, l.lives[f.life].creating, "life %d of a log holds bytes at position %d that nobody sent", f.life, f.position)
		case again && first != f:
			h.Violate(AtMostOnce, l.appends[f.entry].Began, "append %d is at position %d in life %d of a log, and at %d in life %d",
				f.entry, first.position, first.life, f.position, f.life)
		default:
			where[f.entry] = f
		}
	}

	type caller struct {
		knows    int  // the last life that it has made a whole call in
		pipeline int  // the life that its pipeline has landed in
		failed   bool // whether its last append did
	}
	const none = -1
	callers := map[uint32]*caller{}
	for entry, a := range l.appends {
		c := callers[a.Caller]
		if c == nil {
			c = &caller{knows: none, pipeline: none}
			callers[a.Caller] = c
		}
		fail := func(p Promise, format string, args ...any) {
			h.Violate(p, a.Began, "append %d, to a log that is deleted and made again, "+format, append([]any{entry}, args...)...)
		}
		f, found := where[uint64(entry)]
		during, overlapsOne := none, false
		for i, x := range l.lives {
			overlapsOne = overlapsOne || x.creating <= a.Ended && a.Began <= x.deleted
			if x.created < a.Began && a.Ended < x.deleting {
				during = i
			}
		}
		switch code := api.AsError(a.Err).GetCode(); {
		case a.Ended == never:
			fail(NoSilentDrop, "was never answered")
		case found && a.Began > l.lives[f.life].deleted:
			fail(Order, "is in life %d, which had ended before it was sent", f.life)
		case a.Err == nil && found && f.position != a.Position:
			fail(FixedPosition, "was acknowledged at position %d, and read at %d", a.Position, f.position)
		case a.Err == nil && (!overlapsOne || !found && during != none && a.Ended < l.lives[during].lastRead):
			fail(NoSilentDrop, "was acknowledged at position %d, and is in no log", a.Position)
		case a.Err == nil && found && a.Pipeline && c.pipeline != none && c.pipeline != f.life:
			fail(PipelineStops, "is in life %d, and its predecessors are in life %d", f.life, c.pipeline)
		case a.Err == nil:
		case code != api.Error_UNKNOWN && code != api.Error_NO_SUCH_LOG:
			fail(HonestErrors, "failed with %v: %v", code, a.Err)
		case code == api.Error_NO_SUCH_LOG && found:
			fail(HonestErrors, "failed with %v, and was read in life %d", code, f.life)
		case a.Pipeline && c.failed && code == api.Error_NO_SUCH_LOG && (during == none || c.pipeline != during): // It keeps to a log that is gone.
		case during != none && (c.knows == during || code == api.Error_NO_SUCH_LOG && (!a.Pipeline || c.pipeline == during)):
			// Only a caller's first append to a new log may fail: as a pipeline's end, or unresolved as to the old log.
			fail(HonestErrors, "failed with %v all within life %d: %v", code, during, a.Err)
		}
		if c.knows, c.failed = during, a.Err != nil; found && !c.failed {
			c.pipeline = f.life
		}
	}
}
