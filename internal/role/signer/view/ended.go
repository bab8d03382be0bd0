package view

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// EndOf gives the result of a request to revoke machines that have all gone. The
// receipt is of the last of the request's own updates that revoked any, and names no
// update if none did. A target that went in another way has trust.ErrNoSuchMachine
// as its outcome.
func (v *View) EndOf(targets []trust.Target, own func(*trust.Update) bool) (receipt ledger.Receipt, err error) {
	heights, revoked := map[uint64]bool{}, map[trust.Target]bool{}
	machines, err := v.Ledger.Machines(targets)
	if v.Fatal(err) != nil {
		return receipt, err
	}
	targets = slices.Clone(targets)
	for i, target := range targets {
		m := machines[i]
		if m.Credential == nil { // it may have gone with a stand-in
			if m, err = v.Ledger.Identified(target.Identity); v.Fatal(err) != nil {
				return receipt, err
			}
		}
		switch {
		case m.End == nil && v.Unlisted(target) != nil:
			return receipt, v.Unlisted(target)
		case m.End == nil:
		case m.End.Kind == trust.KindRevoke:
			targets[i] = m.Target()
			heights[m.End.Height], revoked[m.Target()] = true, false
		}
	}
	for _, height := range slices.Sorted(maps.Keys(heights)) {
		block, err := v.Ledger.Decoded(height)
		if v.Fatal(err) != nil {
			return receipt, err
		}
		for i := range block.Entries {
			if e := &block.Entries[i]; e.Update.Revokes() && own(&e.Update) && markRevoked(e, revoked) {
				receipt.Update, receipt.Head = e.Update.Hash(), block.Head()
			}
		}
	}
	receipt.Outcomes = make([]trust.Outcome, len(targets))
	for i, target := range targets {
		if !revoked[target] {
			receipt.Outcomes[i].Refusal = trust.ErrNoSuchMachine
		}
	}
	return receipt, nil
}

// markRevoked marks those of the wanted targets on which an entry took effect, and reports whether there were any.
func markRevoked(e *trust.Entry, wanted map[trust.Target]bool) (found bool) {
	for _, o := range e.Outcomes {
		if o.Refusal != 0 {
			continue
		}
		if _, listed := wanted[o.Old.Target()]; listed {
			wanted[o.Old.Target()], found = true, true
		}
	}
	return found
}
