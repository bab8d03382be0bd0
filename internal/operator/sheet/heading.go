package sheet

import (
	"encoding/csv"
	"slices"
	"strings"
)

const (
	// maxTitleRows is how far down the heading row is looked for.
	maxTitleRows = 50
	separators   = ",;\t|"
	oneTable     = "give each table a file of its own"
)

// A layout is where a file's table is.
type layout struct {
	// A heading has one of names, which are among the columns.
	names, columns []string

	separator rune
	line      int
	// heading has the names of the columns, and headingCells the cells that give them.
	heading, headingCells []string
	// damaged says that some of the file is not UTF-8.
	damaged bool
}

// findHeading takes the row, under any separator, that names the most columns.
func (l *layout) findHeading(text string) {
	best := 0
	for _, separator := range separators {
		reader := newReader(text, separator)
		for range maxTitleRows {
			record, err := reader.Read()
			cells := columnNames(record)
			if score := countKnown(cells, l.columns); err == nil && score > best && countKnown(cells, l.names) > 0 && !slices.ContainsFunc(record, hasKey.MatchString) {
				best, l.separator, l.heading, l.headingCells = score, separator, cells, record
				l.line, _ = reader.FieldPos(0)
			}
		}
	}
}

// tableAbove returns the line of a heading among the titles that has a row below it, or 0.
func (l *layout) tableAbove(text string) (line int) {
	for i, title := range strings.SplitN(text, "\n", l.line)[:l.line-1] {
		switch cells := looseCells(title); {
		case isEmpty(cells):
		case line > 0:
			return line
		case countKnown(cells, l.names) > 0:
			line = i + 1
		}
	}
	return 0
}

// isAnotherHeading lets a row pass that merely has a cell such as "host".
func (l *layout) isAnotherHeading(record []string) bool {
	line := strings.ToLower(strings.Join(record, ","))
	if isEscaped(record) || !slices.ContainsFunc(l.names, func(name string) bool { return strings.Contains(line, name) }) {
		return false
	}
	cells := looseCells(line)
	return !hasKey.MatchString(line) && countKnown(cells, l.names) > 0 && countKnown(cells, l.columns) >= min(2, len(cells))
}

// looseCells splits a line at every separator, since another table may have its own.
func looseCells(line string) []string {
	cells := columnNames(strings.FieldsFunc(line, func(r rune) bool { return r == '"' || strings.ContainsRune(separators, r) }))
	return slices.DeleteFunc(cells, func(cell string) bool { return cell == "" })
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

func columnNames(record []string) []string {
	names := make([]string, len(record))
	for i, cell := range record {
		names[i] = Heading(cell)
	}
	return names
}

// Heading returns the name by which Read knows a column that has a cell for its heading.
func Heading(cell string) string { return strings.ToLower(clean(cell)) }

func countKnown(cells, columns []string) (n int) {
	for _, column := range columns {
		if slices.Contains(cells, column) {
			n++
		}
	}
	return n
}
