package api

import "embed"

// Sources are the .proto files, from whose comments a node describes its HTTP API.
//
//go:embed switchyard/v1/*.proto
var Sources embed.FS
