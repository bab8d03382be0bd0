package sheet

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func describe(text string) string {
	table, err := Read(strings.NewReader(text), []string{"name", "host"}, "depot")
	if err != nil {
		return err.Error()
	}
	var cells []string
	for _, row := range table.Rows {
		if row.Problem != "" {
			cells = append(cells, fmt.Sprint("bad line ", row.Line))
		} else {
			cells = append(cells, row.Get("name")+"@"+row.Get("depot"))
		}
	}
	return strings.Join(cells, " ")
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tdepot\r\n007\tKöln\r\nb\tyork\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":            "name,depot\n007,Köln\nb,york\n",
		"BOM and CRLF":     "\ufeffname,depot\r\n007,Köln\r\nb,york",
		"CR alone":         "name,depot\r007,Köln\rb,york\r",
		"UTF-16 with tabs": utf16,
		"separator line":   "sep=;\nname;depot\n007;Köln\nb;york\n",
		"titles":           "Machines, by \"depot\"\nDepot,all\n\nName,Depot\n007,Köln\nb,york\n",
		"padding":          " DEPOT , name ,,\nKöln\u00a0, \"007\",,\n,,,\nyork,\u200bb,,\n",
		"kept as text":     "name,depot\n'007,Köln\n\"=\"\"b\"\"\",york\n",
		"repeated heading": "name,depot\n007,Köln\nname,depot\nb,york\n",
		"decomposed":       "name,depot\n007,Ko\u0308ln\nb,york\n",
		"pasted":           "```csv\nname,depot\n007,Köln\nb,york\n```\n",
		"other columns":    "notes,name,depot\n\"two\nlines\",007,Köln\n,b,york\n",
	} {
		if got := describe(text); got != "007@Köln b@york" {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestBadFilesNameTheirCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                "no heading row",
		"a,leeds\n":                       "no heading row",
		"name,depot,Name\na,b,c\n":        "two columns are called name",
		"PK\x03\x04\x00":                  "not CSV text",
		"name,depot\n'total,b\nTotal,\n":  "total@b bad line 3",
		"name,x\na,\"\nb,\"\n":            "bad line 2",
		"x,name\n\",a\n\",b\n":            "bad line 2",
		"name,depot\na,b,c\nd,e\n":        "bad line 2 d@e",
		"name,depot\na,b\n\"c,d\ne,f\n":   "a@b bad line 3",
		"name,depot\na,K\xf6ln\nb,york\n": "bad line 2 b@york",
	} {
		if got := describe(text); !strings.Contains(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestAnOpenQuotationMarkHidesNoRow(t *testing.T) {
	for text, want := range map[string]string{
		"name,note\na,\"on the ramp\nb,stolen\nc,tablet 10\"\nd,\n": "bad line 2 d@",
		"name;note\na;\"left; on the ramp\nb;10\"\n":                "bad line 2",
		"note,name\n\"on the ramp,a\ntablet 10\",b\n":               "bad line 2",
		"name,\"note\na,stolen\nb,10\"\nc,\n":                       "the quotation mark on line 1 runs on to line 3",
		"\"Lost\nname,note\na,stolen\n":                             "the quotation mark on line 1 runs on to line 3",
		"\"Lost\nname,note\na,10\"\nname,note\nb,\n":                "the quotation mark on line 1 runs on to line 3",
		"name,address\na,\"1 High Street,\nLeeds\"\n":               "a@",
	} {
		if got := describe(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestASecondTableIsNeverPassedOver(t *testing.T) {
	for text, want := range map[string]string{
		"name\na\nname,depot\nb,york\n":           "lines 1 and 3 both look like headings",
		"Host;notes\na;\n\nname,depot\nb,york\n":  "lines 1 and 4 both look like headings",
		"name,depot\na,leeds\nname\nb\n":          "a@leeds bad line 3",
		"name,depot\na,leeds\nDepot,Name\nyork,b": "a@leeds bad line 3",
		"name,depot\na,leeds\nname;depot\nb;york": "a@leeds bad line 3",
		"name,depot,x\na,leeds\nDepot,Name,Q1\n":  "a@leeds bad line 3",
		"name,depot,x\nhost,york,1\n":             "host@york",
		"Host,exporter\n\nname,depot\nhost,york":  "host@york",
		"name\n'name\n'host\n":                    "name@ host@",
	} {
		if got := describe(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestWrittenCellsStayTextAndReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := rapid.StringMatching(`[-=+@'",;0-9a-e]{1,8}`).Draw(t, "cell")
		var file bytes.Buffer
		if err := Write(&file, [][]string{{"name", "depot"}, {cell, "x"}}); err != nil {
			t.Fatal(err)
		}
		if row := strings.TrimPrefix(strings.Split(file.String(), "\n")[1], `"`); strings.ContainsAny(row[:1], "=+-@") {
			t.Fatalf("a spreadsheet would run %q", row)
		}
		if table, err := Read(&file, []string{"name"}, "depot"); err != nil || table.Rows[0].Get("name") != cell {
			t.Fatalf("read back %v, %v", table, err)
		}
	})
}

func TestWholeNumberRefusesWhatIsAmbiguous(t *testing.T) {
	for cell, want := range map[string]uint32{"12": 12, "12.0": 12, "12,00": 12, "1.000": 0, "1,500": 0, "1.5": 0, "-1": 0, "99999999999": 0} {
		if got, err := WholeNumber(cell); got != want || (err == nil) != (want > 0) {
			t.Errorf("%q: got %d, %v", cell, got, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("name;depot\n\"a\";b\n")
	f.Fuzz(func(t *testing.T, text string) {
		table, err := Read(strings.NewReader(text), []string{"name"}, "depot")
		if err != nil {
			return
		}
		rows := table.Rows
		for i, row := range rows {
			if row.Line < 2 || i > 0 && row.Line <= rows[i-1].Line {
				t.Fatalf("row %d is said to be on line %d", i, row.Line)
			}
		}
	})
}
