package admit

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
)

func FuzzUnfinished(f *testing.F) { codectest.Fuzz(f, &unfinished{Subject{Depot: "north"}, 300}) }
