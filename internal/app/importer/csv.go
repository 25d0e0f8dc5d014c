package importer

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

// table is a CSV file whose header has been found.
type table struct {
	scanner
	start  scanner // just below the header
	layout layout
	header []string       // as written
	column map[string]int // the first with each key
	names  []string       // the header without outer spaces
	keys   []string       // the header as fold spells it
	width  int            // the columns up to the last that has a name
	above  []int          // the lines above the header that hold text
	// bareAmpersand is hasBareAmpersand for the whole file.
	bareAmpersand func() bool
	// folders has the values of the column "folder", once they are needed.
	folders map[string]bool
}

// rows goes through the rows that are still to be read without moving on, as far as they can be split.
func (t *table) rows() iter.Seq[*row] { return t.rowsFrom(t.scanner) }

// all is rows, from the header on.
func (t *table) all() iter.Seq[*row] { return t.rowsFrom(t.start) }

func (t *table) rowsFrom(start scanner) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for ahead := start; ahead.more(); {
			cells, _, err := ahead.next()
			if err != nil || t.isRecord(cells) && !yield(&row{table: t, cells: cells}) {
				return
			}
		}
	}
}

// isRecord is false for an empty row, and for the header of an export pasted under another.
func (t *table) isRecord(cells []string) bool { return !blank(cells) && !slices.Equal(cells, t.header) }

// fold gives a column's name as layouts spell it: its letters and digits, in lower case.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// setHeader does once whatever takes as long as the header is, which no row may repeat.
func (t *table) setHeader(cells []string) {
	t.header, t.column, t.width = cells, map[string]int{}, 0
	t.names, t.keys = make([]string, len(cells)), make([]string, len(cells))
	for i, name := range slices.Backward(cells) {
		t.names[i], t.keys[i] = strings.TrimSpace(name), fold(name)
		if t.column[t.keys[i]] = i; name != "" {
			t.width = max(t.width, i+1)
		}
	}
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(c string) bool { return strings.TrimSpace(c) != "" })
}

// csv reads one CSV file. Source starts each warning, if it is one file of several.
func (r *reader) csv(text []byte, source string) error {
	if len(text) > maxText {
		return errTooLong
	}
	t, err := findTable(string(text))
	if err != nil {
		return err
	}
	r.Format = strings.TrimSpace(t.layout.product + " CSV")
	for _, line := range t.above {
		r.warn("%sline %d: it is above the header, so it was not imported", source, line)
	}
	if t.layout.lacks != "" {
		r.warn("%s%s", source, t.layout.lacks)
	}
	if t.layout.product == "" {
		r.warn("%sthe header is not that of a known product, so the columns were taken by their names", source)
	}
	for t.more() {
		cells, line, err := t.next()
		if err != nil {
			return err
		}
		if !t.isRecord(cells) {
			continue
		}
		it, row := newItem(), &row{table: t, cells: cells}
		it.where = source + "line " + strconv.Itoa(line)
		if t.spaced && len(r.Entries) == 0 {
			it.doubt("the header has a space after each separator, so one such space is dropped in every row")
		}
		if row.isTotals(it) {
			r.warn("%s: it is taken for a spreadsheet's row of totals, so it was not imported", it.where)
			continue
		}
		row.check(it)
		if t.layout.read(r, it, row); row.skip {
			if err := r.spend(it.work + len(strings.Join(it.doubts, ""))); err != nil {
				return err
			}
			continue
		}
		for i, cell := range row.cells {
			it.add(t.name(i), cell)
		}
		if err := r.finish(it); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) name(column int) string {
	name := ""
	if column < len(t.header) {
		name = t.names[column]
	}
	return cmp.Or(name, "column "+strconv.Itoa(column+1))
}

// row is a row that is being taken apart; the cells that remain become fields.
type row struct {
	*table
	cells []string
	skip  bool
}

// take empties and returns the first of these columns that holds anything.
func (row *row) take(keys ...string) string {
	for _, key := range keys {
		if i, ok := row.column[key]; ok && i < len(row.cells) && row.cells[i] != "" {
			cell := row.cells[i]
			row.cells[i] = ""
			return cell
		}
	}
	return ""
}

// peek returns a column's cell, and leaves it in the row.
func (row *row) peek(key string) string {
	if i, ok := row.column[key]; ok && i < len(row.cells) {
		return row.cells[i]
	}
	return ""
}

func (row *row) empty() bool { return blank(row.cells) }

// flag takes a yes-or-no column. Any other word stays, to become a field.
func (row *row) flag(it *item, key string) bool {
	cell := row.take(key)
	if !isTrue(cell) && cell != "0" && !strings.EqualFold(cell, "false") && cell != "" {
		it.doubt("%q is neither true nor false, so it is kept as text", it.custom(key, cell))
	}
	return isTrue(cell)
}

// login takes the columns that most products name alike.
func (row *row) login(it *item) {
	if it.title == "" {
		it.title = row.take("title", "name")
	}
	it.add("username", row.take("username"))
	it.add("password", row.take("password"))
	it.address(row.take("url", "website"), "")
	it.add("notes", row.take("notes", "note"))
	it.add("totp", row.take("totp", "otpauth", "otpurl", "otpsecret"))
	it.add("tags", row.take("tags"))
	it.favorite = row.flag(it, "favorite") || it.favorite
}

// mangled matches what a spreadsheet leaves of a value that it took for a number or a formula.
var mangled = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(-?\d([.,]\d+)?E[+-]\d\d+|#(NAME\?|VALUE!|REF!|DIV/0!|NUM!|N/A|ERROR!)|Err:5\d\d|="[^"]*")$`)
})

// isTotals reports whether the row is the last, and has only a word such as "Total" and numbers. A login
// may have that title, so one with a password is kept, and gets a warning.
func (row *row) isTotals(it *item) bool {
	first := slices.IndexFunc(row.cells, func(c string) bool { return strings.TrimSpace(c) != "" })
	if !slices.Contains([]string{"total", "totals", "grandtotal", "sum"}, fold(row.cells[first])) {
		return false
	}
	password := false
	for i, cell := range row.cells {
		if i > first && strings.Trim(cell, "0123456789.,-+E ") != "" {
			return false
		}
		password = password || cell != "" && i < len(row.keys) && strings.Contains(row.keys[i], "pass")
	}
	for range row.rows() {
		return false
	}
	if password {
		it.doubt("it may be a spreadsheet's row of totals; delete the record if it is")
	}
	return !password
}

// check notes what suggests that a row is not as the product wrote it.
func (row *row) check(it *item) {
	width := row.width
	if row.layout.ragged {
		width = len(row.cells)
	}
	if len(row.cells) > width && !blank(row.cells[width:]) {
		it.doubt("it has more values than the header has columns, so some may be in the wrong field; all are kept")
	} else if len(row.cells) < width-row.layout.optional {
		it.doubt("it has %d values where the header has %d columns; the row may be cut short", len(row.cells), width)
	}
	for i, cell := range row.cells {
		if mangled().MatchString(cell) {
			it.doubt("a spreadsheet seems to have turned %q into a number or a formula; import the product's own export instead", row.name(i))
		}
	}
}
