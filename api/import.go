package api

// MaxImportRuns bounds the runs of one [ImportRequest].
const MaxImportRuns = 1024
