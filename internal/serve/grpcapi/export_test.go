package grpcapi

// MaxStarting may be changed by a test that is not parallel.
var MaxStarting = &maxStarting
