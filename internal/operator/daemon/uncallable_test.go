package daemon

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/roster"
)

// Each status pays this.
func BenchmarkCountingWhomAHostCannotCall(b *testing.B) {
	draft := roster.Roster{}.Edit()
	for slot := range uint32(40_000) {
		draft.Set(slot, roster.Entry{Fingerprint: [16]byte{1}, Depot: 1, Address: netip.MustParseAddrPort("10.0.0.1:7411")})
	}
	machines := draft.Finish()
	for b.Loop() {
		if troubles := (caller{plan: &meshPlan{tun: defaultTUN}, six: true}).troubles(machines); len(troubles) != 1 {
			b.Fatal(troubles)
		}
	}
}
