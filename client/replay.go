package client

import "github.com/switchyard-log/switchyard/api"

// A replay sums up a named writer's batches that were ALREADY_LANDED. The log can compare those only all together.
type replay struct{ count, sum uint64 }

// add counts such an answer. It returns nil if all those batches are now known to be the ones that landed.
func (r *replay) add(answer *api.Error) error {
	forgotten := answer.GetForgotten()
	r.count, r.sum = r.count+1, r.sum+forgotten.GetPart()
	switch {
	case r.count != forgotten.GetCount():
		return answer
	case r.sum != forgotten.GetSum():
		return api.Errorf(api.Error_TOKEN_REUSED, "some of the %d batches that have no position are not in the log, "+
			"since an earlier run used their tokens for others", r.count).With(answer.Value)
	}
	return nil
}
