package api

import "time"

// Keepalive is how often a node sends an empty response on a stream that it owes one, so that the client can tell a
// log that is slow or idle from a node that it cannot reach. It is slow, because tens of thousands of streams may be
// waiting out the same pause. A client learns of a lost node much sooner, from WatchNode.
const Keepalive = time.Second
