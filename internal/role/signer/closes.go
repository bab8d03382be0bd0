package signer

import (
	"encoding/binary"
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// A proposal's coded bytes have no room for Closes, so it has a row and a message of its own.

func (h *held) putCloses(batch *kv.Batch) {
	if row := rowKey(closesPrefix, h.digest); h.Closes {
		batch.Set(row, binary.AppendUvarint([]byte{1}, h.Turns))
	} else {
		batch.Delete(row)
	}
}

func (dk *proposalStore) loadCloses(h *held) error {
	row, err := dk.disk.Get(rowKey(closesPrefix, h.digest))
	if h.Closes = err == nil; errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	if len(row) > 1 {
		h.Turns, _ = binary.Uvarint(row[1:])
	}
	return err
}

// mailOf returns the messages that carry a proposal, in order.
func (dk *proposalStore) mailOf(h *held) []wire.Message {
	m := mailable(h)
	if m == nil {
		return nil
	}
	proposed := reissued{m, dk.editionOf(h)}
	if !h.Closes {
		return []wire.Message{proposed}
	}
	if h.signedCloses == nil || h.signedCloses.Turns != h.Turns {
		h.signedCloses = &wire.Closes{ID: h.digest, Turns: h.Turns}
		h.signedCloses.Signature = dk.cfg.Sealing.Sign(h.signedCloses.Statement(dk.state().Network))
	}
	return []wire.Message{proposed, h.signedCloses}
}

func (dk *proposalStore) receiveCloses(sender trust.SignerID, m *wire.Closes) {
	h, state := dk.findHeld(m.ID), dk.state()
	if h != nil && (!h.Closes || m.Turns > h.Turns) && state.Authority().CheckVote(dk.verifier, m.Statement(state.Network), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		h.Closes, h.Turns = true, max(h.Turns, m.Turns)
		dk.saveProposal(h)
	}
}

// DepotsClosedBy names the depots whose tokens would be withdrawn if a proposal were sealed now. It goes by
// the marks, as the seal will. A machine that is only proposed keeps its depot open, since it may never go.
func (s *Signer) DepotsClosedBy(p *proposal.Proposal) []string {
	outranked := map[trust.Target]bool{}
	for _, k := range s.owedTurns(p) {
		outranked[k.Target()] = true
	}
	return s.depotsClosedBy(p, func(k *trust.Credential) bool { return s.kept(k) && !outranked[k.Target()] })
}

// DepotsKeptFrom names those that a proposal asks to close, and that a later command has kept open.
func (s *Signer) DepotsKeptFrom(p *proposal.Proposal) []string {
	if !p.Closes {
		return nil
	}
	closed := s.DepotsClosedBy(p)
	return slices.DeleteFunc(s.depotsClosedBy(p, func(*trust.Credential) bool { return false }), func(depot string) bool { return slices.Contains(closed, depot) })
}

func (s *Signer) depotsClosedBy(p *proposal.Proposal, keeps func(*trust.Credential) bool) []string {
	going := map[trust.Target]bool{}
	var machines []ledger.Machine
	for _, batch := range p.Targets() {
		closes := p.Closes || s.marked(closesMark(batch))
		for _, m := range s.machinesOf(batch) {
			if m.Credential == nil || m.End != nil {
				continue
			}
			going[m.Target()] = true
			if (closes || s.marked(closesMark([]trust.Target{m.Target()}))) && !keeps(m.Credential) {
				machines = append(machines, m)
			}
		}
	}
	return s.withoutStayers(depotsOf(machines), func(k *trust.Credential, _ string) bool {
		return !going[k.Target()] && (!s.denies(k) || keeps(k))
	})
}
