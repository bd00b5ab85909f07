package apijson

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/switchyard-log/switchyard/api"
)

// An Object is a part of an OpenAPI 3.0 description.
type Object = map[string]any

// Schemas are those of an OpenAPI description, by name.
type Schemas map[string]Object

// Ref returns a reference to one of the schemas.
func Ref(name string) Object { return Object{"$ref": "#/components/schemas/" + name} }

// Answer adds the schema of what [Message] makes of a message, and those that it needs. It returns a reference.
func (s Schemas) Answer(message protoreflect.MessageDescriptor) Object {
	name := string(message.Name())
	if s[name] == nil {
		s[name] = Object{"type": "object", "description": comments()[name]}
		properties, required := Object{}, []string{}
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			schema := s.field(field)
			if field.HasPresence() {
				if schema["$ref"] != nil {
					schema = Object{"allOf": []Object{schema}}
				}
				schema["nullable"] = true
			}
			properties[fieldName(field)], required = described(schema, field), append(required, fieldName(field))
			if isID(field) {
				properties[fieldName(field)+stringSuffix] = Object{"type": "string", "description": "The same ID, in a form that no parser rounds."}
			}
		}
		s[name]["properties"] = properties
		if len(required) > 0 {
			s[name]["required"] = required
		}
	}
	return Ref(name)
}

// Request returns the schema of a body that has some fields of a message, or by default all. None is required.
func (s Schemas) Request(message protoreflect.MessageDescriptor, fields ...protoreflect.Name) Object {
	properties := Object{}
	for i := range message.Fields().Len() {
		if name := message.Fields().Get(i).Name(); len(fields) == 0 || slices.Contains(fields, name) {
			properties[string(name)] = s.Field(message, name)
		}
	}
	return Object{"type": "object", "properties": properties, "additionalProperties": false}
}

// Field returns the schema of one field of a message.
func (s Schemas) Field(message protoreflect.MessageDescriptor, name protoreflect.Name) Object {
	field := message.Fields().ByName(name)
	if isID(field) {
		return described(Object{"anyOf": []Object{{"type": "string"}, s.field(field)}}, field)
	}
	return described(s.field(field), field)
}

func described(schema Object, field protoreflect.FieldDescriptor) Object {
	if comment := comments()[string(field.Parent().Name()+"."+field.Name())]; comment != "" {
		schema["description"] = comment
	}
	return schema
}

func (s Schemas) field(field protoreflect.FieldDescriptor) Object {
	switch {
	case field.IsMap():
		return Object{"type": "object", "additionalProperties": s.value(field.MapValue())}
	case field.IsList():
		return Object{"type": "array", "items": s.value(field)}
	}
	return s.value(field)
}

func (s Schemas) value(field protoreflect.FieldDescriptor) Object {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return Object{"type": "boolean"}
	case protoreflect.StringKind:
		return Object{"type": "string"}
	case protoreflect.BytesKind:
		return Object{"type": "string", "format": "byte"}
	case protoreflect.DoubleKind, protoreflect.FloatKind:
		return Object{"type": "number", "format": "double"}
	case protoreflect.MessageKind:
		switch field.Message().FullName() {
		case "google.protobuf.Timestamp":
			return Object{"type": "string", "format": "date-time"}
		case "google.protobuf.Duration":
			return Object{"type": "number", "format": "double"}
		}
		return s.Answer(field.Message())
	}
	if isID(field) { // It is random in all 64 bits, and OpenAPI has no unsigned integer.
		return Object{"type": "number"}
	}
	return Object{"type": "integer", "format": "int64"}
}

var declaration = regexp.MustCompile(`^\s*(?:message (\w+)|.* (\w+) = \d+;)`)

// comments has those of the .proto files, by MESSAGE and by MESSAGE.FIELD. Descriptors are compiled without them.
var comments = sync.OnceValue(func() map[string]string {
	all := map[string]string{}
	files, _ := fs.Glob(api.Sources, "switchyard/v1/*.proto")
	for _, file := range files {
		source, _ := api.Sources.ReadFile(file)
		var message, comment string
		for line := range strings.Lines(string(source)) {
			if text, ok := strings.CutPrefix(strings.TrimSpace(line), "//"); ok {
				comment += text
				continue
			}
			if name := declaration.FindStringSubmatch(line); name != nil && name[1] != "" {
				message, all[name[1]] = name[1], strings.TrimSpace(comment)
			} else if name != nil {
				all[message+"."+name[2]] = strings.TrimSpace(comment)
			}
			comment = ""
		}
	}
	return all
})
