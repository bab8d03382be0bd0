package signer

import (
	"encoding/binary"
	"errors"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// An approval is a signature, and the log accepts it for ever. So a signer that
// takes one back asks the others not to count it, in a signed list of which they
// keep the latest. Approving again takes the proposal off that list.
// A list from an old disk lacks entries, so each also stands alone, as a discard.
//
// A proposal that has had all its approvals keeps them. It may be out as a
// denial, which only its seal ends.

func (dk *proposalStore) loadRetractions() error {
	lists, err := loadRows[wire.Retractions](dk.disk, retractionPrefix)
	dk.retractions = map[trust.SignerID]*wire.Retractions{}
	for _, list := range lists {
		dk.retractions[list.Signer] = list
	}
	return errors.Join(err, dk.loadDiscards())
}

func (dk *proposalStore) retracted(id trust.SignerID, digest trust.Hash) bool {
	return dk.listed(id, digest) || slices.ContainsFunc(dk.discards[id], func(d wire.Discard) bool { return d.Proposal == digest && !d.Undone })
}

func (dk *proposalStore) listed(id trust.SignerID, digest trust.Hash) bool {
	list := dk.retractions[id]
	return list != nil && slices.Contains(list.Proposals, digest)
}

// discount takes the retracted approvals out of a proposal, and reports whether there were any.
func (dk *proposalStore) discount(h *held) bool {
	before := len(h.Approvals)
	h.Approvals = slices.DeleteFunc(slices.Clone(h.Approvals), func(a proposal.Approval) bool { return dk.retracted(a.Signer, h.digest) })
	return len(h.Approvals) < before
}

// verifyCounted is verify, less the approvals that no longer count.
func (s *Signer) verifyCounted(p *proposal.Proposal) (merged, known *held, err error) {
	if merged, known, err = s.verify(p); err == nil && (known == nil || known.Missing() > 0) {
		s.discount(merged)
	}
	return merged, known, err
}

// retractors lists the signers whose approvals of a proposal are taken back.
func (dk *proposalStore) retractors(h *held) []trust.SignerID {
	return slices.DeleteFunc(h.Authority().ActiveIDs(), func(id trust.SignerID) bool {
		return !dk.retracted(id, h.digest) || slices.Contains(h.approvers(), id)
	})
}

// setRetracted takes this signer's approval back, or lets it count again.
func (s *Signer) setRetracted(digest trust.Hash, retract bool) {
	id, _ := s.state().Authority().Find(s.cfg.Signing.Public())
	if retract {
		s.wroteList = true // or would have, if its list were current
		s.addDiscard(id, digest)
	} else {
		s.undoDiscards(id, digest)
	}
	s.setListed(id, digest, retract)
}

// setListed puts a proposal on this signer's own list, or takes it off.
func (s *Signer) setListed(id trust.SignerID, digest trust.Hash, retract bool) {
	if s.listed(id, digest) == retract {
		return
	}
	// The clock puts the list above those that a lost disk has forgotten.
	list := &wire.Retractions{Signer: id, Version: uint64(max(1, s.env.Now().UnixMilli()))}
	if last := s.retractions[id]; last != nil {
		list.Version = max(list.Version, last.Version+1)
		list.Proposals = slices.DeleteFunc(slices.Clone(last.Proposals), func(other trust.Hash) bool { return other == digest })
	}
	if retract {
		list.Proposals = append(list.Proposals[max(0, len(list.Proposals)+1-wire.MaxRetractions):], digest)
	}
	s.wroteList = true
	list.Signature = s.cfg.Sealing.Sign(list.Statement(s.state().Network))
	s.keepRetractions(list)
	s.broadcast(list)
}

func (s *Signer) receiveRetractions(list *wire.Retractions) {
	if last := s.retractions[list.Signer]; last != nil && last.Version >= list.Version {
		return
	}
	author := s.state().Authority().Active(list.Signer)
	if author != nil && s.verifier.Verify(author.SealingKey, list.Statement(s.state().Network), list.Signature) {
		s.keepRetractions(list)
		s.mendList(list.Signer, func(d wire.Discard, version uint64) bool { return d.Serial > version })
	}
}

func (s *Signer) keepRetractions(list *wire.Retractions) {
	var batch kv.Batch
	batch.Set(binary.BigEndian.AppendUint64([]byte(retractionPrefix), uint64(list.Signer)), codec.Encode(list))
	s.disk.Put(&batch)
	s.retractions[list.Signer] = list
	s.discountHeld()
}

// discountHeld applies the lists to the held proposals, and forgets those that nobody approves any more.
func (s *Signer) discountHeld() {
	for _, h := range slices.Clone(s.proposals) {
		if h.Missing() == 0 || !s.discount(h) {
			continue
		}
		if h.abandoned() {
			s.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
		} else {
			s.saveProposal(h)
		}
	}
}

// exchangeRetractions makes up for the time without a link. A signer needs the
// lists even for proposals that it does not hold, since it may be handed a file.
func (dk *proposalStore) exchangeRetractions(via node.Link) {
	dk.sendAllRetractions(via, trust.PublicKey{})
	dk.mail(via, trust.PublicKey{}, &wire.AskRetractions{})
}

func (dk *proposalStore) sendAllRetractions(via node.Link, to trust.PublicKey) {
	dk.sendRetractions(via, to, nil)
}

// eachRetraction visits each signer's discards and its list, with their names among the holdings.
func (dk *proposalStore) eachRetraction(visit func(wire.Holding, wire.Message)) {
	for _, id := range dk.state().Authority().ActiveIDs() {
		if list := dk.retractions[id]; list != nil {
			visit(wire.Holding{ID: trust.HashOf("retractions", list), Approvers: []trust.SignerID{id}}, list)
		}
		if m := (&wire.Discards{Signer: id, Discards: dk.discards[id]}); len(m.Discards) > 0 {
			visit(wire.Holding{ID: trust.HashOf("discards", m), Approvers: []trust.SignerID{id}}, m)
		}
	}
}

// heldRetractions lets signers compare those as they do proposals.
func (dk *proposalStore) heldRetractions() (held []wire.Holding) {
	dk.eachRetraction(func(name wire.Holding, _ wire.Message) { held = append(held, name) })
	return held
}

// sendRetractions sends another signer those that it does not hold.
func (dk *proposalStore) sendRetractions(via node.Link, to trust.PublicKey, theirs map[trust.Hash][]trust.SignerID) {
	dk.eachRetraction(func(name wire.Holding, m wire.Message) {
		if theirs[name.ID] == nil {
			dk.mail(via, to, m)
		}
	})
}
