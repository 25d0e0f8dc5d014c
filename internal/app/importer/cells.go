package importer

import (
	"fmt"
	"strings"
)

// scanner splits CSV text into rows of cells. encoding/csv will not do: it turns
// CR LF inside a quoted cell into LF, and it accepts a quote within an unquoted
// password only together with quoted cells that never end.
type scanner struct {
	text  string // what is left
	comma byte
	line  int // the line that text starts on
	// spaced says that one space follows each separator, and is no part of the value.
	spaced bool
}

func (s *scanner) more() bool { return s.text != "" }

// next returns a row and the line that it starts on.
func (s *scanner) next() (cells []string, line int, err error) {
	line = s.line
	for len(cells) < maxColumns {
		cell, err := s.cell()
		if err != nil {
			return nil, line, err
		}
		cells = append(cells, cell)
		switch {
		case s.text == "":
			return cells, line, nil
		case s.text[0] == s.comma:
			if s.text = s.text[1:]; s.spaced {
				s.text = strings.TrimPrefix(s.text, " ")
			}
		case s.text[0] == '\r' || s.text[0] == '\n':
			s.text = strings.TrimPrefix(strings.TrimPrefix(s.text, "\r"), "\n")
			s.line++
			return cells, line, nil
		default:
			return nil, line, fmt.Errorf(`line %d: text follows a closing quote; inside a quoted value, a quote is written as ""`, s.line)
		}
	}
	return nil, line, fmt.Errorf("line %d has more than %d columns", line, maxColumns)
}

func (s *scanner) cell() (string, error) {
	if !strings.HasPrefix(s.text, `"`) {
		end := 0
		for end < len(s.text) && s.text[end] != s.comma && s.text[end] != '\r' && s.text[end] != '\n' {
			end++
		}
		cell := s.text[:end]
		s.text = s.text[end:]
		return cell, nil
	}
	for end := 1; ; end += 2 {
		i := strings.IndexByte(s.text[end:], '"')
		if i < 0 {
			return "", fmt.Errorf("line %d: a quoted value never ends; the file may be cut short", s.line)
		}
		if end += i; !strings.HasPrefix(s.text[end:], `""`) {
			cell := s.text[1:end]
			s.text = s.text[end+1:]
			s.line += strings.Count(cell, "\n") + strings.Count(cell, "\r") - strings.Count(cell, "\r\n")
			return strings.ReplaceAll(cell, `""`, `"`), nil
		}
	}
}
