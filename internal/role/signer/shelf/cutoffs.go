package shelf

import (
	"encoding/binary"
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/rows"
)

// A change is for one epoch, so any other change that is sealed first voids a
// removal. The key is no less stolen for that, and no later.

// cutOffKey is that of a stolen signer and an approver. The rows of 0.9.0 name no approver.
func cutOffKey(signers ...trust.SignerID) []byte {
	key := []byte(rows.CutOffs)
	for _, id := range signers {
		key = binary.BigEndian.AppendUint64(key, uint64(id))
	}
	return key
}

// keepCutOffs saves those of a proposal that the log has passed by.
func (s *Shelf) keepCutOffs(h *Held) {
	for i, signer := range s.view.Head().Authority().Signers {
		height := stolenCutOff(h, trust.SignerID(i))
		if height >= sealedCutOff(signer) {
			continue
		}
		var batch kv.Batch
		for _, approver := range h.Approvers() {
			key := cutOffKey(trust.SignerID(i), approver)
			kept, _ := s.keptCutOff(key) // a failed read ends the signer
			batch.Set(key, binary.BigEndian.AppendUint64(nil, min(height, kept)))
		}
		s.view.Disk.Put(&batch)
	}
}

func (s *Shelf) keptCutOff(key []byte) (uint64, error) {
	row, err := s.view.Disk.Get(key)
	switch {
	case len(row) == 8:
		return binary.BigEndian.Uint64(row), nil
	case errors.Is(err, kv.ErrNotFound):
		return NoCutOff, nil
	}
	return NoCutOff, s.view.Fatal(err)
}

// NoCutOff is above every height.
const NoCutOff = ^uint64(0)

func sealedCutOff(signer trust.Signer) uint64 {
	if signer.HandOver == nil || !signer.HandOver.Stolen {
		return NoCutOff
	}
	return signer.HandOver.CutOff.Height
}

// CutOffs are the lowest that sealed, open or voided removals gave for a stolen key. Each may be NoCutOff.
type CutOffs struct {
	// Binding has had all its approvals, or this signer's. No time moves the cut-off beyond it.
	Binding uint64
	// Proposed is only the word of other signers, who may be thieves.
	Proposed uint64
}

// EarlierCutOffs leaves out the word of that key, and of any other that is known to be stolen.
func (s *Shelf) EarlierCutOffs(id trust.SignerID) (found CutOffs, err error) {
	found.Binding = s.approvedCutOff(id)
	if found.Proposed, err = s.keptCutOff(cutOffKey(id)); err != nil {
		return found, err
	}
	for approver := range trust.SignerID(len(s.view.Head().Authority().Signers)) {
		height, err := s.keptCutOff(cutOffKey(id, approver))
		if err != nil {
			return found, err
		}
		for _, h := range s.open {
			if h.ApprovedBy(approver) {
				height = min(height, stolenCutOff(h, id))
			}
		}
		if s.view.IsOwn(approver) {
			found.Binding = min(found.Binding, height)
		} else if approver != id && s.approvedCutOff(approver) == NoCutOff {
			found.Proposed = min(found.Proposed, height)
		}
	}
	return found, nil
}

// stolenCutOff returns a proposal's cut-off for a key, or NoCutOff.
func stolenCutOff(h *Held, id trust.SignerID) uint64 {
	if h.Discarded || !slices.Contains(h.Removed(), id) {
		return NoCutOff
	}
	return sealedCutOff(h.Change().Authority.Signers[id])
}

// approvedCutOff is that of the strictest removal of a stolen key which is sealed, or out as a denial.
func (s *Shelf) approvedCutOff(id trust.SignerID) uint64 {
	key := s.view.Furthest().Authority().Signers[id]
	height := sealedCutOff(key)
	for _, d := range s.view.Denials().All() {
		if r, is := d.(*trust.Removal); is && int(id) < len(r.Change.Authority.Signers) && r.Change.Authority.Signers[id].SigningKey == key.SigningKey {
			height = min(height, sealedCutOff(r.Change.Authority.Signers[id]))
		}
	}
	return height
}
