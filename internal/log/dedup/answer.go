package dedup

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// An Answer is what a writer is told about one append.
type Answer struct {
	// Code is zero if the append landed.
	Code api.Error_Code
	// Value is the position, or else the number that the code describes.
	Value uint64
	// Forgotten may come with ALREADY_LANDED.
	Forgotten *Forgotten
}

var (
	// Expired says that the table has forgotten the writer or the answer, so an earlier attempt may have landed.
	Expired = Answer{Code: api.Error_EXPIRED}
	// ExpiredUnlanded is what a gateway makes of that if it has made no earlier attempt. The API gives that meaning to the value.
	ExpiredUnlanded = Answer{Code: api.Error_EXPIRED, Value: 1}
)

var verdictCodes = [...]api.Error_Code{
	batch.WrongTail: api.Error_WRONG_TAIL, batch.Fenced: api.Error_FENCED, batch.Forbidden: api.Error_FORBIDDEN,
}

func (r remembered) answer() Answer { return Answer{Code: verdictCodes[r.verdict()], Value: r.value} }

// Err explains an answer that is not a position.
func (a Answer) Err() *api.Error {
	fail := func(format string, args ...any) *api.Error { return api.Errorf(a.Code, format, args...).With(a.Value) }
	switch a.Code {
	case api.Error_CODE_UNSPECIFIED:
		return nil
	case api.Error_WRONG_TAIL:
		return fail("the tail was %d, not the one expected", a.Value)
	case api.Error_FENCED:
		if a.Value == api.StopFence {
			return fail("the log is stopped, by the highest fence, as when its standby has been promoted: append to that one, or let this one go on with 'switchyard log reset-fence'")
		}
		return fail("the fence is now %d: another writer has raised it, a deleted log of this name had come that far, or a reset or an accepted loss has begun a later generation", a.Value)
	case api.Error_FORBIDDEN:
		if a == refusedByStandby {
			return api.Errorf(a.Code, "the log is a standby, and takes no appends until 'switchyard log promote'")
		}
		return fail("to raise the fence above %d takes an access token that grants fence on the log, and to append to a database's log takes admin; "+
			"only 'switchyard log stop' sets the fence 2^64 - 1", a.Value)
	case api.Error_STOPPED:
		return fail("this batch was not appended, because an earlier one in its pipeline failed")
	case api.Error_TOKEN_REUSED:
		return fail("this writer and sequence number were used for a different append; the next free number is %d", a.Value)
	case api.Error_OUT_OF_SEQUENCE:
		if a.Value == 0 {
			return fail("the log remembers no append of this writer: a new one's next sequence number is 0, " +
				"and one that it has forgotten goes on where it was, with a fresh epoch and with settled equal to its sequence")
		}
		return fail("this writer's next sequence number is %d", a.Value)
	case api.Error_ALREADY_LANDED:
		e := fail("this token was used long ago, and its position is forgotten; the next free number is %d", a.Value)
		if f := a.Forgotten; f != nil {
			e.Forgotten = &api.Error_Forgotten{Part: f.Part, Count: f.Count, Sum: f.Sum}
		}
		return e
	case api.Error_EXPIRED:
		return fail("the log has forgotten this writer or key or its answer, or cannot tell it from one that it has; read the log to see what has landed, " +
			"and send the rest under a new name, with the epoch that a tail check gives")
	case api.Error_REFUSED:
		if a.OverQuota() {
			return fail("the log has reached a quota").With(1)
		}
		return fail("the log's deduplication table has no room for more of this principal's writers or unsettled answers; " +
			"try again later, and reuse writers and settle their answers").With(1)
	}
	return fail("the writer's epoch is beyond the latest that this log has given, %d", a.Value)
}

// OverQuota reports whether [Draft.Admit] refused the append. The value is then the one that it gave.
func (a Answer) OverQuota() bool { return a.Code == api.Error_REFUSED && a.Value != 0 }

// Failed reports whether the answer is anything but a position.
func (a Answer) Failed() bool { return a.Code != api.Error_CODE_UNSPECIFIED }

// Temporary reports whether the append was turned down for now, so that the same record may land later.
func (a Answer) Temporary() bool {
	return a.Code == api.Error_REFUSED || a.Code == api.Error_OUT_OF_SEQUENCE || a.Code == api.Error_INVALID
}

// UsedToken reports whether the answer is the recorded decision on a token, so that the writer's next append needs the next sequence number.
func (a Answer) UsedToken() bool {
	return !a.Failed() || a != refusedByStandby && a.Err().FailedCondition()
}
