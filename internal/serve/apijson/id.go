package apijson

import (
	"encoding/json"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// IDs are random in all 64 bits, and jq and JavaScript round numbers beyond 53. So an answer gives each ID
// a second time as a string, under its name with this suffix, and a request may give either form.
const stringSuffix = "_str"

func isID(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.Uint64Kind && !field.IsList() && strings.HasSuffix(string(field.Name()), "_id")
}

// An ID in a request is a number, or the same digits in a string.
type ID uint64

// UnmarshalJSON implements [json.Unmarshaler].
func (id *ID) UnmarshalJSON(text []byte) error {
	digits := json.Number("0") // A null leaves it so.
	if err := json.Unmarshal(text, &digits); err != nil {
		return err
	}
	number, err := strconv.ParseUint(digits.String(), 10, 64)
	*id = ID(number)
	return err
}
