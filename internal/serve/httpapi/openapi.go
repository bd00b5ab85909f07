package httpapi

import (
	"bytes"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

// The OpenAPI description is made from the messages that the handlers send, so a new field is in it at once.
// What is written by hand here, the tests hold against the routes and against a running node.

type object = apijson.Object

// An operation describes one route.
type operation struct {
	pattern, id, summary string
	parameters           []object
	body, answer         object
}

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(openAPIText()) // It fails only if the client has gone.
}

var openAPIText = sync.OnceValue(func() []byte {
	var text bytes.Buffer
	if err := apijson.NewEncoder(&text).Encode(openAPI()); err != nil {
		panic(err)
	}
	return text.Bytes()
})

var openAPI = sync.OnceValue(func() object {
	schemas, paths := handwrittenSchemas(), map[string]object{}
	for _, op := range operations(schemas) {
		method, path, _ := strings.Cut(op.pattern, " ")
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = op.describe()
	}
	return object{
		"openapi": "3.0.3",
		"info": object{
			"title": "Switchyard", "version": "1",
			"description": "Every node serves this API for every log. Positions are dense from 0, ranges are half-open, and the tail is the first unwritten position.",
		},
		"servers":  []object{{"url": "/"}},
		"security": []object{{}, {"accessToken": []string{}}},
		"paths":    paths,
		"components": object{
			"schemas":         schemas,
			"securitySchemes": object{"accessToken": object{"type": "http", "scheme": "bearer", "description": "Needed by a cluster with certificates."}},
		},
	}
})

