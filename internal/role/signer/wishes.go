package signer

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// The log puts the commands for each machine in order. One that is to end tokens takes the machine's next turn, by a numbered mark.
// One that is to keep them names the turn that it has seen, and holds until the next is taken. Nothing else ends it.
// So the later command wins, and of two that could not know of each other, the one that ends tokens.

func wishMark(purpose string, k *trust.Credential, turn uint64) trust.PublicKey {
	target := k.Target()
	return trust.PublicKey(trust.HashOf(purpose, codec.Func(func(c *codec.Coder) {
		target.Code(c)
		codec.Uint(c, &turn)
	})))
}

func turnMark(k *trust.Credential, turn uint64) trust.PublicKey {
	return wishMark("revocation ends tokens", k, turn)
}

// turnOf counts a machine's turns in the log, and then those that this signer has on their way there.
func (book *tokenBook) turnOf(k *trust.Credential) uint64 {
	series := "\n" + string(k.Identity[:]) // no depot's name holds a line break
	turn := book.countMarks(series, func(n uint64) trust.PublicKey { return turnMark(k, n) })
	for book.pending(turnMark(k, turn)) {
		turn++
	}
	return turn
}

func (book *tokenBook) keepsMark(k *trust.Credential) trust.PublicKey {
	return wishMark("revocation keeps tokens in turn", k, book.turnOf(k))
}

// kept reports whether the last command for a machine was to keep its depot's tokens.
func (book *tokenBook) kept(k *trust.Credential) bool { return book.marked(book.keepsMark(k)) }

// takeTurns records the marks that outrank whatever has been said of some machines so far, so that they outlast a crash.
func (book *tokenBook) takeTurns(machines []*trust.Credential) []trust.PublicKey {
	return book.recordMarks(machines, func(k *trust.Credential) trust.PublicKey { return turnMark(k, book.turnOf(k)) })
}

func (book *tokenBook) recordMarks(machines []*trust.Credential, markOf func(*trust.Credential) trust.PublicKey) (marks []trust.PublicKey) {
	var batch kv.Batch
	for _, k := range machines {
		mark := markOf(k)
		marks = append(marks, mark)
		book.putToken(&batch, book.addMark(mark))
	}
	if len(marks) > 0 {
		book.disk.Put(&batch)
	}
	return marks
}

// owesTurns reports whether a command has yet to take its turns, and waits for approvals, so that another may follow it before the seal.
func (s *Signer) owesTurns(c *closing) bool {
	if !c.leads() || c.inTurn {
		return false
	}
	going := map[trust.Target]bool{}
	for _, k := range s.inAnyDepot(c.going) {
		going[s.asLogged(k.Target())] = true
	}
	return slices.ContainsFunc(s.proposals, func(h *held) bool {
		return !h.discarded && slices.ContainsFunc(slices.Concat(h.Targets()...), func(t trust.Target) bool { return going[s.asLogged(t)] })
	})
}
