# An append of 6 MB by gRPC is retried for ever

Found in a review, a hang. **Fixed.**

- **How it showed.** gRPC refused the request by itself, with `RESOURCE_EXHAUSTED` and no `Error`. By the documented rule that means `UNKNOWN`, so a new client sent it again and again. Too many entries in a unary append gave `INTERNAL`, with the same result.
- **Cause.** grpc-go writes the status inside `RecvMsg`, before any interceptor sees the failure.
- **First fix.** gRPC's limit became 32 MiB, and the codec handed its refusals around gRPC. Beyond that the error still meant `UNKNOWN`, and no limit at all would have let one request hold 2 GiB.
- **Fix.** The node [reads each message's length itself](../../internal/serve/grpcapi/oversize.go), from the stream beneath grpc-go's, and answers `TOO_LARGE` without reading the rest. A request that is compressed or cannot be decoded gets `INVALID` in the same way.
- **Attack.** A model testing the fix got no `Error` for a request compressed with deflate, which grpc-go does not know, or for a single call with no request. Both now get `INVALID`. `TestACompressedOrMissingRequestGetsATypedError`, in `test/e2e`.
  Any encoding but that and gzip gets `UNIMPLEMENTED`, as gRPC's specification demands, before the node sees the call.
- **Cost.** It relies on two methods of a type that grpc-go does not export. If a later version drops them, grpc-go reads the requests again, and these tests fail.
- **Tests.** `TestABadRequestGetsATypedErrorAndHarmsNothing` and `TestARequestOverGRPCsOwnLimitGetsATypedError`, in `test/e2e`.
