package client

// A receipt brings a batch's answer to the caller of [Writer.Append].
type receipt struct {
	done     func(position uint64, err error)
	position uint64
	failure  chan error
}

// receipts are those that a writer keeps for its next calls. They are not pooled for
// the whole process, since a channel that is made under testing/synctest cannot leave its test.
type receipts []*receipt

const maxReceipts = 256

func (rs *receipts) take() (r *receipt) {
	if last := len(*rs) - 1; last >= 0 {
		r, *rs = (*rs)[last], (*rs)[:last]
		return r
	}
	made := &receipt{failure: make(chan error, 1)}
	made.done = func(position uint64, err error) {
		made.position = position
		made.failure <- err
	}
	return made
}

func (rs *receipts) put(r *receipt) {
	if len(*rs) < maxReceipts {
		*rs = append(*rs, r)
	}
}
