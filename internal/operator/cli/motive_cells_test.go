package cli

import (
	"slices"
	"testing"

	"meshlock/internal/operator/control"
)

func TestACallersWordsReachACellWithNoControlCharacter(t *testing.T) {
	const said, written = "Köln\n=1+1\x1b[31m\x00", `Köln\n=1+1\x1b[31m\x00`
	cells := revokedCells(&control.Decision{Note: &control.Note{Motive: control.Motive{Reason: said, Actor: said}, PermitLabel: said}})
	if !slices.Equal(cells[3:], []string{written, written, written}) {
		t.Errorf("the cells are %q", cells)
	}
}
