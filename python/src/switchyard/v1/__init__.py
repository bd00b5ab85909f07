"""The gRPC API, generated from api/switchyard/v1 by `make generate`."""
