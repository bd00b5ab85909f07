package api

const (
	// HasTags is added to [Batch.EntriesEach] and [Run.BatchSize] in a message that has tags. An older node
	// ignores the tags, as it does any field that it does not know, but refuses so large a number. So it cannot drop them.
	HasTags = 1 << 30

	// MaxReadTags is how many tags a read may name.
	MaxReadTags = 4096
)

// EntriesEach is the size of the run's atomic batches.
func (r *Run) EntriesEach() uint64 { return uint64(r.BatchSize &^ HasTags) }

// freeTags is how many of a batch's tags do not count towards [MaxBatchBytes]. A stored batch has no room for more beside entries of that size.
const freeTags = 4096

// TagBytes is what so many tags add to the size of their batch.
func TagBytes(tags int) int { return 8 * max(tags-freeTags, 0) }

// TooOldForTags is the error of a cluster, or of a node, that has no tags.
func TooOldForTags() *Error {
	return Errorf(Error_INVALID, "tags need cluster version 5: upgrade every node, and run 'switchyard upgrade confirm'")
}
