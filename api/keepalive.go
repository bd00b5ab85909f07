package api

import "time"

// Keepalive is how often a node sends an empty response on a stream that it owes one, so that the client can tell a
// log that is slow or idle from a node that it cannot reach. It is slow, because tens of thousands of streams may be
// waiting out the same pause. A client learns of a lost node much sooner, from WatchNode.
const Keepalive = time.Second

// AnswerAge is how old a node's knowledge may be when it answers a request with only_asks by itself.
const AnswerAge = time.Second

// MaxAskIdle is the longest that a writer may have been idle if it sets only_asks.
const MaxAskIdle = time.Minute
