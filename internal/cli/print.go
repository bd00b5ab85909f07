package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// print writes a command's result: value if --json is set, and otherwise what
// forPeople writes, with the columns that it separates by tabs aligned. The value
// may be a message of the API.
func (f *clientFlags) print(cmd *cobra.Command, value any, forPeople func(w io.Writer)) error {
	if !f.json {
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		forPeople(table)
		return table.Flush()
	}
	if message, ok := value.(proto.Message); ok {
		value = jsonMessage(message)
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// row writes one line of a table. An empty cell shows as a dash, so that the
// columns survive being split at spaces.
func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = cmp.Or(fmt.Sprint(cell), "-")
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// jsonMessage returns what encoding/json should make of a message: every field
// under its name in the .proto, zero or not, and null if it is optional and
// absent. A duration is a number of milliseconds, in NAME_ms. Package protojson
// does not serve, because it quotes 64-bit numbers and scripts compare positions.
func jsonMessage(message proto.Message) any {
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
		name := string(field.Name())
		if field.Message() != nil && field.Message().FullName() == "google.protobuf.Duration" {
			name += "_ms"
		}
		if field.HasPresence() && !m.Has(field) {
			object[name] = nil
		} else {
			object[name] = jsonValue(m.Get(field))
		}
	}
	return object
}

func jsonValue(value protoreflect.Value) any {
	switch value := value.Interface().(type) {
	case protoreflect.Message:
		return jsonMessage(value.Interface())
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

func jsonList[M proto.Message](messages []M) []any {
	list := make([]any, len(messages))
	for i, message := range messages {
		list[i] = jsonMessage(message)
	}
	return list
}
