// Package version numbers the sets of formats and messages that a cluster may use.
//
// A cluster has one version, which the metadata store holds and which only rises. A build reads every
// format up to [Newest] at all times. It writes or sends something that an older build would refuse or
// misread only once the cluster version has reached the version that introduced it. Until then, any
// node can go back to the older build.
//
// Nodes learn of a rise at different moments, so only a writer or sender may consult the version.
// A reader or receiver must accept the new form even while its own node still knows the old version.
package version

import "errors"

// A Version is a cluster version. Zero means that it is not known, and is lower than all others.
type Version uint32

const (
	// V1 is the version of a cluster whose metadata store records none. Builds up to 110b5a70 run only at V1.
	V1 Version = 1
	// V2 covers every format and message that was added after 110b5a70, up to 0.2.0.
	V2 Version = 2
	// V3 covers every format and message that was added after 0.2.0, up to 0.2.1.
	V3 Version = 3
	// V4 covers every format and message that was added after 0.2.1, up to 94f429be.
	V4 Version = 4
	// V5 covers every format and message that was added after 94f429be.
	V5 Version = 5

	// Oldest is the lowest version at which this build serves. It still reads all that was stored at lower ones.
	Oldest = V3
	// Newest is the highest version that this build supports. New and restored clusters start at it.
	Newest = V5
)

// ErrTooOld refuses a cluster that is below [Oldest].
var ErrTooOld = errors.New("this release needs cluster version 3: first run release 0.2.1 on every node, and its 'switchyard upgrade confirm'")
