package terminal

import (
	"strings"
	"testing"
)

func TestEscape(t *testing.T) {
	for text, want := range map[string]string{
		`Köln "7" \ 東京`:  `Köln "7" \ 東京`,
		"a\x1b[2Jb":      `a\x1b[2Jb`,
		"a\nb\tc\r":      `a\nb\tc\r`,
		"\u009b\u202eab": `\u009b\u202eab`,
		"\x9b\xff":       `\x9b\xff`,
	} {
		if got := Escape(text); got != want {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestACellCannotForgeARowOrAColumn(t *testing.T) {
	var out strings.Builder
	table := NewTable(&out, "NAME", "STATE")
	table.Row("a\ttrusted\nb", "revoked")
	table.Flush()
	if want := "NAME           STATE\na\\ttrusted\\nb  revoked\n"; out.String() != want {
		t.Errorf("got %q", out.String())
	}
}
