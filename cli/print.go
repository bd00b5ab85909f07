package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

// An output is how a command prints: for people, or as JSON.
type output struct{ json bool }

func addJSONFlag(cmd *cobra.Command) *output {
	o := new(output)
	cmd.Flags().BoolVar(&o.json, "json", false, "print JSON")
	return o
}

// print writes a command's result: value if --json is set, and otherwise what
// forPeople writes, with the columns that it separates by tabs aligned. The value
// may be a message of the API.
func (o *output) print(cmd *cobra.Command, value any, forPeople func(w io.Writer)) error {
	if !o.json {
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		forPeople(table)
		return table.Flush()
	}
	if message, ok := value.(proto.Message); ok {
		value = apijson.Message(message)
	}
	encoder := apijson.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// row writes one line of a table. An empty cell shows as a dash, so that the
// columns survive being split at spaces.
func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = cmp.Or(printable.Escape(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}
