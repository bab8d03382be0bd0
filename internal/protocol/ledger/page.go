package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// A Page is the machines of a search whose identities lie in one range, in the order in which Search gives them.
// A machine keeps its identity when it goes, so pages that are read at different heads never repeat or miss one.
type Page struct {
	Machines []Machine
	// Last is the identity after which the next page begins, or zero if there is none.
	Last trust.PublicKey
}

// SearchPage is Search for the first machines whose identities are above one, up to a limit of at least 1.
func (l *Ledger) SearchPage(f Filter, after trust.PublicKey, limit int) func() (Page, error) {
	head, matches, readsAll := l.State(), f.Matcher(), f.Former && f.Key == [32]byte{} && f.clues() == nil
	rest := f
	rest.Former = f.Former && !readsAll
	rest.Also = func(m Machine) bool { return bytes.Compare(m.Identity[:], after[:]) > 0 && matches(m) }
	findRest := l.Search(rest)
	return func() (page Page, err error) {
		page.Machines, err = findRest()
		if err == nil && readsAll {
			page.Machines, err = l.withFormer(page.Machines, after, limit+1, func(m Machine) bool { return m.End.Height <= head.Height() && matches(m) })
		}
		if len(page.Machines) > limit {
			slices.SortFunc(page.Machines, byIdentity)
			page.Last = page.Machines[limit-1].Identity
			page.Machines = slices.DeleteFunc(page.Machines, func(m Machine) bool { return bytes.Compare(m.Identity[:], page.Last[:]) > 0 })
		}
		slices.SortFunc(page.Machines, listOrder)
		return page, err
	}
}

// withFormer appends the first few former machines whose identities are above one, and that are wanted.
func (l *Ledger) withFormer(found []Machine, after trust.PublicKey, count int, wanted func(Machine) bool) ([]Machine, error) {
	var m Machine
	err := l.scan(append(formerRows.key(after[:]...), 0), func(key, row []byte) error {
		if err := decodeFormer(key, row, &m); err != nil || !wanted(m) {
			return err
		}
		found, m, count = append(found, m), Machine{}, count-1
		if count == 0 {
			return errStop
		}
		return nil
	})
	return found, err
}

func byIdentity(a, b Machine) int { return bytes.Compare(a.Identity[:], b.Identity[:]) }

// listOrder puts current machines first, by slot, and then former ones, the latest to go first.
func listOrder(a, b Machine) int {
	switch {
	case a.End == nil && b.End == nil:
		return cmp.Compare(a.Slot, b.Slot)
	case a.End == nil:
		return -1
	case b.End == nil:
		return 1
	}
	return cmp.Or(cmp.Compare(b.End.Height, a.End.Height), byIdentity(a, b))
}
