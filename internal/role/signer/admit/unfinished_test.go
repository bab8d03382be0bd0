package admit

import (
	"testing"

	"meshlock/internal/role/signer/rows/rowstest"
)

func FuzzUnfinished(f *testing.F) { rowstest.Fuzz(f, &unfinished{Subject{Depot: "north"}, 300}) }