func operations(s apijson.Schemas) []operation {
	answer := func(m proto.Message) object { return s.Answer(m.ProtoReflect().Descriptor()) }
	body := func(m proto.Message, fields ...protoreflect.Name) object {
		return s.Request(m.ProtoReflect().Descriptor(), fields...)
	}
	s["LayoutRequest"] = body(&api.Layout{})
	inQuery := func(request proto.Message) (parameters []object) {
		message := request.ProtoReflect().Descriptor()
		for i := range message.Fields().Len() {
			name := message.Fields().Get(i).Name()
			parameters = append(parameters, parameter("query", string(name), s.Field(message, name)))
		}
		return parameters
	}
	change := []object{parameter("query", "revision", s.Field(new(api.GetRevisionResponse).ProtoReflect().Descriptor(), "revision"))}
	confirmed := []object{change[0], parameter("query", "confirmed", object{"type": "boolean", "description": "Go ahead with what would otherwise fail as UNCONFIRMED."})}
	key := []object{parameter("header", "Idempotency-Key", object{"type": "string", "description": "A retry with the same key gets the first answer, or EXPIRED if that is forgotten, and never lands a second time."})}
	logID := []object{change[0], parameter("query", "log_id", s.Field(new(api.DeleteCursorRequest).ProtoReflect().Descriptor(), "log_id"))}
	newest := []object{parameter("query", "newest", s.Field(new(api.GetChainRequest).ProtoReflect().Descriptor(), "newest"))}
	var read []object
	for _, name := range []protoreflect.Name{"from", "since", "last", "to", "limit", "follow", "log_id", "after_segment_id"} {
		read = append(read, parameter("query", string(name), s.Field(new(api.ReadRequest).ProtoReflect().Descriptor(), name)))
	}
	read = append(read,
		parameter("query", "tag", object{"type": "array", "items": object{"type": "number"}, "maxItems": api.MaxReadTags, "description": "Read only the entries that have one of these tags. Limit then counts those, and last can only be 0."}),
		parameter("query", "progress", object{"type": "boolean", "description": `With tag: whenever the read has passed entries of other tags, and at the start of one with last, add a line like {"next":9}, which has the from with which to resume. It has a segment_id if entries do.`}))
	return []operation{
		{"GET /v1/status", "getStatus", "Show the nodes, the logs, and what is stuck and why", inQuery(&api.StatusRequest{}), nil, answer(&api.StatusResponse{})},
		{"GET /v1/logs", "listLogs", "List the logs", inQuery(&api.ListLogsRequest{}), nil, answer(&api.ListLogsResponse{})},
		{"GET /v1/revision", "getRevision", "Get the revision that keeps a change from being made late", nil, nil, answer(&api.GetRevisionResponse{})},
		{"PUT /v1/logs/{log}", "createLog", "Create a log", confirmed, apijson.Ref("LayoutRequest"), answer(&api.CreateLogResponse{})},
		{"DELETE /v1/logs/{log}", "deleteLog", "Delete a log and all its entries", confirmed, nil, answer(&api.DeleteLogResponse{})},
		{"GET /v1/logs/{log}/chain", "getChain", "Show a log's segments, layout, cursors and policy", newest, nil, answer(&api.GetChainResponse{})},
		{"POST /v1/logs/{log}/swap", "swap", "Open a segment with another protocol or on other nodes", confirmed, apijson.Ref("LayoutRequest"), answer(&api.SwapResponse{})},
		{"POST /v1/logs/{log}/entries", "append", "Append one atomic batch, and answer once it is durable", key, apijson.Ref("Append"), answer(&api.AppendResponse{})},
		{"GET /v1/logs/{log}/entries", "read", "Read entries, one to a line", read, nil, nil},
		{"GET /v1/logs/{log}/tail", "getTail", "Check the tail, which covers every append that has been acknowledged", nil, nil, answer(&api.TailResponse{})},
		{"POST /v1/logs/{log}/reset-fence", "resetFence", "Begin a new generation of the fence", change, body(&api.ResetFenceRequest{}, "generation", "fence", "log_id"), answer(&api.ResetFenceResponse{})},
		{"POST /v1/logs/{log}/trim", "trim", "Discard the entries before a position, as far as cursors allow", change, body(&api.TrimRequest{}, "before", "log_id"), answer(&api.TrimResponse{})},
		{"PUT /v1/logs/{log}/cursors/{cursor}", "setCursor", "Create or move a cursor, which holds trimming back", change, body(&api.SetCursorRequest{}, "position", "log_id", "after_segment_id"), answer(&api.SetCursorResponse{})},
		{"DELETE /v1/logs/{log}/cursors/{cursor}", "deleteCursor", "Delete a cursor, if it exists", logID, nil, answer(&api.DeleteCursorResponse{})},
		{"GET /v1/quotas", "listQuotas", "List the quotas, and what their logs use", nil, nil, answer(&api.ListQuotasResponse{})},
		{"PUT /v1/quotas/{logs}", "setQuota", "Create or change the quota of a log, or of a prefix and *", change, body(&api.SetQuotaRequest{}, "bytes_per_second", "stored_bytes"), answer(&api.SetQuotaResponse{})},
		{"DELETE /v1/quotas/{logs}", "deleteQuota", "Delete a quota, if it exists", change, nil, answer(&api.DeleteQuotaResponse{})},
		{"POST /v1/nodes/{node}/retire", "retireNode", "Have everything moved off a node, and the node removed", change, nil, answer(&api.RetireNodeResponse{})},
		{"DELETE /v1/nodes/{node}/retire", "cancelRetirement", "Put a node that is still retiring back into service", change, nil, answer(&api.RetireNodeResponse{})},
		{"GET /v1/nodes/{node}/retire", "getRetirement", "Say what is left of a retirement", nil, nil, answer(&api.Progress{})},
	}
}

