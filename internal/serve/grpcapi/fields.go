package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/switchyard-log/switchyard/api"
)

// maxFields is far more than any request within the API's limits has. Two million empty
// entries fit in a message, and the generated code would take 50 MB to hold them.
const maxFields = 4 * api.MaxBatchEntries

var errTooManyFields = api.Errorf(api.Error_TOO_LARGE, "a request has at most %d fields, and one append %d entries", maxFields, api.MaxBatchEntries)

// unmarshal is [proto.Unmarshal], but first counts the fields of a message that could have too many.
func unmarshal(encoded []byte, m proto.Message) error {
	return unmarshalWith(proto.UnmarshalOptions{}, encoded, m)
}

func unmarshalWith(options proto.UnmarshalOptions, encoded []byte, m proto.Message) error {
	if len(encoded) > 2*maxFields && countFields(encoded, m.ProtoReflect().Descriptor(), 0) > maxFields {
		return errTooManyFields
	}
	return options.Unmarshal(encoded, m)
}

// countFields adds a message's fields, and those of the messages within it, to a count. It
// stops once that is too high, or at anything malformed.
func countFields(encoded []byte, message protoreflect.MessageDescriptor, count int) int {
	for ; len(encoded) > 0 && count <= maxFields; count++ {
		number, kind, n := protowire.ConsumeField(encoded)
		if n < 0 {
			break
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tag:])
			count = countFields(inner, field.Message(), count+1) - 1
		}
		encoded = encoded[n:]
	}
	return count
}
