package api

// ArchiveProtocol names the protocol that keeps sealed segments at a URL.
const ArchiveProtocol = "archive"

// These name the commit rules, for [Layout.Commit].
const (
	// CommitFast commits a batch once all its replicas have synced it, and otherwise as CommitWitnessed does. Acknowledged entries
	// can be lost unnoticed if a majority of the replicas lose their last writes together.
	CommitFast = "fast"
	// CommitWitnessed commits a batch once a majority of its replicas have synced it, and their witnesses would notice its loss.
	// It is the default.
	CommitWitnessed = "witnessed"
)
