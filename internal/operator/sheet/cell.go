package sheet

import (
	"encoding/csv"
	"io"
	"net/netip"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// A mark is an apostrophe that keeps a cell text. What follows it is read exactly as it stands.
const mark = "'"

// formulaStarts are the characters that make a spreadsheet run a cell.
const formulaStarts = "=+-@\t\r"

const months = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

var (
	// plainNumber is one that a spreadsheet saves as it found it.
	plainNumber = regexp.MustCompile(`^(0|[1-9]\d{0,10})$`)
	// convertible matches what a spreadsheet may take for a number, an amount, a date, a time or a truth value.
	convertible = regexp.MustCompile(`(?i)^([($€£.,]? ?\d[\d ./:,-]*(e[-+]?\d+|[%)$€£]| ?[ap]m?)?|true|false|` +
		`(\d+[ ./-]*)?` + months + `[a-z]{0,6}[ ./,-]*\d[\d ./,-]*|\d+[ ./-]*` + months + `[a-z]{0,6}\.?)$`)
	// Where the separator is a semicolon, one in the middle of a cell begins another, so a formula after it is marked too.
	innerFormula = regexp.MustCompile(`;([ "]*[-=+@'])`)
	innerMark    = regexp.MustCompile(`;'([ "]*[-=+@'])`)
)

// Write writes rows. A cell that a spreadsheet would run as a formula or turn into a number or
// a date, or that Read would tidy, gets a leading apostrophe, which Read takes off again.
func Write(w io.Writer, rows [][]string) error {
	writer := csv.NewWriter(w)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = Protect(cell)
		}
		if err := writer.Write(cells); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// Protect returns the cell that Write writes for a text.
func Protect(text string) string {
	if staysText(text) {
		return text
	}
	return mark + innerFormula.ReplaceAllString(text, ";"+mark+"$1")
}

func staysText(text string) bool {
	switch {
	case text == "":
		return true
	case strings.ContainsAny(text[:1], formulaStarts+mark), tidy(text) != text, text == codeFence, strings.ContainsRune(text, unicode.ReplacementChar):
		return false
	case strings.Contains(text, ";") && innerFormula.MatchString(text):
		return false
	case isAddress(text): // trying the patterns on every one is slow
		return true
	}
	return !totals.MatchString(text) && (!convertible.MatchString(text) || plainNumber.MatchString(text))
}

func isAddress(text string) bool {
	host, _, _ := strings.Cut(text, ":")
	_, err := netip.ParseAddr(host)
	return err == nil
}

// tidy drops invisible padding, and gives accents one spelling.
func tidy(text string) string {
	return norm.NFC.String(strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }))
}

// unmark returns what follows a cell's mark, if it has one.
func unmark(cell string) (text string, marked bool) {
	if !strings.HasPrefix(tidy(cell), mark) {
		return "", false
	}
	_, text, _ = strings.Cut(strings.TrimRight(cell, " \t\n"), mark)
	return innerMark.ReplaceAllString(text, ";$1"), true
}

// clean returns a cell's text, without what keeps it text or pads it.
func clean(cell string) string {
	if text, marked := unmark(cell); marked {
		return text
	}
	cell = tidy(cell)
	if inner, ok := strings.CutPrefix(cell, `="`); ok {
		return strings.TrimSuffix(inner, `"`)
	}
	return cell
}
