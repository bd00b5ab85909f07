# An append of 6 MB by gRPC is retried for ever

Found in a review, a hang. **Partly fixed.**

- **How it showed.** gRPC refused the request by itself, with `RESOURCE_EXHAUSTED` and no `Error`. By the documented rule that means `UNKNOWN`, so a new client sent it again and again. Too many entries in a unary append gave `INTERNAL`, with the same result.
- **Cause.** grpc-go writes the status inside `RecvMsg`, before any interceptor sees the failure.
- **Fix.** gRPC's limit is now 32 MiB, and [the codec hands its refusals around gRPC](../../internal/serve/grpcapi/oversize.go) without decoding the request. The memory guard counts those bytes like any others.
  No limit at all would let one request hold 2 GiB in a program that embeds a node without a memory limit. So beyond 32 MiB the client must check the size, as the API's rules now say.
- **Test.** `TestABadRequestGetsATypedErrorAndHarmsNothing`, in `test/e2e`.
- **What is left.** Beyond 32 MiB the error still means `UNKNOWN`, so a bare gRPC client that does not check the size retries for ever. `TestARequestOverGRPCsOwnLimitGetsATypedError`, in `test/e2e`, is marked.
  No fix has been tried yet. Try reading each message's length before grpc-go does, or having the rules and `api.AsError` take that one status for `TOO_LARGE`.
