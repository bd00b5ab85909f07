package batch

import "iter"

// Heads are a batch's records without their entries. That is all that the writers'
// table needs of a batch, and at 1 KB an entry it is a twentieth of the bytes or less.
type Heads []byte

// Heads returns those of the batch. A checkpoint has none.
func (b Batch) Heads() (heads Heads) {
	for r := range b.Records() {
		heads = r.AppendHead(heads)
	}
	return heads
}

// Check fails unless [Heads.Records] can decode them.
func (h Heads) Check() (err error) {
	for r := new(Record); len(h) > 0 && err == nil; {
		_, h, err = r.ParseHead(h)
	}
	return err
}

// Records yields the records, in one reused value. They have their count, but no entries.
func (h Heads) Records() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		var r Record
		for rest := h; len(rest) > 0; {
			var err error
			if _, rest, err = r.ParseHead(rest); err != nil {
				panic(err)
			}
			if !yield(&r) {
				return
			}
		}
	}
}
