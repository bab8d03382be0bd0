// Package sheet reads and writes CSV files as spreadsheets do.
//
// A file is found by its heading row, so titles above it, the order and case of
// its columns, extra columns, empty rows and the choice of comma, semicolon or
// tab make no difference.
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
	// maxTitleRows is how far down the heading row is looked for.
	maxTitleRows = 50
	separators   = ",;\t|"
	// codeFence ends a table that was pasted from a chat or a wiki.
	codeFence = "```"
	// formulaStarts are the characters that make a spreadsheet run a cell.
	formulaStarts = "=+-@\t\r"
)

// Row is one row below the heading.
type Row struct {
	Line int
	// Problem says why the row cannot be read, if it cannot.
	Problem string
	cells   map[string]string
}

// Get returns the first of the columns' cells that is not empty, without surrounding space.
func (r Row) Get(columns ...string) string {
	for _, column := range columns {
		if cell := r.cells[column]; cell != "" {
			return cell
		}
	}
	return ""
}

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

// Read returns the rows below the first row that has one of the columns, which
// are named in lower case. It leaves out empty rows and repeated headings.
func Read(r io.Reader, columns ...string) ([]Row, error) {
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
	reader, heading := findHeading(text, columns)
	if reader == nil {
		return nil, fmt.Errorf("no heading row: want one with a column called %s", strings.Join(columns, ", "))
	}
	for _, column := range columns {
		if first := slices.Index(heading, column); first >= 0 && slices.Contains(heading[first+1:], column) {
			return nil, fmt.Errorf("two columns are called %s", column)
		}
	}
	return readRows(reader, heading, columns)
}

// findHeading returns the row, under any separator, that names the most
// columns, and a reader positioned after it.
func findHeading(text string, columns []string) (*csv.Reader, []string) {
	var bestSeparator rune
	bestRow, bestScore := 0, 0
	for _, separator := range separators {
		reader := newReader(text, separator)
		for row := range maxTitleRows {
			record, _ := reader.Read() // a row that cannot be read is no heading
			if score := countKnown(columnNames(record), columns); score > bestScore {
				bestSeparator, bestRow, bestScore = separator, row, score
			}
		}
	}
	if bestScore == 0 {
		return nil, nil
	}
	reader := newReader(text, bestSeparator)
	var record []string
	for range bestRow + 1 {
		record, _ = reader.Read()
	}
	return reader, columnNames(record)
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

func columnNames(record []string) []string {
	names := make([]string, len(record))
	for i, cell := range record {
		names[i] = strings.ToLower(clean(cell))
	}
	return names
}

func countKnown(names, columns []string) (n int) {
	for _, column := range columns {
		if slices.Contains(names, column) {
			n++
		}
	}
	return n
}

func readRows(reader *csv.Reader, heading, columns []string) ([]Row, error) {
	var rows []Row
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			rows = append(rows, Row{Line: broken.StartLine, Problem: broken.Err.Error()})
			continue
		} else if err != nil {
			return nil, err
		}
		if whole := clean(strings.Join(record, "")); whole == "" || whole == codeFence || slices.Equal(columnNames(record), heading) {
			continue
		}
		row := Row{cells: map[string]string{}}
		row.Line, _ = reader.FieldPos(0)
		for i, cell := range record {
			if cell = clean(cell); i >= len(heading) && cell != "" {
				row.Problem = fmt.Sprintf("it has %d cells, and the heading has %d", len(record), len(heading))
			} else if i < len(heading) && slices.Contains(columns, heading[i]) {
				if row.cells[heading[i]] = cell; strings.ContainsRune(cell, unicode.ReplacementChar) {
					row.Problem = fmt.Sprintf(`its %s is not UTF-8; save the file as "CSV UTF-8"`, heading[i])
				}
			}
		}
		if totals.MatchString(clean(record[0])) && !strings.HasPrefix(record[0], "'") {
			row.Problem = "it looks like a row of totals; delete it, or put an apostrophe before a real name"
		}
		rows = append(rows, row)
	}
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
