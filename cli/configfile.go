package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// setFromFile sets the flags that have no value yet from a YAML file. It works on the file's syntax tree, and gives each flag
// the text as typed. Decoding would apply YAML's own types, in which the zones 010 and 08 are both the number 8.
func setFromFile(flags *pflag.FlagSet, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := map[string]int{}
	for decoder := yaml.NewDecoder(file); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		settings, second := document.Content[0], len(lines) > 0
		if settings.Kind != yaml.MappingNode && !isNull(settings) {
			return fmt.Errorf("line %d: want lines of the form 'some-flag: value'", settings.Line)
		}
		for pair := range slices.Chunk(settings.Content, 2) {
			key, value := pair[0], pair[1]
			if earlier, again := lines[key.Value]; again {
				err = fmt.Errorf("is set on line %d too", earlier)
			} else if second {
				err = errors.New("follows a --- line, which begins a second document: remove that line")
			} else {
				err = setFromYAML(flags, key, value)
			}
			if err != nil {
				return fmt.Errorf("line %d: %s: %w", key.Line, key.Value, err)
			}
			lines[key.Value] = key.Line
		}
	}
}

func setFromYAML(flags *pflag.FlagSet, key, value *yaml.Node) error {
	flag := flags.Lookup(key.Value)
	switch empty := isNull(value) && value.Value == ""; {
	case flag == nil:
		return fmt.Errorf("there is no flag --%s", key.Value)
	case flag.Name == "config":
		return errors.New("one file cannot name another")
	case empty && (value.Anchor != "" || key.LineComment != "" && !strings.HasPrefix(key.LineComment, "# ")):
		return errPunctuation
	case empty || flag.Changed:
		return nil
	}
	text, err := spell(value, flag.Value.Type())
	if err != nil {
		return err
	}
	return setText(flags, flag, text)
}

var errPunctuation = errors.New("YAML takes a leading !, & or # for punctuation: put the value in quotes")

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// spell writes a value as the command line would for a flag of that type: a list as a,b and a map as a=1,b=2.
func spell(node *yaml.Node, flagType string) (string, error) {
	takesMap := flagType == "stringToString"
	switch {
	case node.Kind == yaml.AliasNode:
		return spell(node.Alias, flagType)
	case node.Style&yaml.TaggedStyle != 0 && node.ShortTag() != "!!str":
		return "", errPunctuation
	case isNull(node):
		return "", errors.New("null is no value: leave the setting out, or put its text in quotes")
	case strings.ContainsAny(node.Value, "\r\n"):
		return "", errors.New("has a line break in its value")
	case node.Kind == yaml.ScalarNode:
		return node.Value, nil
	case !takesMap && (flagType != "stringSlice" || node.Kind != yaml.SequenceNode):
		return "", errors.New("takes one value here, and not a list or a map")
	}
	var parts, names []string
	for i, item := range node.Content {
		text, err := spell(item, "string")
		switch {
		case err != nil:
			return "", err
		case node.Kind == yaml.SequenceNode:
			parts = append(parts, text)
		case i%2 == 1:
			parts = append(parts, names[i/2]+"="+text)
		case slices.Contains(names, text):
			return "", fmt.Errorf("names %s twice", text)
		default:
			names = append(names, text)
		}
	}
	return strings.Join(parts, ","), nil
}
