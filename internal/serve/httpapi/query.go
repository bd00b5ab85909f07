package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

// A condition that is misspelt, or put in the wrong place, must not be taken for none.
// So a request may have only what the OpenAPI description lists for its route.

// described has the operations by their patterns.
var described = sync.OnceValue(func() map[string]operation {
	all := map[string]operation{}
	for _, op := range operations(apijson.Schemas{}) {
		all[op.pattern] = op
	}
	return all
})

// parseQuery returns a request's parameters, each of which its route takes, and has one value of the right type. A list of numbers may have several.
func parseQuery(r *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "the query is malformed: %.100v", err)
	}
	var names, kinds []string
	for _, p := range described()[r.Pattern].parameters {
		if p["in"] == "query" {
			kind, _ := p["schema"].(object)["type"].(string)
			if p["schema"].(object)["anyOf"] != nil { // An ID's two forms are the same digits in a query.
				kind = "integer"
			}
			names, kinds = append(names, p["name"].(string)), append(kinds, kind)
		}
	}
	for name, values := range query {
		i := slices.Index(names, name)
		switch {
		case len(names) == 0:
			return nil, api.Errorf(api.Error_INVALID, "this call takes no query, and has %.50q", name)
		case i < 0:
			return nil, api.Errorf(api.Error_INVALID, "this call's query takes %s, not %.50q", strings.Join(names, ", "), name)
		case kinds[i] == "array":
			for _, value := range values {
				if _, err := strconv.ParseUint(value, 10, 64); err != nil {
					return nil, api.Errorf(api.Error_INVALID, "%s cannot be %.50q", name, value)
				}
			}
		case len(values) > 1:
			return nil, api.Errorf(api.Error_INVALID, "%s is given more than once", name)
		case kinds[i] == "integer" || kinds[i] == "number":
			_, err = strconv.ParseUint(values[0], 10, 64)
		case kinds[i] == "boolean":
			_, err = strconv.ParseBool(values[0])
		}
		if err != nil {
			return nil, api.Errorf(api.Error_INVALID, "%s cannot be %.50q", name, values[0])
		}
	}
	return query, nil
}

var errNoBodyTaken = api.Errorf(api.Error_INVALID, "this call takes no body")

// fromPath sets a field of the body to a part of the path, and fails if the body has named something else.
func (c *call) fromPath(part string, field *string) error {
	if *field != "" && *field != c.PathValue(part) {
		return api.Errorf(api.Error_INVALID, "the body names the %s %.50q, and the path %.50q", part, *field, c.PathValue(part))
	}
	*field = c.PathValue(part)
	return nil
}

// attemptFromQuery is [call.fromPath] for the query's revision.
func (c *call) attemptFromQuery(field **api.Attempt) error {
	if attempt := c.attempt(); *field == nil {
		*field = attempt
	} else if attempt != nil && attempt.Revision != (*field).Revision {
		return api.Errorf(api.Error_INVALID, "the body has the revision %d, and the query %d", (*field).Revision, attempt.Revision)
	}
	return nil
}

// checkRequest fails if a part of the request would be ignored.
func (c *call) checkRequest() (err error) {
	if len(c.body) > 0 && described()[c.Pattern].body == nil {
		return errNoBodyTaken
	}
	c.query, err = parseQuery(c.Request)
	return err
}

func (c *call) confirmed() bool {
	confirmed, _ := strconv.ParseBool(c.query.Get("confirmed"))
	return confirmed
}

// number returns zero for a parameter that is absent.
func (c *call) number(name string) uint64 {
	n, _ := strconv.ParseUint(c.query.Get(name), 10, 64)
	return n
}
