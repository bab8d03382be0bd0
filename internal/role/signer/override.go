package signer

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/rows"
)

// Approvers end the wait for machines by an order: a recovery, or where no block is known to be lost
// a resumption, which is a change that changes nothing. An approved order proves itself for ever,
// so it counts only with a fresh word that goes back to an operator.

const (
	// obeyedKey is the row of the last order that the signer has obeyed.
	obeyedKey = "Sw"
	// owedKey is that of the last recovery that it has come to owe.
	owedKey = "Sz"
)

// backedOrder returns the order that has this run's operator behind it, once it has all its approvals.
func (s *Signer) backedOrder() *trust.Update {
	if h := s.findHeld(s.recovering.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return orderOf(h)
	}
	return nil
}

// mayObey reports whether the signer waits, at a head that an approved order may follow.
func (s *Signer) mayObey(order *trust.Update) bool {
	return !s.voter.Ready() && (s.resumesBy(order) || s.state().CheckOrder(s.verifier, order) == nil)
}

// obey ends the wait for machines.
func (s *Signer) obey(order *trust.Update) {
	if !s.mayObey(order) {
		return
	}
	if order.Recovers() && s.recovering.bridge.Order() == nil {
		s.recovering.bridge.Enact(order)
		s.env.Post(s.followRecovery)
	}
	if s.recovering.obeyed == nil || s.nameOf(s.recovering.obeyed) != s.nameOf(order) {
		var batch kv.Batch
		batch.Set([]byte(obeyedKey), codec.Encode(new(s.nameOf(order))))
		s.disk.Put(&batch)
	}
	if s.recovering.obeyed = order; order.Recovers() {
		s.owe(order)
	}
	s.EndWait()
}

// owe notes a recovery that has to be sealed, or with nil that none has.
func (se *sealer) owe(order *trust.Update) {
	c := &se.words
	if c.recalled = false; c.recovery == order {
		return
	}
	var batch kv.Batch
	if c.recovery = order; order == nil {
		batch.Delete([]byte(owedKey))
	} else {
		batch.Set([]byte(owedKey), codec.Encode(order))
	}
	se.disk.Put(&batch)
}

// judgeRecalled comes with the first vote. If most signers have kept running and none of them owes a recovery,
// they would approve none. So a debt that only this disk knows of stands only after a joint start.
func (se *sealer) judgeRecalled() {
	if c := &se.words; c.recalled && !c.seconded && se.voting.rollCall.MostCaughtUp(se.state()) {
		se.owe(nil)
	} else {
		c.recalled = false
	}
}

// owesRecovery reports whether the signer went on by an approved recovery, and none has been sealed since.
// The block that it is locked on may come first, and void that one. What the lost blocks withdrew is no less lost.
func (se *sealer) owesRecovery() bool {
	order := se.words.recovery
	return order != nil && se.state().Summary.Recovered() <= order.Change.Recovery.From
}

// resumesBy reports whether an order is an approved resumption, and nothing is known to be lost.
func (s *Signer) resumesBy(order *trust.Update) bool {
	authority := s.state().Authority()
	return order.Change != nil && proposal.ChangesNothing(authority, order.Change) && !s.lacksBlocks() &&
		authority.CheckApprovals(s.verifier, order.Change.Statement(s.state().Network), order.Approvals) == nil
}

// lacksBlocks reports whether a block is known to have been sealed that the signer does not hold.
func (s *Signer) lacksBlocks() bool {
	return s.startup.Outranked() || s.startup.SetBack() || s.ledger.Directory().AwaitsRecovery() || s.owesRecovery()
}

// urge answers another signer's roll call. Each that has obeyed passes the word on until
// the order is sealed, so it outlasts restarts unless they all come at once.
func (s *Signer) urge(via node.Link, sender trust.SignerID, call *wire.RollCall) {
	authority := s.state().Authority()
	order := cmp.Or(s.backedOrder(), s.recovering.obeyed)
	if order != nil && order.Change.Authority.Epoch <= authority.Epoch {
		order = nil
	}
	if order == nil && s.owesRecovery() && !s.words.recalled {
		order = s.words.recovery
	}
	if order != nil {
		m := &wire.GoAhead{Order: *order}
		m.Signature = s.cfg.Sealing.Sign(m.Statement(s.state().Network, call.Nonce))
		s.mail(via, authority.Signers[sender].SealingKey, m)
	}
}

