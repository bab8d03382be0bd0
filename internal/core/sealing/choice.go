package sealing

import (
	"bytes"
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// A Rival is what fork choice knows about one of the blocks for a height, or
// one of the authority changes for an epoch.
type Rival struct {
	Hash   trust.Hash
	Sealed bool
	// Prepares is its quorum of prepares from the highest round, if it has one.
	Prepares *trust.Certificate
	// Weight is the votes of the signers whose signatures it carries.
	Weight int
	// Removal is set if it removes a signer.
	Removal bool
}

// ChangeRival describes an update that changes the given authority.
// Its approvals must have been verified.
func ChangeRival(current *trust.Authority, update *trust.Update) Rival {
	rival := Rival{Hash: update.Hash()}
	for _, id := range current.ActiveIDs() {
		if slices.ContainsFunc(update.Approvals, func(v trust.Vote) bool { return v.Signer == id }) {
			rival.Weight += current.Weight(id)
		}
		rival.Removal = rival.Removal || update.Change.Authority.Active(id) == nil
	}
	return rival
}

// Prefer is the fork choice: it reports whether a beats b. A seal beats all.
// Then comes a quorum of prepares from the higher round, and then the order of
// the tailnet key authority: more weight, a removal, the lower hash.
//
// Two sealed rivals are proof that too many signers lied. Prefer ranks neither
// above the other, so nobody leaves a sealed head.
func Prefer(a, b Rival) bool {
	if a.Sealed || b.Sealed {
		return !b.Sealed
	}
	return cmp.Or(
		compareFlags(a.Prepares != nil, b.Prepares != nil),
		cmp.Compare(a.round(), b.round()),
		cmp.Compare(a.Weight, b.Weight),
		compareFlags(a.Removal, b.Removal),
		bytes.Compare(b.Hash[:], a.Hash[:]),
	) > 0
}

func (r Rival) round() uint64 {
	if r.Prepares == nil {
		return 0
	}
	return r.Prepares.Round
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func (l *Lock) rival() Rival { return Rival{Hash: l.Block.Header.Hash(), Prepares: &l.Prepares} }
