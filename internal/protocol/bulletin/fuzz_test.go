package bulletin

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func FuzzRecord(f *testing.F) { codectest.Fuzz(f, &Record{wire.Bulletin{Serial: 3}, trust.NodeKey{1}}) }
