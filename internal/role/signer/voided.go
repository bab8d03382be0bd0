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

func cutOffKey(id trust.SignerID) []byte {
	return binary.BigEndian.AppendUint64([]byte(cutOffPrefix), uint64(id))
}

// stolenCutOff returns a proposal's cut-off for a key, unless only that key approves of it.
func stolenCutOff(h *held, id trust.SignerID) (height uint64, ok bool) {
	if !h.removes(id) || !slices.ContainsFunc(h.approvers(), func(approver trust.SignerID) bool { return approver != id }) {
		return 0, false
	}
	handOver := handOverIn(&h.Proposal, id)
	return handOver.CutOff.Height, handOver.Stolen && slices.Contains(h.Authority().NewHandOvers(&h.Change.Authority), id)
}

// keepCutOffs saves those of a proposal that the log has passed by.
func (dk *proposalStore) keepCutOffs(h *held) {
	for i, signer := range dk.state().Authority().Signers {
		id := trust.SignerID(i)
		if height, ok := stolenCutOff(h, id); ok && height < sealedCutOff(signer) {
			earlier, _ := dk.earlierCutOff(id)
			var batch kv.Batch
			batch.Set(cutOffKey(id), binary.BigEndian.AppendUint64(nil, min(height, earlier)))
			dk.disk.Put(&batch)
		}
	}
}

const noCutOff = ^uint64(0)

func sealedCutOff(signer trust.Signer) uint64 {
	if signer.HandOver == nil || !signer.HandOver.Stolen {
		return noCutOff
	}
	return signer.HandOver.CutOff.Height
}

// earlierCutOff returns the lowest that a sealed, open or voided removal gave for a stolen key, or noCutOff.
func (dk *proposalStore) earlierCutOff(id trust.SignerID) (height uint64, err error) {
	height = sealedCutOff(dk.state().Authority().Signers[id])
	if row, err := dk.disk.Get(cutOffKey(id)); len(row) == 8 {
		height = min(height, binary.BigEndian.Uint64(row))
	} else if !errors.Is(err, kv.ErrNotFound) && dk.fatal(err) != nil {
		return height, err
	}
	for _, h := range dk.proposals {
		if proposed, ok := stolenCutOff(h, id); ok {
			height = min(height, proposed)
		}
	}
	if d := dk.strictestRemoval(id); d != nil && d.Change.Authority.Signers[id].HandOver.Stolen {
		height = min(height, d.Change.Authority.Signers[id].HandOver.CutOff.Height)
	}
	return height, nil
}

// EarlierCutOff returns the height beyond which no time moves a signer's cut-off, if there is one.
func (dk *proposalStore) EarlierCutOff(signer string) (height uint64, ok bool) {
	id, err := proposal.FindSigner(dk.state().Authority(), signer)
	if err != nil {
		return 0, false
	}
	height, err = dk.earlierCutOff(id)
	return height, err == nil && height != noCutOff
}

// strictestRemoval returns the denial that asks the most for a signer: theft before retirement, then
// the lowest cut-off, the fewest machines kept, and the latest epoch.
func (dk *proposalStore) strictestRemoval(id trust.SignerID) *trust.Denial {
	unmet := slices.DeleteFunc(slices.Clone(dk.Denials().Removals()), func(d *trust.Denial) bool {
		return d.Unmet(id, &dk.state().Sight) == nil || dk.Denials().Void(d)
	})
	if len(unmet) == 0 {
		return nil
	}
	limit := func(d *trust.Denial) uint64 { return sealedCutOff(d.Change.Authority.Signers[id]) }
	return slices.MinFunc(unmet, func(a, b *trust.Denial) int {
		return cmp.Or(cmp.Compare(limit(a), limit(b)), cmp.Compare(len(a.Change.Revouches), len(b.Change.Revouches)),
			cmp.Compare(b.Change.Authority.Epoch, a.Change.Authority.Epoch), cmp.Compare(b.Removes(id).CutOff.Height, a.Removes(id).CutOff.Height))
	})
}
