// Package sheet reads and writes CSV files as spreadsheets do.
//
// A file is found by its heading row, so titles above it, the order and case of
// its columns, extra columns, empty rows and the choice of comma, semicolon or
// tab make no difference. A file holds one table.
package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxBytes = 64 << 20
	// codeFence ends a table that was pasted from a chat or a wiki.
	codeFence = "```"
)

// A Table is what a file holds.
type Table struct {
	// HeadingLine is where the heading is. Titles are the rows above it, and Rows those below.
	HeadingLine  int
	Titles, Rows []Row
	// Others are the headings, as they stand, of the columns that were not asked for.
	Others []string
	// Damaged says that the file is not UTF-8, so cells that were not asked for may have lost letters.
	Damaged bool
	heading []string
}

// Has returns those of the columns that the table has, in the order given.
func (t *Table) Has(columns ...string) []string {
	return slices.DeleteFunc(slices.Clone(columns), func(column string) bool { return !slices.Contains(t.heading, column) })
}

// Row is one row that is not empty.
type Row struct {
	Line int
	// Problem says why the row cannot be read, if it cannot.
	Problem string
	// Title is the cells of a row above the heading, with commas between them.
	Title string
	// Others are its cells, as they stand, in the table's Others.
	Others        []string
	cells, untidy map[string]string
}

// Get returns a column's cell, without surrounding space.
func (r Row) Get(column string) string { return r.cells[column] }

// Untidy returns a column's cell with the invisible characters and spelling that Get tidies away, or "" if it has none.
func (r Row) Untidy(column string) string { return r.untidy[column] }

// wholeNumber allows the zero decimals of a formatted cell, but not three of
// them: 1.000 is a thousand in much of the world.
var wholeNumber = regexp.MustCompile(`^(\d+)([.,]00?)?$`)

// WholeNumber reads a cell that counts something.
func WholeNumber(cell string) (uint32, error) {
	if match := wholeNumber.FindStringSubmatch(cell); match != nil {
		if n, err := strconv.ParseUint(match[1], 10, 32); err == nil {
			return uint32(n), nil
		}
	}
	return 0, errors.New("want a whole number in plain digits, such as 1500")
}

// Read finds the table whose heading has one of the columns in names, and perhaps
// some of the others. All are in lower case. It leaves out empty rows and repeated headings.
func Read(r io.Reader, names []string, others ...string) (*Table, error) {
	return ReadUpTo(r, maxBytes, names, others...)
}

// ErrTooLarge reports a file that is over its limit.
var ErrTooLarge = errors.New("the file is larger")

// ReadUpTo is Read with another limit, in bytes, for a file that meshlock wrote itself.
func ReadUpTo(r io.Reader, maxBytes int64, names []string, others ...string) (*Table, error) {
	decoder := textunicode.BOMOverride(transform.Nop)
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, decoder), maxBytes+1))
	if err != nil {
		return nil, err
	}
	if int64(len(data)) > maxBytes {
		return nil, fmt.Errorf("%w than %d MiB", ErrTooLarge, maxBytes>>20)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.ToValidUTF8(string(data), string(unicode.ReplacementChar)))
	if strings.ContainsRune(text, 0) {
		return nil, errors.New(`this is not CSV text; save it as "CSV UTF-8"`)
	}
	l := layout{names: names, columns: slices.Concat(names, others), damaged: !utf8.Valid(data)}
	l.findHeading(text)
	if err := l.checkQuotesAbove(text); err != nil {
		return nil, err
	}
	if l.heading == nil {
		return nil, fmt.Errorf("no heading row: want one with a column called %s", strings.Join(names, ", "))
	}
	for _, column := range l.columns {
		if first := slices.Index(l.heading, column); first >= 0 && slices.Contains(l.heading[first+1:], column) {
			return nil, fmt.Errorf("two columns are called %s", column)
		}
	}
	if line := l.tableAbove(text); line > 0 {
		return nil, fmt.Errorf("lines %d and %d both look like headings; %s", line, l.line, oneTable)
	}
	return l.read(text)
}

func (l *layout) read(text string) (*Table, error) {
	table := &Table{HeadingLine: l.line, heading: l.heading, Others: l.others(l.headingCells), Damaged: l.damaged}
	for reader := newReader(text, l.separator); ; {
		var row Row
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, nil
		} else if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			row = Row{Line: broken.StartLine, Problem: broken.Err.Error()}
		} else if err != nil {
			return nil, err
		} else if isEmpty(record) || !isEscaped(record) && slices.Equal(columnNames(record), l.heading) {
			continue
		} else {
			row = l.row(record)
			row.Line, _ = reader.FieldPos(0)
			row.Problem = cmp.Or(l.swallowed(reader, record), row.Problem)
		}
		if row.Line < l.line {
			row.Title = tidy(strings.Join(record, ","))
			table.Titles = append(table.Titles, row)
		} else if row.Line > l.line {
			table.Rows = append(table.Rows, row)
		}
	}
}

// others picks the cells of the columns that were not asked for.
func (l *layout) others(record []string) (cells []string) {
	for i, column := range l.heading {
		if slices.Contains(l.columns, column) {
			continue
		}
		if cells = append(cells, ""); i < len(record) {
			cells[len(cells)-1] = record[i]
		}
	}
	return cells
}

// mayBeText reports whether the apostrophe before a text may belong to it, since nothing calls for a mark.
func (l *layout) mayBeText(text string) bool {
	return text != "" && staysText(text) && !plainNumber.MatchString(text) && !isAddress(text) && !hasKey.MatchString(text) && countKnown(looseCells(text), l.columns) == 0
}

func (l *layout) row(record []string) Row {
	row := Row{cells: map[string]string{}, Others: l.others(record)}
	for i, cell := range record {
		text := clean(cell)
		if i >= len(l.heading) && text != "" {
			row.Problem = fmt.Sprintf("it has %d cells, and the heading has %d", len(record), len(l.heading))
		}
		if i >= len(l.heading) || !slices.Contains(l.columns, l.heading[i]) {
			continue
		}
		column := l.heading[i]
		row.cells[column] = text
		_, marked := unmark(cell)
		switch untidy := strings.Trim(cell, " \t\n"); {
		case marked && l.mayBeText(text):
			row.Problem = fmt.Sprintf("its %s, %q, begins with an apostrophe; write two if that is part of it, or else none", column, mark+text)
		case strings.ContainsRune(text, unicode.ReplacementChar) && (!marked || l.damaged):
			row.Problem = fmt.Sprintf(`its %s is not UTF-8; save the file as "CSV UTF-8"`, column)
		case !marked && tidy(untidy) != untidy && text != "":
			if row.untidy == nil {
				row.untidy = map[string]string{}
			}
			row.untidy[column] = untidy
		}
	}
	if totals.MatchString(clean(record[0])) && !strings.HasPrefix(record[0], "'") {
		row.Problem = "it looks like a row of totals; delete it, or put an apostrophe before a real name"
	} else if l.isAnotherHeading(record) {
		row.Problem = "it looks like another heading; " + oneTable + ", or put an apostrophe before a real name"
	}
	return row
}

func isEmpty(record []string) bool {
	whole := clean(strings.Join(record, ""))
	return whole == "" || whole == codeFence
}

// isEscaped reports whether an apostrophe marks a row as data.
func isEscaped(record []string) bool {
	return slices.ContainsFunc(record, func(cell string) bool { return strings.HasPrefix(cell, "'") })
}

// hasKey finds a whole key, which no heading has.
var hasKey = regexp.MustCompile(`[0-9a-f]{64}`)

var totals = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum):?$`)
