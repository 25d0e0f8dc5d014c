// Package editform is the text in which an editor is given a record.
package editform

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"keystead.example/keystead/internal/app/cli/prose"
)

const FormHelp = `# One field to a line, as name: value. Delete a line to remove its field.
# A longer value goes below its name, with | before each line.
# A name or value in double quotes may use escapes such as \t and \x00.
`

// survivesEditing reports whether text can stand unquoted at the end of a line,
// given that editors trim spaces and mangle control characters.
func survivesEditing(text string) bool {
	return prose.Safe(text) == text && strings.TrimRightFunc(text, unicode.IsSpace) == text
}

func quoteUnlessPlain(text, special string) string {
	if !survivesEditing(text) || strings.TrimSpace(text) != text || strings.IndexAny(text, special) == 0 {
		return strconv.Quote(text)
	}
	return text
}

// Format lays out fields so that Parse returns them exactly.
func Format(fields map[string]string) string {
	var form strings.Builder
	for _, name := range prose.FieldNames(fields) {
		label := quoteUnlessPlain(name, `"#|`)
		if name == "" || strings.Contains(name, ":") {
			label = strconv.Quote(name)
		}
		lines := strings.Split(fields[name], "\n")
		if len(lines) > 1 && !slices.ContainsFunc(lines, func(line string) bool { return !survivesEditing(line) }) {
			fmt.Fprintf(&form, "%s:\n| %s\n", label, strings.Join(lines, "\n| "))
		} else {
			fmt.Fprintf(&form, "%s: %s\n", label, quoteUnlessPlain(fields[name], `"`))
		}
	}
	return form.String()
}

// Parse reads an edited form. Its errors cite lines by number, since any may hold a secret.
func Parse(form string) (map[string]string, error) {
	fields, blocks := map[string]string{}, map[string][]string{}
	var last string   // the latest name
	var awaiting bool // which had no value on its own line
	for i, line := range strings.Split(form, "\n") {
		line = strings.TrimSuffix(line, "\r")
		var err error
		switch text, continues := strings.CutPrefix(line, "|"); {
		case continues && awaiting:
			blocks[last] = append(blocks[last], strings.TrimPrefix(text, " "))
		case continues:
			err = errors.New("| must follow a name that has no value on its line")
		case strings.TrimSpace(line) != "" && line[0] != '#':
			var value string
			last, value, err = parseField(line)
			if _, repeated := fields[last]; repeated && err == nil {
				err = errors.New("this field is already given above")
			}
			fields[last], awaiting = value, value == ""
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	for name, lines := range blocks {
		fields[name] = strings.Join(lines, "\n")
	}
	return fields, nil
}

func parseField(line string) (name, value string, err error) {
	var ok bool
	if line[0] == '"' {
		quoted, _ := strconv.QuotedPrefix(line) // if it is empty, no colon follows
		name, _ = strconv.Unquote(quoted)
		value, ok = strings.CutPrefix(line[len(quoted):], ":")
	} else {
		name, value, ok = strings.Cut(line, ":")
		name = strings.TrimSpace(name)
	}
	if !ok || name == "" && line[0] != '"' {
		return "", "", errors.New("expected name: value")
	}
	if value = strings.TrimSpace(value); strings.HasPrefix(value, `"`) {
		if value, err = strconv.Unquote(value); err != nil {
			return "", "", errors.New(`a value that starts with " must be quoted whole, with \" for each quote inside`)
		}
	}
	return name, value, nil
}
