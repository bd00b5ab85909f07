// Package apijson gives the API's messages the one JSON form that the command
// line and the HTTP API share.
package apijson

import (
	"encoding/json"
	"io"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// NewEncoder returns an encoder that does not escape HTML.
func NewEncoder(w io.Writer) *json.Encoder {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder
}

// Message returns what encoding/json should make of a message: every field
// under its name in the .proto, zero or not, and null if it is optional and
// absent. A duration is a number of milliseconds, in NAME_ms. Package protojson
// does not serve, because it quotes 64-bit numbers and scripts compare positions.
func Message(message proto.Message) any {
	switch message := message.(type) {
	case *timestamppb.Timestamp:
		return message.AsTime()
	case *durationpb.Duration:
		return float64(message.AsDuration()) / float64(time.Millisecond)
	}
	object := map[string]any{}
	m := message.ProtoReflect()
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if name := fieldName(field); field.HasPresence() && !m.Has(field) {
			object[name] = nil
		} else {
			object[name] = jsonValue(m.Get(field))
		}
		if isID(field) {
			object[fieldName(field)+stringSuffix] = m.Get(field).String()
		}
	}
	return object
}

func fieldName(field protoreflect.FieldDescriptor) string {
	if field.Message() != nil && field.Message().FullName() == "google.protobuf.Duration" {
		return string(field.Name()) + "_ms"
	}
	return string(field.Name())
}

func jsonValue(value protoreflect.Value) any {
	switch value := value.Interface().(type) {
	case protoreflect.Message:
		return Message(value.Interface())
	case protoreflect.List:
		list := make([]any, value.Len())
		for i := range list {
			list[i] = jsonValue(value.Get(i))
		}
		return list
	case protoreflect.Map:
		object := map[string]any{}
		for key, item := range value.Range {
			object[key.String()] = jsonValue(item)
		}
		return object
	default:
		return value
	}
}

// List is [Message] for each of several.
func List[M proto.Message](messages []M) []any {
	list := make([]any, len(messages))
	for i, message := range messages {
		list[i] = Message(message)
	}
	return list
}
