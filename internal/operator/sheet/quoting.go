package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A quotation mark that is left open runs on to the next one, such as a ditto mark or an inch mark.
// The result is well-formed CSV, in which one cell holds the rows between the two.

// swallowed says which lines a record's quotation marks hide, if one of its cells may hold rows.
func (l *layout) swallowed(reader *csv.Reader, record []string) (problem string) {
	for i, cell := range record {
		first, rest, broken := strings.Cut(cell, "\n")
		namedLater := i < len(l.heading) && countKnown(l.heading[i+1:], l.names) > 0
		if broken && (strings.ContainsRune(rest, l.separator) || namedLater && strings.ContainsRune(first, l.separator)) {
			line, _ := reader.FieldPos(i)
			return runsOn(line, line+strings.Count(cell, "\n"))
		}
	}
	return ""
}

func runsOn(first, last int) string {
	return fmt.Sprintf("the quotation mark on line %d runs on to line %d, and may hide rows; close it, or put that cell on one line", first, last)
}

// checkQuotesAbove refuses a title or a heading whose quotation mark hides the lines after it.
// Without a heading it looks at the rows in which one was sought.
func (l *layout) checkQuotesAbove(text string) error {
	separators := []rune(separators)
	if l.heading != nil {
		separators = []rune{l.separator}
	}
	for _, separator := range separators {
		above, reader := layout{separator: separator}, newReader(text, separator)
		for range maxTitleRows {
			record, err := reader.Read()
			var line int
			var problem string
			if broken, is := errors.AsType[*csv.ParseError](err); is {
				if line = broken.StartLine; broken.Line > line {
					problem = runsOn(line, broken.Line)
				}
			} else if !errors.Is(err, io.EOF) && slices.ContainsFunc(record, func(cell string) bool { return cell != "" }) {
				line, _ = reader.FieldPos(0)
				problem = above.swallowed(reader, record)
			}
			if problem != "" && (l.heading == nil || line <= l.line) {
				return errors.New(problem)
			}
		}
	}
	return nil
}
