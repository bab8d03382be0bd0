package signer

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// The log puts the commands for each machine in order. One that is to end tokens takes the machine's next turn, by a numbered mark.
// One that is to keep them names the turn that it has seen, and holds until the next is taken. Nothing else ends it.
// So the later command wins, and of two that could not know of each other, the one that ends tokens.
//
// A single-signer revocation may leave nothing but its denial. So a command that keeps tokens also names the
// signers whose denials it has seen, and for any other denial the turn is taken in its signer's place.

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

func (book *tokenBook) keepsDeniedMark(k *trust.Credential, denier trust.SignerID) trust.PublicKey {
	return wishMark(fmt.Sprint("revocation keeps tokens though denied by ", denier), k, book.turnOf(k))
}

// keepDenied records the marks that put a command which keeps tokens after the denials that it knows, and those that it may itself issue.
func (s *Signer) keepDenied(machines []*trust.Credential) (marks []trust.PublicKey) {
	own, err := s.id()
	alone := err == nil && len(machines) <= s.budget(own)
	for _, k := range machines {
		deniers := s.deniers(k.Target())
		if alone && !slices.Contains(deniers, own) {
			deniers = append(deniers, own)
		}
		for _, id := range deniers {
			marks = append(marks, s.recordMarks([]*trust.Credential{k}, func(k *trust.Credential) trust.PublicKey { return s.keepsDeniedMark(k, id) })...)
		}
	}
	return marks
}

// deniedSinceKept reports whether a machine has a denial that the command which kept its tokens did not know.
func (s *Signer) deniedSinceKept(k *trust.Credential) bool {
	return s.kept(k) && slices.ContainsFunc(s.deniers(k.Target()), func(id trust.SignerID) bool {
		return !s.marked(s.keepsDeniedMark(k, id)) && !s.disowned(id, k.Target())
	})
}

// owedTurns returns the machines whose turns are to be taken before a proposal is sealed.
func (s *Signer) owedTurns(p *proposal.Proposal) []*trust.Credential {
	if machines := s.untaken(p); len(machines) > 0 || !p.Closes {
		return machines
	}
	return slices.DeleteFunc(s.inAnyDepot(slices.Concat(p.Targets()...)), func(k *trust.Credential) bool { return !s.deniedSinceKept(k) })
}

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
	return c.leads() && !c.inTurn && slices.ContainsFunc(s.proposalsFor(c.going), func(h *held) bool { return !h.discarded })
}

// proposalsFor returns those held that revoke any of some targets which is in a depot.
func (s *Signer) proposalsFor(targets []trust.Target) []*held {
	if len(s.proposals) == 0 {
		return nil
	}
	going := map[trust.Target]bool{}
	for _, k := range s.inAnyDepot(targets) {
		going[s.asLogged(k.Target())] = true
	}
	return slices.DeleteFunc(slices.Clone(s.proposals), func(h *held) bool {
		return !slices.ContainsFunc(slices.Concat(h.Targets()...), func(t trust.Target) bool { return going[s.asLogged(t)] })
	})
}

// noteWish has a draft carry what this signer's command has asked for, so that it does not need this signer.
func (s *Signer) noteWish(p *proposal.Proposal, targets []trust.Target) {
	for _, c := range s.closings {
		if !c.leads() || !s.covers(c.going, targets) {
			continue
		}
		if p.Closes = true; !c.inTurn {
			machines, taken := s.turnsOf(p)
			p.Turns = taken + uint64(len(machines))
		}
	}
}

func (s *Signer) turnsOf(p *proposal.Proposal) (machines []*trust.Credential, taken uint64) {
	machines = s.inAnyDepot(slices.Concat(p.Targets()...))
	for _, k := range machines {
		taken += s.turnOf(k)
	}
	return machines, taken
}

// untaken returns a proposal's machines if its command has not taken its turns, which any signer may then do in its place.
func (s *Signer) untaken(p *proposal.Proposal) []*trust.Credential {
	if !p.Closes || p.Turns == 0 {
		return nil
	}
	if machines, taken := s.turnsOf(p); taken < p.Turns {
		return machines
	}
	return nil
}
