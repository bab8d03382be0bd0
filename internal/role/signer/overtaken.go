package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// ErrRenewing reports a removal that has lost its epoch to another change, and that the signers approve again unasked.
var ErrRenewing = errors.New("another change came first, but this removal stands, and is not sealed yet")

// overtaken is the outcome of a change whose epoch went to another. Only its removals can outlast that.
func (s *Signer) overtaken(h *held) (ledger.Receipt, error) {
	before := &s.state().Epochs[h.Change.Authority.Epoch-1].Summary.Authority
	removed, plain := before.NewHandOvers(&h.Change.Authority), before.Next()
	for _, id := range removed {
		if int(id) < len(plain.Signers) { // a lost branch may have had more
			plain.Signers[id].HandOver = h.Change.Authority.Signers[id].HandOver
		}
	}
	plain.FitPolicy()
	sealed := len(removed) > 0 && !slices.ContainsFunc(removed, func(id trust.SignerID) bool { return !s.renewedInLog(h, id) })
	switch {
	case !sealed && !s.enforcesRemoval(h):
		return ledger.Receipt{}, fmt.Errorf("%w: another change came first, so propose this one again", trust.ErrWrongEpoch)
	case plain.Hash() != h.Change.Authority.Hash():
		return ledger.Receipt{}, fmt.Errorf("%w: another change came first; the removal stands, but propose the rest of this one again", trust.ErrWrongEpoch)
	case sealed:
		return ledger.Receipt{Head: s.state().Head()}, s.leftUndone(h)
	}
	return ledger.Receipt{}, ErrRenewing
}

func (s *Signer) enforcesRemoval(h *held) bool {
	return slices.ContainsFunc(s.Denials().Removals(), func(d *trust.OldDenial) bool {
		return s.Denials().Enforces(d.ID()) && slices.Equal(h.Statements()[0], d.Statement(s.state().Network))
	})
}

// renewedInLog reports whether a later epoch has removed a signer as strictly as a change does, and has kept the same machines.
func (s *Signer) renewedInLog(h *held, id trust.SignerID) bool {
	epochs, asked := s.state().Epochs, h.Change.Authority.Signers[id].HandOver
	at := slices.IndexFunc(epochs, func(k trust.Checkpoint) bool {
		signers := k.Summary.Authority.Signers
		return int(id) < len(signers) && signers[id].HandOver.Covers(asked)
	})
	if at <= int(h.Change.Authority.Epoch) {
		return false
	}
	got := epochs[at].Summary.Authority.Signers[id].HandOver
	_, err := s.ledger.Find(epochs[at].Header.Height, func(e *trust.Entry) bool {
		return e.Update.Change != nil && slices.EqualFunc(e.Update.Change.Revouches, h.Change.Revouches, func(a, b trust.Revouch) bool { return a.Machine == b.Machine })
	})
	return asked.Covers(got) && !errors.Is(err, ledger.ErrNotFound) && s.view.Fatal(err) == nil
}
