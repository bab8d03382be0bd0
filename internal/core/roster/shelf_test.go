package roster

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestTheRootIsThatOfFreshlyHashedPagesAfterAnyEdit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r Roster
	for step := range 3000 {
		d := r.Edit()
		for range 1 + random.IntN(3) {
			slot := random.Uint32N(min(d.Slots()+1, PageSlots+4))
			if d.Slots() >= PageSlots { // a page of few entries changes its shape often
				slot = max(slot, PageSlots-1+random.Uint32N(2))
			} else if random.IntN(2) == 0 {
				slot = d.Slots()
			}
			e := d.Entry(slot)
			e.Fingerprint[0], e.Depot, e.Address = byte(step), 1, netip.MustParseAddrPort("10.0.0.1:1")
			switch kind := random.IntN(8); {
			case step == 2000:
				e.Address = netip.MustParseAddrPort("[fd00::1]:1")
			case kind == 0:
				e.Binding = Binding{}
			case kind < 4:
				e.Binding = Binding{Host: Host(1 + step), Tags: NewTags([]uint16{1, 2}[:kind-1]...)}
			}
			d.Set(slot, e)
		}
		r = d.Finish()
		hashes := make([][32]byte, r.Pages())
		for page := range r.Pages() {
			hashes[page], _ = HashPage(r.Page(page))
		}
		if r.Root() != RootOf(hashes) {
			t.Fatalf("the root is wrong after step %d", step)
		}
	}
}