// words are the other signers' for orders, during this run.
type words struct {
	// recovery is the last that the signer has obeyed, or that others have gone on by.
	recovery *trust.Update
	// obeyedBefore is the last order that the signer obeyed in an earlier run.
	obeyedBefore trust.Hash
	// given has the order that each signer last gave its word for.
	given map[trust.SignerID]trust.Hash
	// recalled says that the recovery which the signer owes is from its disk, which may be old, and that it has not
	// voted since. It gives no word for that. Seconded says that another signer has given its word for an owed one.
	recalled, seconded bool
}

func (s *Signer) nameOf(order *trust.Update) trust.Hash {
	return sha256.Sum256(order.Change.Statement(s.state().Network))
}

func (s *Signer) loadWords() error {
	s.words.given = map[trust.SignerID]trust.Hash{}
	stored, err := rows.Load[trust.Hash](s.disk, obeyedKey)
	if len(stored) > 0 {
		s.words.obeyedBefore = *stored[0]
	}
	owed, owedErr := rows.Load[trust.Update](s.disk, owedKey)
	if len(owed) > 0 && owed[0].Recovers() {
		s.words.recovery, s.words.recalled = owed[0], true
	}
	return cmp.Or(err, owedErr)
}

// receiveGoAhead takes one word for an order that the signer has obeyed before. Any other may have been sealed after
// its disk was copied, so it takes the word of more signers than may lie, whoever approved it.
func (s *Signer) receiveGoAhead(sender trust.SignerID, m *wire.GoAhead) {
	c, authority := &s.words, s.state().Authority()
	statement := m.Statement(s.state().Network, s.voting.rollCall.Nonce)
	if s.startup.Waived() || !s.mayObey(&m.Order) && !s.isOwed(&m.Order) || authority.CheckVote(s.verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) != nil {
		return
	}
	order, given := s.nameOf(&m.Order), 0
	c.given[sender] = order
	for id, named := range c.given {
		if named == order {
			given += authority.Weight(id)
		}
	}
	c.seconded = c.seconded || s.isOwed(&m.Order)
	if order == c.obeyedBefore || given > authority.Tolerance() {
		if s.isOwed(&m.Order) {
			s.owe(&m.Order)
			s.env.Post(s.renewRecovery)
		}
		s.obey(&m.Order)
	}
}

// isOwed reports whether an order is a recovery that was approved at or below the head, and none has been sealed since.
func (s *Signer) isOwed(order *trust.Update) bool {
	head := s.state()
	if !order.Recovers() || order.Change.Recovery.From > head.Height() || order.Change.Recovery.From < head.Summary.Recovered() {
		return false
	}
	epoch := int(order.Change.Authority.Epoch) - 1
	return epoch >= 0 && epoch < len(head.Epochs) &&
		head.Epochs[epoch].Summary.Authority.CheckApprovals(s.verifier, order.Change.Statement(head.Network), order.Approvals) == nil
}

// overrideHint says how an operator ends the wait.
func (se *sealer) overrideHint() string {
	var names []string
	for _, id := range slices.Sorted(maps.Keys(se.words.given)) {
		names = append(names, se.state().Authority().Signers[id].Name)
	}
	if len(names) > 0 {
		return "; only " + strings.Join(names, ", ") + " passed on an approved end of the wait: if that is meant, run `meshlock recover` here too"
	}
	if se.startup.SetBack() {
		return "; if none can be switched on or reached, `meshlock recover` goes on without those blocks, and ends every token"
	}
	return "; if none can be switched on or reached, `meshlock recover` ends the wait"
}

// voidedRecovery returns the one that the signer has crossed or gone on by, if later blocks have ended its epoch.
func (s *Signer) voidedRecovery() *trust.Update {
	if gaps := s.ledger.Gaps(); s.ledger.RecoveryVoided() {
		return &gaps[len(gaps)-1].Order
	} else if order := s.words.recovery; s.owesRecovery() && order.Change.Authority.Epoch <= s.state().Authority().Epoch {
		return order
	}
	return nil
}

// renewRecovery approves that again, if this signer had approved it. The new one loses no more blocks.
func (s *Signer) renewRecovery() {
	own, err := s.id()
	voided := s.voidedRecovery()
	if err != nil || !s.voter.Ready() || voided == nil {
		return
	}
	if slices.ContainsFunc(voided.Approvals, func(approval trust.Vote) bool { return approval.Signer == own }) {
		p, err := s.draftRecovery(false)
		if err == nil {
			err = s.approveUnasked(p)
		}
		if err != nil {
			s.env.Log().Warn("cannot approve a voided recovery again", "error", err)
		}
	}
}
