package wire_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/wire"
)

func FuzzFlow(f *testing.F) {
	f.Add(codec.Encode(new(wire.Flow{Rules: 1, Tags: 2, Caller: 3, Quiet: 4, Calls: 1<<32 - 1, Port: 6, Protocol: 7, Rest: true, Of: 8}.Report(9))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r wire.Report
		if codec.Decode(data, &r) != nil {
			return
		}
		r.Forked = false // a flow has no use for it
		again := r.Flow().Report(r.Slot)
		if again.SyncSummary != r.SyncSummary || again.Flow() != r.Flow() {
			t.Errorf("%+v became %+v", r, again)
		}
	})
}
