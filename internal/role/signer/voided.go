package signer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A change is for one epoch, so any other change that is sealed first voids a
// removal. The key is no less stolen for that, and no later.

// cutOffKey is that of a stolen signer and an approver. The rows of 0.9.0 name no approver.
func cutOffKey(signers ...trust.SignerID) []byte {
	key := []byte(cutOffPrefix)
	for _, id := range signers {
		key = binary.BigEndian.AppendUint64(key, uint64(id))
	}
	return key
}

// stolenCutOff returns a proposal's cut-off for a key, or noCutOff.
func stolenCutOff(h *held, id trust.SignerID) uint64 {
	if !h.removes(id) || !slices.Contains(h.Authority().NewHandOvers(&h.Change.Authority), id) {
		return noCutOff
	}
	return sealedCutOff(h.Change.Authority.Signers[id])
}

// keepCutOffs saves those of a proposal that the log has passed by.
func (dk *proposalStore) keepCutOffs(h *held) {
	for i, signer := range dk.state().Authority().Signers {
		height := stolenCutOff(h, trust.SignerID(i))
		if height >= sealedCutOff(signer) {
			continue
		}
		var batch kv.Batch
		for _, approver := range h.approvers() {
			key := cutOffKey(trust.SignerID(i), approver)
			kept, _ := dk.keptCutOff(key) // a failed read ends the signer
			batch.Set(key, binary.BigEndian.AppendUint64(nil, min(height, kept)))
		}
		dk.disk.Put(&batch)
	}
}

func (dk *proposalStore) keptCutOff(key []byte) (uint64, error) {
	row, err := dk.disk.Get(key)
	switch {
	case len(row) == 8:
		return binary.BigEndian.Uint64(row), nil
	case errors.Is(err, kv.ErrNotFound):
		return noCutOff, nil
	}
	return noCutOff, dk.view.Fatal(err)
}

const noCutOff = ^uint64(0)

func sealedCutOff(signer trust.Signer) uint64 {
	if signer.HandOver == nil || !signer.HandOver.Stolen {
		return noCutOff
	}
	return signer.HandOver.CutOff.Height
}

// cutOffs are the lowest that sealed, open or voided removals gave for a stolen key. Each may be noCutOff.
type cutOffs struct {
	// binding has had all its approvals, or this signer's. No time moves the cut-off beyond it.
	binding uint64
	// proposed is only the word of other signers, who may be thieves.
	proposed uint64
}

// earlierCutOffs leaves out the word of that key, and of any other that is known to be stolen.
func (dk *proposalStore) earlierCutOffs(id trust.SignerID) (found cutOffs, err error) {
	found.binding = dk.approvedCutOff(id)
	if found.proposed, err = dk.keptCutOff(cutOffKey(id)); err != nil {
		return found, err
	}
	for approver := range trust.SignerID(len(dk.state().Authority().Signers)) {
		height, err := dk.keptCutOff(cutOffKey(id, approver))
		if err != nil {
			return found, err
		}
		for _, h := range dk.proposals {
			if h.approvedBy(approver) {
				height = min(height, stolenCutOff(h, id))
			}
		}
		if dk.view.IsOwn(approver) {
			found.binding = min(found.binding, height)
		} else if approver != id && dk.approvedCutOff(approver) == noCutOff {
			found.proposed = min(found.proposed, height)
		}
	}
	return found, nil
}

// approvedCutOff is that of the strictest removal of a stolen key which is sealed, or out as a denial.
func (dk *proposalStore) approvedCutOff(id trust.SignerID) uint64 {
	height := sealedCutOff(dk.state().Authority().Signers[id])
	if d := dk.strictestRemoval(id); d != nil {
		height = min(height, sealedCutOff(d.Change.Authority.Signers[id]))
	}
	return height
}

// EarlierCutOff returns the height beyond which no time moves a signer's cut-off, if there is one.
func (dk *proposalStore) EarlierCutOff(signer string) (height uint64, ok bool) {
	id, err := proposal.FindSigner(dk.state().Authority(), signer)
	if err != nil {
		return 0, false
	}
	earlier, err := dk.earlierCutOffs(id)
	return earlier.binding, err == nil && earlier.binding != noCutOff
}

// strictestRemoval returns the denial that asks the most for a signer: theft before retirement, then
// the lowest cut-off, the fewest machines kept, and the latest epoch.
func (dk *proposalStore) strictestRemoval(id trust.SignerID) *trust.OldDenial {
	unmet := slices.DeleteFunc(slices.Clone(dk.Denials().Removals()), func(d *trust.OldDenial) bool {
		return d.Unmet(id, &dk.state().Sight) == nil || dk.Denials().Void(d)
	})
	if len(unmet) == 0 {
		return nil
	}
	limit := func(d *trust.OldDenial) uint64 { return sealedCutOff(d.Change.Authority.Signers[id]) }
	return slices.MinFunc(unmet, func(a, b *trust.OldDenial) int {
		return cmp.Or(cmp.Compare(limit(a), limit(b)), cmp.Compare(len(a.Change.Revouches), len(b.Change.Revouches)),
			cmp.Compare(b.Change.Authority.Epoch, a.Change.Authority.Epoch), cmp.Compare(b.Removes(id).CutOff.Height, a.Removes(id).CutOff.Height))
	})
}
