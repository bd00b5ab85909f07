package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// A saga tells of a log's lives, one step after another.
type saga struct {
	Lives
	clock time.Duration
}

func (s *saga) now() time.Duration {
	s.clock++
	return s.clock
}

func (s *saga) create() {
	s.Creating(s.now())
	s.Created(s.now())
}

func (s *saga) delete() {
	lastRead := s.now()
	s.Deleting(s.now(), lastRead)
	s.Deleted(s.now())
}

func (s *saga) append(pipeline bool, err error) uint64 {
	entry := s.BeginAppend(s.now(), 1, pipeline)
	s.EndAppend(entry, s.now(), 0, err)
	return entry
}

func TestEachCheckOfALogsLivesCatchesItsLie(t *testing.T) {
	noSuchLog, uncertainty := failure(api.Error_NO_SUCH_LOG, 0), failure(api.Error_UNKNOWN, 0)
	for name, test := range map[string]struct {
		broken Promise
		tell   func(*saga)
	}{
		"the truth": {"", func(s *saga) {
			s.Got(0, 0, s.append(true, nil))
			s.delete()
			s.create()
			s.append(true, noSuchLog)
			s.append(true, noSuchLog)
			s.Got(1, 0, s.append(false, nil))
		}},
		"an entry is in two logs": {AtMostOnce, func(s *saga) {
			entry := s.append(false, uncertainty)
			s.delete()
			s.create()
			s.Got(0, 0, entry)
			s.Got(1, 0, entry)
		}},
		"an entry is in a log that was gone": {Order, func(s *saga) {
			s.delete()
			s.Got(0, 0, s.append(false, uncertainty))
		}},
		"a pipeline goes on in the next log": {PipelineStops, func(s *saga) {
			s.Got(0, 0, s.append(true, nil))
			s.delete()
			s.create()
			s.Got(1, 0, s.append(true, nil))
		}},
		"a pipeline goes on in the next log after a failure": {PipelineStops, func(s *saga) {
			s.Got(0, 0, s.append(true, nil))
			s.delete()
			s.create()
			s.append(true, noSuchLog)
			s.Got(1, 0, s.append(true, nil))
		}},
		"a pipeline that has failed loses a log that lives": {HonestErrors, func(s *saga) {
			s.delete()
			s.Creating(s.now())
			s.Got(1, 0, s.append(true, nil))
			s.append(true, uncertainty)
			s.Created(s.now())
			s.append(true, noSuchLog)
		}},
		"an entry is lost": {NoSilentDrop, func(s *saga) {
			s.append(false, nil)
			s.delete()
		}},
		"no log takes an entry": {NoSilentDrop, func(s *saga) {
			s.delete()
			s.append(false, nil)
		}},
		"an entry moves":                 {FixedPosition, func(s *saga) { s.Got(0, 1, s.append(false, nil)) }},
		"nobody sent an entry":           {WholeEntries, func(s *saga) { s.Got(0, 0, 7) }},
		"an old epoch is kept":           {HonestErrors, func(s *saga) { s.append(false, failure(api.Error_INVALID, 0)) }},
		"a shared writer does not go on": {HonestErrors, func(s *saga) { s.append(false, noSuchLog) }},
		"a failed append is read":        {HonestErrors, func(s *saga) { s.Got(0, 0, s.append(true, noSuchLog)) }},
		"a writer keeps failing": {HonestErrors, func(s *saga) {
			s.append(false, uncertainty)
			s.append(false, uncertainty)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, h := new(saga), new(History)
			s.create()
			test.tell(s)
			s.Check(h)
			want := map[Promise]int{}
			if test.broken != "" {
				want[test.broken] = 1
			}
			require.Equal(t, want, h.Check().Broken)
		})
	}
}
