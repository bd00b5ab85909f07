package batch

import (
	"iter"
	"slices"
)

// A Tag is a number by which a reader can choose entries. An entry that was given none has the tag 0.
type Tag uint64

// TagSize is the size of an encoded tag.
const TagSize = 8

// Tags are those of consecutive entries, encoded as the packed fixed64 of a protocol buffer. Empty Tags mean that all are 0.
type Tags []byte

// PackTags encodes one tag for each entry. It returns none if all are 0.
func PackTags[T ~uint64](tags []T) Tags {
	if !slices.ContainsFunc(tags, func(t T) bool { return t != 0 }) {
		return nil
	}
	packed := make(Tags, 0, TagSize*len(tags))
	for _, t := range tags {
		packed = le.AppendUint64(packed, uint64(t))
	}
	return packed
}

// OrNone returns no tags if all are 0. A record must have its tags in that form, so that its digest has only one value.
func (t Tags) OrNone() Tags {
	if !slices.ContainsFunc(t, func(b byte) bool { return b != 0 }) {
		return nil
	}
	return t
}

// At returns the tag of the entry with that index.
func (t Tags) At(i int) Tag {
	if len(t) == 0 {
		return 0
	}
	return Tag(le.Uint64(t[TagSize*i:]))
}

// Slice returns the tags of the entries from one index to another.
func (t Tags) Slice(from, to int) Tags {
	if len(t) == 0 {
		return nil
	}
	return t[TagSize*from : TagSize*to : TagSize*to]
}

// Tagged yields each of the record's entries with its tag.
func (r *Record) Tagged() iter.Seq2[Tag, []byte] {
	return func(yield func(Tag, []byte) bool) {
		i := 0
		for entry := range r.Entries.All() {
			if !yield(r.Tags.At(i), entry) {
				return
			}
			i++
		}
	}
}

// Tags returns one tag for each of the batch's entries, or none if all are 0. It decompresses nothing.
// They may share the batch's memory.
func (b Batch) Tags() Tags {
	if !b.InColumns() {
		return nil
	}
	c, size := b.columnar(), TagSize*b.count()
	if len(c.tags) == 0 {
		return nil
	} else if len(c.tags) == size {
		return c.tags
	}
	all, at := make(Tags, size), 0
	for r := range c.records() {
		copy(all[at:], r.Tags)
		at += TagSize * r.Count
	}
	return all
}
