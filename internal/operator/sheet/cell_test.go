package sheet

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAnyWrittenNameAndDepotReadBackExactly(t *testing.T) {
	parts := rapid.SampledFrom([]string{"a", "1", "'", `"`, ";", ",", "|", "=", "-", " ", ".", "/", "\u00a0", "\u200b", "\u200f", "\ufffd", "\ufeff", "o\u0308", "\u037e",
		"host", "name", "depot", "identity", "total", "```", "may"})
	name := rapid.Custom(func(t *rapid.T) string {
		return strings.Trim(strings.Join(rapid.SliceOfN(parts, 1, 6).Draw(t, "parts"), ""), " ")
	})
	rapid.Check(t, func(t *rapid.T) {
		machine, depot := name.Draw(t, "name"), name.Draw(t, "depot")
		var file bytes.Buffer
		if err := Write(&file, [][]string{{"name", "depot", "identity"}, {machine, depot, strings.Repeat("ab", 32)}}); err != nil {
			t.Fatal(err)
		}
		text := file.String()
		for _, cell := range strings.Split(text, ";")[1:] {
			if cell = strings.TrimLeft(cell, `" `); strings.IndexAny(cell, "=+-@") == 0 {
				t.Fatalf("split at semicolons, %q has a formula", text)
			}
		}
		table, err := Read(&file, []string{"name", "host", "identity"}, "depot")
		if err != nil || len(table.Rows) != 1 {
			t.Fatalf("%q gave %+v, %v", text, table, err)
		}
		if row := table.Rows[0]; row.Get("name") != machine || row.Get("depot") != depot || row.Problem != "" {
			t.Fatalf("%q gave %+v", text, row)
		}
	})
}

func TestWhatASpreadsheetWouldConvertIsMarked(t *testing.T) {
	for _, cell := range []string{"1/2", "12/3/27", "3.4.2027", "May 1", "1 May", "May 1, 2027", "1.10", "10:30", "1 pm", "5%", "$5", "(1)", "007", "1e5", "mar-1", "TRUE"} {
		if Protect(cell) != "'"+cell {
			t.Errorf("%q is written as %q", cell, Protect(cell))
		}
	}
	for _, cell := range []string{"web1", "12", "100.64.0.1", "10.0.0.1:7411", "[::1]:7411", "may", "till-7", "2027-01-06T13:00:00Z"} {
		if Protect(cell) != cell {
			t.Errorf("%q is written as %q", cell, Protect(cell))
		}
	}
}

func TestAnApostropheThatMayBelongToTheNameIsNotDropped(t *testing.T) {
	for text, want := range map[string]string{
		"name,depot\na,'s-Hertogenbosch\n":  "bad line 2",
		"name,depot\na,''s-Hertogenbosch\n": "a@'s-Hertogenbosch",
		"name,depot\n'12,'1/2 \n":           "12@1/2",
	} {
		if got := describe(text); got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}
