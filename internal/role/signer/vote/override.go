package vote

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

// mayObey reports whether the signer waits, at a head that an approved order may follow.
func (se *Sealer) mayObey(order *trust.Update) bool {
	return !se.voter.Ready() && (se.resumesBy(order) || se.view.Head().CheckOrder(se.view.Verifier, order) == nil)
}

// Obey ends the wait for machines.
func (se *Sealer) Obey(order *trust.Update) {
	if !se.mayObey(order) {
		return
	}
	if order.Recovers() && se.cfg.Bridge.Order() == nil {
		se.cfg.Bridge.Enact(order)
		se.env.Post(se.cfg.Enacted)
	}
	if se.words.obeyed == nil || se.nameOf(se.words.obeyed) != se.nameOf(order) {
		var batch kv.Batch
		batch.Set([]byte(obeyedKey), codec.Encode(new(se.nameOf(order))))
		se.view.Disk.Put(&batch)
	}
	if se.words.obeyed = order; order.Recovers() {
		se.owe(order)
	}
	se.EndWait()
}

// owe notes a recovery that has to be sealed, or with nil that none has.
func (se *Sealer) owe(order *trust.Update) {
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
	se.view.Disk.Put(&batch)
}

// judgeRecalled comes with the first vote. If most signers have kept running and none of them owes a recovery,
// they would approve none. So a debt that only this disk knows of stands only after a joint start.
func (se *Sealer) judgeRecalled() {
	if c := &se.words; c.recalled && !c.seconded && se.voting.rollCall.MostCaughtUp(se.view.Head()) {
		se.owe(nil)
	} else {
		c.recalled = false
	}
}

// OwesRecovery reports whether the signer went on by an approved recovery, and none has been sealed since.
// The block that it is locked on may come first, and void that one. What the lost blocks withdrew is no less lost.
func (se *Sealer) OwesRecovery() bool {
	order := se.words.recovery
	return order != nil && se.view.Head().Summary.Recovered() <= order.Change.Recovery.From
}

// resumesBy reports whether an order is an approved resumption, and nothing is known to be lost.
func (se *Sealer) resumesBy(order *trust.Update) bool {
	authority := se.view.Head().Authority()
	return order.Change != nil && proposal.ChangesNothing(authority, order.Change) && !se.LacksBlocks() &&
		se.view.Head().CheckApproved(se.view.Verifier, order) == nil
}

// LacksBlocks reports whether a block is known to have been sealed that the signer does not hold.
func (se *Sealer) LacksBlocks() bool {
	return se.startup.Outranked() || se.startup.SetBack() || se.view.Ledger.Directory().AwaitsRecovery() || se.OwesRecovery()
}

// urge answers another signer's roll call. Each that has obeyed passes the word on until
// the order is sealed, so it outlasts restarts unless they all come at once.
func (se *Sealer) urge(via node.Link, sender trust.SignerID, call *wire.RollCall) {
	authority := se.view.Head().Authority()
	order := cmp.Or(se.cfg.Backed(), se.words.obeyed)
	if order != nil && order.Change.Authority.Epoch <= authority.Epoch {
		order = nil
	}
	if order == nil && se.OwesRecovery() && !se.words.recalled {
		order = se.words.recovery
	}
	if order != nil {
		m := &wire.GoAhead{Order: *order}
		m.Signature = se.key.Sign(m.Statement(se.view.Head().Network, call.Nonce))
		se.mail.Send(via, authority.Signers[sender].SealingKey, m)
	}
}

// words are the other signers' for orders, during this run.
type words struct {
	// recovery is the last that the signer has obeyed, or that others have gone on by.
	recovery *trust.Update
	// obeyed is the order that has ended its wait.
	obeyed *trust.Update
	// obeyedBefore is the last order that the signer obeyed in an earlier run.
	obeyedBefore trust.Hash
	// given has the order that each signer last gave its word for.
	given map[trust.SignerID]trust.Hash
	// recalled says that the recovery which the signer owes is from its disk, which may be old, and that it has not
	// voted since. It gives no word for that. Seconded says that another signer has given its word for an owed one.
	recalled, seconded bool
}

func (se *Sealer) nameOf(order *trust.Update) trust.Hash {
	return sha256.Sum256(order.Change.Statement(se.view.Head().Network))
}

func (se *Sealer) loadWords() error {
	se.words.given = map[trust.SignerID]trust.Hash{}
	stored, err := rows.Load[trust.Hash](se.view.Disk, obeyedKey)
	if len(stored) > 0 {
		se.words.obeyedBefore = *stored[0]
	}
	owed, owedErr := rows.Load[trust.Update](se.view.Disk, owedKey)
	if len(owed) > 0 && owed[0].Recovers() {
		se.words.recovery, se.words.recalled = owed[0], true
	}
	return cmp.Or(err, owedErr)
}

// ReceiveGoAhead takes one word for an order that the signer has obeyed before. Any other may have been sealed after
// its disk was copied, so it takes the word of more signers than may lie, whoever approved it.
func (se *Sealer) ReceiveGoAhead(sender trust.SignerID, m *wire.GoAhead) {
	c, authority := &se.words, se.view.Head().Authority()
	statement := m.Statement(se.view.Head().Network, se.voting.rollCall.Nonce)
	if se.startup.Waived() || !se.mayObey(&m.Order) && !se.isOwed(&m.Order) || authority.CheckVote(se.view.Verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) != nil {
		return
	}
	order, given := se.nameOf(&m.Order), 0
	c.given[sender] = order
	for id, named := range c.given {
		if named == order {
			given += authority.Weight(id)
		}
	}
	c.seconded = c.seconded || se.isOwed(&m.Order)
	if order == c.obeyedBefore || given > authority.Tolerance() {
		if se.isOwed(&m.Order) {
			se.owe(&m.Order)
		}
		se.Obey(&m.Order)
	}
}

// isOwed reports whether an order is a recovery that was approved at or below the head, and none has been sealed since.
func (se *Sealer) isOwed(order *trust.Update) bool {
	head := se.view.Head()
	if !order.Recovers() || order.Change.Recovery.From > head.Height() || order.Change.Recovery.From < head.Summary.Recovered() {
		return false
	}
	epoch := order.Change.Authority.Epoch
	if epoch == 0 || epoch-1 > head.Authority().Epoch {
		return false
	}
	approvers := se.view.TrailAt(epoch - 1)
	return approvers.Authority().Epoch == epoch-1 && approvers.CheckApproved(se.view.Verifier, order) == nil
}

// overrideHint says how an operator ends the wait.
func (se *Sealer) overrideHint() string {
	var names []string
	for _, id := range slices.Sorted(maps.Keys(se.words.given)) {
		names = append(names, se.view.Head().Authority().Signers[id].Name)
	}
	if len(names) > 0 {
		return "; only " + strings.Join(names, ", ") + " passed on an approved end of the wait: if that is meant, run `meshlock recover` here too"
	}
	if se.startup.SetBack() {
		return "; if none can be switched on or reached, `meshlock recover` goes on without those blocks, and ends every token"
	}
	return "; if none can be switched on or reached, `meshlock recover` ends the wait"
}

// VoidedRecovery returns the one that the signer has crossed or gone on by, if later blocks have ended its epoch.
func (se *Sealer) VoidedRecovery() *trust.Update {
	if gaps := se.view.Ledger.Gaps(); se.view.Ledger.RecoveryVoided() {
		return &gaps[len(gaps)-1].Order
	} else if order := se.words.recovery; se.OwesRecovery() && order.Change.Authority.Epoch <= se.view.Head().Authority().Epoch {
		return order
	}
	return nil
}
