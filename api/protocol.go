package api

// ArchiveProtocol names the protocol that keeps sealed segments at a URL.
const ArchiveProtocol = "archive"

// These name the commit rules, for [Layout.Commit].
const (
	// CommitFast commits a batch once its replicas have synced it, and a fourth node too if they are three.
	// If one of those is late, it does as CommitWitnessed does. It is the default.
	CommitFast = "fast"
	// CommitWitnessed commits a batch once a majority of its replicas have synced it, and their witnesses would notice its loss.
	CommitWitnessed = "witnessed"
)

// These name the codecs, for [Layout.Compress].
const (
	// CompressZstd has the sequencer compress each batch that shrinks, for the disks, the links and the readers.
	CompressZstd = "zstd"
	// CompressNone leaves entries as they are. It is the default.
	CompressNone = "none"
)
