package roster

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func patchTestRoster(base Roster, random *rand.Rand, slots ...int) Roster {
	draft := base.Edit()
	for _, slot := range slots {
		e := Entry{Depot: 1, Address: netip.MustParseAddrPort("10.0.0.1:1")}
		for i := range e.Fingerprint {
			e.Fingerprint[i] = byte(random.Uint32())
		}
		draft.Set(uint32(slot), e)
	}
	return draft.Finish()
}

func TestAPatchCarriesOnlyTheEntriesThatDiffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var old Roster
	for slot := range PageSlots {
		old = patchTestRoster(old, random, slot)
	}
	for _, changed := range []int{0, 1, 20, PageSlots} {
		page := patchTestRoster(old, random, random.Perm(PageSlots)[:changed]...).Page(0)
		patch := PatchFor(page, (*[PageSumsBytes]byte)(PageSums(old.Page(0))))
		got, err := Patched(old.Page(0), patch)
		if err != nil || !bytes.Equal(got, page) || len(patch) != patchHeadBytes+changed*len(page)/PageSlots {
			t.Errorf("%d changes: a patch of %d bytes, and %v", changed, len(patch), err)
		}
	}
}

func TestTheHashesOfThePagesGiveTheRoot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{1, shelfSlots, shelfSlots + 1, 17*shelfSlots + 5} {
		slots := make([]int, count)
		for i := range slots {
			slots[i] = i
		}
		r := patchTestRoster(Roster{}, random, slots...)
		hashes := make([][32]byte, r.Pages())
		for page := range r.Pages() {
			hashes[page], _ = HashPage(r.Page(page))
		}
		if RootOf(hashes) != r.Root() {
			t.Errorf("%d slots give another root", count)
		}
	}
}

func FuzzPatched(f *testing.F) {
	f.Add(make([]byte, patchHeadBytes))
	f.Add(append([]byte{1}, make([]byte, patchHeadBytes-1+narrowEntry)...))
	f.Fuzz(func(t *testing.T, patch []byte) {
		old := make([]byte, emptyShape.bytes())
		page, err := Patched(old, patch)
		if err == nil && len(page) != len(old) || !bytes.Equal(old, make([]byte, len(old))) {
			t.Error("the patch changed the page's size, or the old page")
		}
	})
}
