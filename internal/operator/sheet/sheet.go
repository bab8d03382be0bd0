// Package sheet reads and writes CSV files as spreadsheets do.
//
// A file is found by its heading row, so titles above it, the order and case of
// its columns, extra columns, empty rows and the choice of comma, semicolon or
// tab make no difference. A file holds one table.
package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	maxBytes = 64 << 20
	// codeFence ends a table that was pasted from a chat or a wiki.
	codeFence = "```"
	// formulaStarts are the characters that make a spreadsheet run a cell.
	formulaStarts = "=+-@\t\r"
)

// A Table is what a file holds.
type Table struct {
	// HeadingLine is where the heading is. Titles are the rows above it, and Rows those below.
	HeadingLine  int
	Titles, Rows []Row
	heading      []string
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
	cells   map[string]string
}

// Get returns a column's cell, without surrounding space.
func (r Row) Get(column string) string { return r.cells[column] }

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
	decoder := textunicode.BOMOverride(textunicode.UTF8.NewDecoder())
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, decoder), maxBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxBytes {
		return nil, fmt.Errorf("the file is larger than %d MiB", maxBytes>>20)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(norm.NFC.String(string(data)))
	if strings.ContainsRune(text, 0) {
		return nil, errors.New(`this is not CSV text; save it as "CSV UTF-8"`)
	}
	l := layout{names: names, columns: slices.Concat(names, others)}
	if l.findHeading(text); l.heading == nil {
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
	table := &Table{HeadingLine: l.line, heading: l.heading}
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
		}
		if row.Line < l.line {
			table.Titles = append(table.Titles, row)
		} else if row.Line > l.line {
			table.Rows = append(table.Rows, row)
		}
	}
}

func (l *layout) row(record []string) Row {
	row := Row{cells: map[string]string{}}
	for i, cell := range record {
		if cell = clean(cell); i >= len(l.heading) && cell != "" {
			row.Problem = fmt.Sprintf("it has %d cells, and the heading has %d", len(record), len(l.heading))
		} else if i < len(l.heading) && slices.Contains(l.columns, l.heading[i]) {
			if row.cells[l.heading[i]] = cell; strings.ContainsRune(cell, unicode.ReplacementChar) {
				row.Problem = fmt.Sprintf(`its %s is not UTF-8; save the file as "CSV UTF-8"`, l.heading[i])
			}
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

var totals = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum):?$`)

// clean drops invisible padding, and the marks that keep a cell text.
func clean(cell string) string {
	cell = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	if inner, ok := strings.CutPrefix(cell, `="`); ok {
		return strings.TrimSuffix(inner, `"`)
	}
	return strings.TrimPrefix(cell, "'")
}

// Write writes rows. A cell that a spreadsheet would run as a formula, or turn
// into a number or a date, gets a leading apostrophe, which Read takes off again.
func Write(w io.Writer, rows [][]string) error {
	writer := csv.NewWriter(w)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			if cells[i] = cell; !staysText(cell) {
				cells[i] = "'" + cell
			}
		}
		if err := writer.Write(cells); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

func staysText(cell string) bool {
	if cell == "" || strings.ContainsAny(cell[:1], formulaStarts+"' ") {
		return cell == ""
	}
	// Neither pattern has a dot, and trying them on every address is slow.
	return strings.Contains(cell, ".") || !convertible.MatchString(cell) && !totals.MatchString(cell)
}

// convertible matches what a spreadsheet would rewrite: leading zeros, long or
// scientific numbers, and dates such as 1-2 or mar-1.
var convertible = regexp.MustCompile(`(?i)^(0\d+|\d{12,}|\d+e-?\d+|\d+(-\d+){1,2}|true|false|` +
	`(\d+-?)?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}-?\d+|\d+-(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))$`)
