package api

// ArchiveProtocol names the protocol that keeps sealed segments at a URL.
const ArchiveProtocol = "archive"
