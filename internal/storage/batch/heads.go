package batch

import "iter"

// Heads are a batch's records without their entries. That is all that the deduplication
// table needs of a batch, and at 1 KB an entry it is a twentieth of the bytes or less.
type Heads []byte

// Heads returns those of the batch. A checkpoint has none. They may share the batch's memory.
func (b Batch) Heads() (heads Heads) {
	if b.InColumns() {
		return b.columnar().heads
	}
	const usualHead = 48
	var r Record
	for body := b.Body(); b.Kind() == Records && len(body) > 0; {
		size, rest, err := r.ParseHead(body)
		if err != nil || size > len(rest) {
			panic(ErrMalformed) // Only Encode makes a batch that passes Check.
		}
		if heads == nil { // The other records are likely to be like the first.
			heads = make(Heads, 0, usualHead*(1+len(body)/(usualHead+size)))
		}
		heads, body = append(heads, body[:len(body)-len(rest)]...), rest[size:]
	}
	return heads
}

// Check fails unless [Heads.Records] can decode them.
func (h Heads) Check() (err error) {
	for r := new(Record); len(h) > 0 && err == nil; {
		_, _, h, err = r.parseHead(h)
	}
	return err
}

// Next decodes the first record, which gets its count but no entries or tags, and returns the others.
func (h Heads) Next(r *Record) Heads {
	_, _, rest, err := r.parseHead(h)
	if err != nil {
		panic(err)
	}
	return rest
}

// Records yields the records, in one reused value.
func (h Heads) Records() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		var r Record
		for rest := h; len(rest) > 0; {
			if rest = rest.Next(&r); !yield(&r) {
				return
			}
		}
	}
}
