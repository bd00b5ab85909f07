package grpcapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

func TestARequestWithTooManyFieldsIsNotDecoded(t *testing.T) {
	decode := func(request proto.Message) error {
		encoded, err := proto.Marshal(request)
		require.NoError(t, err)
		decoded := request.ProtoReflect().New().Interface()
		if err = (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, decoded); err == nil {
			require.True(t, proto.Equal(request, decoded))
		}
		return err
	}
	entries := func(n, size int) *api.AppendRequest {
		return &api.AppendRequest{Log: "log", Batch: &api.Batch{Entries: slices.Repeat([][]byte{make([]byte, size)}, n)}}
	}
	require.NoError(t, decode(entries(api.MaxBatchEntries, 128)))
	require.ErrorIs(t, decode(entries(100_000, 0)), errTooManyFields)
	require.ErrorIs(t, decode(&api.SwapRequest{Layout: &api.Layout{Nodes: make([]string, 100_000)}}), errTooManyFields)
}