// handwrittenSchemas are those of [appendBody], [apijson.Entry] and [failure], which are not messages of the API.
func handwrittenSchemas() apijson.Schemas {
	s := apijson.Schemas{}
	field := func(m proto.Message, name protoreflect.Name) object {
		return s.Field(m.ProtoReflect().Descriptor(), name)
	}
	number := func(description string) object {
		return object{"type": "integer", "format": "int64", "description": description}
	}
	text := func(format, description string) object {
		schema := object{"type": "string", "description": description}
		if format != "" {
			schema["format"] = format
		}
		return schema
	}
	s["BinaryEntry"] = object{
		"type": "object", "required": []string{"base64"}, "additionalProperties": false, "properties": object{"base64": text("byte", "An entry that is not text.")},
	}
	s["Append"] = object{"type": "object", "required": []string{"entries"}, "additionalProperties": false, "properties": object{
		"entries": object{
			"type": "array", "maxItems": api.MaxBatchEntries, "description": "Up to 1 MiB in all. They get consecutive positions, all of them or none.",
			"items": object{"oneOf": []object{{"type": "string"}, apijson.Ref("BinaryEntry")}},
		},
		"tags": object{
			"type": "array", "maxItems": api.MaxBatchEntries, "description": "One for each entry, by which readers can choose it. Each has 64 bits, and may be written as a string.",
			"items": object{"anyOf": []object{{"type": "string"}, {"type": "number"}}},
		},
		"writer": field(&api.Writer{}, "name"), "epoch": field(&api.Writer{}, "epoch"), "sequence": field(&api.Batch{}, "sequence"),
		"settled": field(&api.AppendStreamRequest{}, "settled"), "expect_tail": field(&api.Batch{}, "expect_tail"),
		"fence": field(&api.Batch{}, "fence"), "generation": field(&api.Batch{}, "generation"), "log_id": field(&api.Writer{}, "log_id"),
	}}
	s["Entry"] = object{"type": "object", "required": []string{"position", "time", "fence", "generation", "batch_start", "batch_end"}, "properties": object{
		"position": number(""), "text": text("", "The entry, if it is UTF-8."), "base64": text("byte", "The entry, if it is not."),
		"time": text("date-time", "When it was given its position. It never falls along the log, and is never ahead of the clocks of a majority of the nodes."),
		"tag":  object{"type": "number", "description": "Its tag, unless that is 0."}, "tag_str": text("", "The same tag, if a parser might round it."),
		"fence": number("The fence that it was appended with."), "generation": number("That fence's generation."),
		"batch_start": number("The position at which its atomic batch starts."), "batch_end": number("The position before which that batch ends."),
		"segment_id": object{"type": "string", "description": "The after_segment_id with which to resume behind this entry. Only a read with that parameter gets it."},
	}}
	code := text("", "See Error.Code in log.proto.")
	code["enum"] = slices.Sorted(maps.Keys(api.Error_Code_value))
	fields, details := (*api.Error)(nil).ProtoReflect().Descriptor().Fields(), object{}
	for i := range fields.Len() {
		name := fields.Get(i).Name()
		details[string(name)] = field(&api.Error{}, name)
	}
	details["code"], details["message"], details["value"] = code, text("", "For people."), number("What the code says it is, such as the tail.")
	details["retryable"] = object{"type": "boolean", "description": "The same request may succeed later or elsewhere. After UNKNOWN it may have been done."}
	s["Failure"] = object{"type": "object", "required": []string{"error"}, "properties": object{"error": object{
		"type": "object", "required": []string{"code", "message", "value", "retryable"}, "properties": details,
	}}}
	return s
}

// parameter moves the schema's description to the parameter.
func parameter(in, name string, schema object) object {
	p := object{"in": in, "name": name, "required": in == "path", "schema": schema}
	if description, ok := schema["description"]; ok {
		p["description"] = description
		delete(schema, "description")
	}
	return p
}

var pathParameter = regexp.MustCompile(`\{(\w+)\}`)

func (op operation) describe() object {
	content := func(mediaType string, schema object) object { return object{mediaType: object{"schema": schema}} }
	parameters := []object{}
	for _, name := range pathParameter.FindAllStringSubmatch(op.pattern, -1) {
		parameters = append(parameters, parameter("path", name[1], object{"type": "string", "description": "The " + name[1] + "'s name."}))
	}
	success := object{"description": "Done.", "content": content("application/json", op.answer)}
	if op.answer == nil {
		// OpenAPI 3.0 cannot describe the items of a stream, and a generated client would take the first for the whole.
		success = object{
			"description": "Lines, each of which is an Entry or empty. If the read fails part of the way, the last is a Failure, and the connection is cut.",
			"headers":     object{logIDHeader: object{"description": "The log_id with which to resume.", "schema": object{"type": "string"}}},
			"content":     content("application/x-ndjson", object{"type": "string", "format": "binary"}),
		}
	}
	described := object{
		"operationId": op.id, "summary": op.summary, "parameters": append(parameters, op.parameters...),
		"responses": object{"200": success, "default": object{"description": "An error.", "content": content("application/json", apijson.Ref("Failure"))}},
	}
	if op.body != nil {
		described["requestBody"] = object{"required": true, "content": content("application/json", op.body)}
	}
	return described
}
