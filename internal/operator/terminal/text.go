// Package terminal is the manners of a command: text that cannot drive the
// terminal, tables, questions, secrets typed without echo, and progress.
package terminal

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// Escape spells out every character that is not visible text: control codes,
// line breaks, unusual spaces, direction overrides and bytes that are not UTF-8.
func Escape(text string) string { return escape(text, "") }

func escape(text, keep string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		broken := r == utf8.RuneError && size == 1
		if !broken && (unicode.IsPrint(r) || strings.ContainsRune(keep, r)) {
			out.WriteString(text[:size])
		} else {
			out.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		}
		text = text[size:]
	}
	return out.String()
}

// Printf writes text in which only line breaks and tabs keep their effect.
func Printf(w io.Writer, format string, args ...any) {
	io.WriteString(w, escape(fmt.Sprintf(format, args...), "\n\t")) //nolint:errcheck // see Sticky
}

// Sticky remembers a writer's first error, so that a command can print freely
// and still fail if its output was lost.
type Sticky struct {
	W   io.Writer
	Err error
}

func (s *Sticky) Write(p []byte) (n int, err error) {
	if s.Err == nil {
		n, s.Err = s.W.Write(p)
	}
	return n, s.Err
}

// Table aligns columns. A cell can neither start a row nor a column.
type Table struct {
	w *tabwriter.Writer
	// out gathers the cells, which w writes one by one.
	out *bufio.Writer
}

// NewTable starts a table, with a heading row if one is given.
func NewTable(w io.Writer, headings ...any) Table {
	out := bufio.NewWriterSize(w, 64<<10)
	t := Table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), out}
	if len(headings) > 0 {
		t.Row(headings...)
	}
	return t
}

// Row adds a row.
func (t Table) Row(cells ...any) {
	line := make([]byte, 0, 128)
	for i, cell := range cells {
		text, isText := cell.(string)
		if !isText {
			text = fmt.Sprint(cell)
		}
		if i > 0 {
			line = append(line, '\t')
		}
		line = append(line, Escape(text)...)
	}
	_, _ = t.w.Write(append(line, '\n')) // see Sticky
}

// Flush writes the table.
func (t Table) Flush() {
	t.w.Flush()
	t.out.Flush()
}

// Count writes a number with its noun: "1 machine", "2 machines".
func Count[N ~int | ~uint32 | ~uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Capital begins a sentence with a word of the program's own.
func Capital(word string) string { return strings.ToUpper(word[:1]) + word[1:] }
