package signer

import (
	"bytes"
	"errors"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

var errNoStart = errors.New("the block does not carry this signer's start")

// annexWishes are what the signer wants the next block to say about the log's branches.
//
// Its disk or memory may be an old one, so after a start or a pause it prepares only a block that carries a new nonce.
// If enough signers have forgotten votes to fork the log, the first block of the new branch thus begins a run.
type annexWishes struct {
	// nonce is nil once a sealed block has carried it.
	nonce *lineage.Nonce
	// starts counts the nonces that this process has drawn.
	starts int
	// supersedes is set while the log has all that a rival branch asks for, and has yet to supersede it.
	supersedes *trust.Supersession
	// told is the last message to the replicas, and toldAbout what that was made from.
	told      wire.Frame
	toldAbout []byte
}

// drawNonce follows a start, and a leap of the clocks.
func (se *sealer) drawNonce() {
	seed := trust.GenerateKey(se.env.Entropy()).Seed()
	se.annex.nonce = new(lineage.Nonce(seed[:]))
	se.annex.starts++
	se.tellAnnex()
}

// checkAnnex refuses a block that lacks the signer's start.
func (se *sealer) checkAnnex(block *trust.Proposal) error {
	id, err := se.id()
	if nonce := se.annex.nonce; nonce != nil && se.state().Authority().HasRecords() && (err != nil || !block.Annex.Carries(id, *nonce)) {
		return errNoStart
	}
	return nil
}

// settleAnnex follows each new head.
func (se *sealer) settleAnnex(applied []trust.Applied) {
	id, err := se.id()
	if nonce := se.annex.nonce; nonce != nil && err == nil && slices.ContainsFunc(applied, func(b trust.Applied) bool {
		annex, err := b.Annex()
		return err == nil && annex.Carries(id, *nonce)
	}) {
		se.annex.nonce = nil
	}
	if len(se.feed.Rivals()) == 0 || applied == nil {
		se.annex.supersedes = nil
	}
	se.tellAnnex()
}

// tellAnnex sends the wishes to every replica, if they or the run have changed.
func (se *sealer) tellAnnex() {
	head, wishes := se.state(), &se.annex
	id, err := se.id()
	if err != nil || !head.Authority().HasRecords() {
		return
	}
	m := &wire.Annex{Run: head.Summary.Extension.Lineage.Current()}
	if wishes.nonce != nil {
		m.Starts = []trust.Start{{Nonce: *wishes.nonce, Vote: trust.Vote{Signer: id}}}
	}
	if wishes.supersedes != nil {
		m.Supersedes = new(*wishes.supersedes)
	}
	unsigned := codec.Encode(m)
	if bytes.Equal(unsigned, wishes.toldAbout) {
		return
	}
	if wishes.nonce != nil {
		m.Starts[0].Signature = se.cfg.Sealing.Sign(trust.StartStatement(head.Network, m.Run, *wishes.nonce))
	}
	if s := m.Supersedes; s != nil {
		s.Votes = []trust.Vote{{Signer: id, Signature: se.cfg.Sealing.Sign(s.Statement(head.Network, m.Run))}}
	}
	wishes.told, wishes.toldAbout = wire.Encode(m), unsigned
	for _, link := range se.client.Links() {
		se.repeatAnnex(link)
	}
}

// repeatAnnex sends the wishes on one link. They pass the mail, since sealing may wait for them.
func (se *sealer) repeatAnnex(link node.Link) {
	if se.annex.told != nil {
		link.SendFirst(se.annex.told)
	}
}

// reviewRivals votes to supersede the highest rival head of which the log has all. The feed calls it until none is left.
func (s *Signer) reviewRivals() {
	live := s.state()
	s.annex.supersedes = nil
	for _, rival := range s.feed.Rivals() {
		if !s.sound() || !live.Authority().HasRecords() {
			break
		}
		repeated := s.isAncestor(rival) || s.repeat(rival)
		if repeated && s.annex.supersedes == nil {
			s.annex.supersedes = &trust.Supersession{
				Stretches: lineage.Unsuperseded(live.Lineage(), rival.Lineage()), NextAddress: rival.Summary.Extension.NextAddress,
			}
		}
	}
	s.tellAnnex()
}

// isAncestor reports whether a head is in the signer's own log. Its machines cannot tell that if the trail no longer lists its run.
func (s *Signer) isAncestor(rival *trust.State) bool {
	own, err := s.ledger.HeadAt(rival.Height())
	return err == nil && own == rival.Head()
}

// repeat approves the revocation of the machines that have gone on a rival branch, and withdraws the tokens and
// permits which that branch may have ended. It reports whether the log has all that the branch calls for.
func (s *Signer) repeat(rival *trust.State) bool {
	live := s.state()
	shared := lineage.SharedAtMost(live.Lineage(), rival.Lineage())
	s.endSharedEpoch(shared)
	s.discardShared(func(h *held) bool { return h.date.height <= shared })
	s.noteLostVouches(rival)
	tokensEnded := s.book.EndShared(shared)
	if ended := supersede.Ended(live, rival, s.bestCredential); len(ended) > 0 {
		if err := s.repeatRevocation(ended[:min(len(ended), trust.MaxItems)]); err != nil {
			s.env.Log().Warn("cannot repeat the revocations of another branch", "error", err)
		}
		return false
	}
	return tokensEnded && len(supersede.Unrepeated(&live.Trail, &rival.Trail)) == 0 && len(supersede.Undecided(live, rival, s.bestCredential)) == 0
}

// repeatRevocation approves what another branch has sealed. A sealed revocation stands, so no discard holds it back.
func (s *Signer) repeatRevocation(ended []trust.Target) error {
	id, err := s.id()
	if err != nil {
		return err
	}
	p, err := s.Draft(Draft{Revoke: retargeted(ended, s.asLogged)})
	if err != nil {
		return err
	}
	if known := s.findHeld(digestOf(p)); known != nil && !known.discarded && known.approvedBy(id) {
		return nil
	}
	if _, err = s.take(p, true); err == nil {
		s.env.Log().Warn("approved a proposal for what is already enforced", "proposal", p.ID())
	}
	return err
}

// bestCredential returns the last real credential that the signer has had for an occupied slot, or else the stand-in.
func (b *base) bestCredential(slot uint32) *trust.Credential {
	if k := b.ledger.Known(slot); k != nil {
		return k
	}
	return b.ledger.Directory().Slot(slot)
}
