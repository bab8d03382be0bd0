package signer

import (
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
func (dk *docket) keepCutOffs(h *held) {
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
func (dk *docket) earlierCutOff(id trust.SignerID) (height uint64, err error) {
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
func (dk *docket) EarlierCutOff(signer string) (height uint64, ok bool) {
	id, err := proposal.FindSigner(dk.state().Authority(), signer)
	if err != nil {
		return 0, false
	}
	height, err = dk.earlierCutOff(id)
	return height, err == nil && height != noCutOff
}

// strictestRemoval returns the denial that removes a signer with the lowest cut-off, theft before retirement.
func (dk *docket) strictestRemoval(id trust.SignerID) (strictest *trust.Denial) {
	if dk.state().Authority().Active(id) == nil {
		return nil
	}
	var best *trust.HandOver
	for _, d := range dk.Denials().Removals() {
		h := d.Removes(id)
		if h != nil && (best == nil || h.Stolen && !best.Stolen || h.Stolen == best.Stolen && h.CutOff.Height < best.CutOff.Height) {
			best, strictest = h, d
		}
	}
	return strictest
}

// renewRemovals approves again the removals that this signer approved, and that
// were voided after their denials had suspended the key. Only a sealed removal
// ends that suspension. Every approver writes the same proposal, because a
// hand-over and its re-vouches name no epoch.
func (s *Signer) renewRemovals() {
	if len(s.Denials().Removals()) == 0 || !s.voter.Ready() {
		return
	}
	own, err := s.id()
	if err != nil {
		return
	}
	for _, id := range s.state().Authority().ActiveIDs() {
		d := s.strictestRemoval(id)
		if d == nil || d.Change.Authority.Epoch > s.state().Authority().Epoch || !s.approvedDenial(own, d) {
			continue
		}
		if err := s.renewRemoval(id, d.Change); err != nil {
			s.env.Log().Debug("cannot renew a voided removal", "signer", id, "error", err)
		}
	}
}

func (dk *docket) approvedDenial(own trust.SignerID, d *trust.Denial) bool {
	i := slices.IndexFunc(d.Approvals, func(v trust.Vote) bool { return v.Signer == own })
	return i >= 0 && dk.verifier.Verify(dk.cfg.Signing.Public(), d.Statement(dk.state().Network), d.Approvals[i].Signature)
}

func (s *Signer) renewRemoval(id trust.SignerID, voided *trust.Change) (err error) {
	change := &trust.Change{Authority: s.state().Authority().Next(), Revouches: voided.Revouches}
	change.Authority.Signers[id].HandOver = voided.Authority.Signers[id].HandOver
	p := &proposal.Proposal{Proof: s.state().Epochs, Kind: proposal.KindChange, Change: change}
	kept := make([]trust.Target, len(change.Revouches))
	for i, r := range change.Revouches {
		kept[i] = r.Machine
	}
	if p.Machines, err = s.credentials(kept); err != nil {
		return err
	}
	return s.approveUnasked(p)
}
