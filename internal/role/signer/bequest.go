package signer

import (
	"encoding/binary"
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/wire"
)

// A notice may have missed the heir, whose feed refuses it once its key is retired. The signers
// that hold it then give the heir their word for it. The heir counts all that it takes over, so a
// key that showed each of them different notices still has only its one budget.

// bequeath sends the heirs the notices of retired signers that are still unsealed.
func (s *Signer) bequeath() {
	id, err := s.id()
	if err != nil {
		return
	}
	state := s.state()
	for _, n := range s.Notices().All() {
		if n.Kind != trust.NoticeRevoke {
			continue
		}
		heir := currentHeir(state.Authority(), n.Signer)
		if heir == n.Signer || heir == id || !slices.Contains(s.Notices().Blocked(state, n.Signer), n.Targets[0]) {
			continue
		}
		m := &wire.Bequest{Notice: n}
		m.Signature = s.cfg.Sealing.Sign(m.Statement(state.Network))
		for _, link := range s.client.Links() {
			s.mail(link, state.Authority().Signers[heir].SealingKey, m)
		}
	}
}

// receiveBequest waits for inherit, so that the heir's own notices are counted first.
func (s *Signer) receiveBequest(sender trust.SignerID, m *wire.Bequest) {
	id, err := s.id()
	if err != nil || s.inheriting || !s.voter.Ready() {
		return
	}
	state, n := s.state(), &m.Notice
	budget, ok := s.Notices().Inheritable(s.verifier, state, n)
	if !ok || currentHeir(state.Authority(), n.Signer) != id || s.ledger.Directory().Target(n.Targets[0]) == nil ||
		state.Authority().CheckVote(s.verifier, m.Statement(state.Network), trust.Vote{Signer: sender, Signature: m.Signature}) != nil {
		return
	}
	if target := n.Targets[0]; s.othersInherited(n.Signer, target) < budget && s.noteInherited(n.Signer, target) && !s.takeOver(id, target) {
		s.backRevocation(id, id, target)
	}
}

func inheritedPrefix(issuer trust.SignerID) []byte {
	return binary.BigEndian.AppendUint64([]byte(bequestPrefix), uint64(issuer))
}

func inheritedKey(issuer trust.SignerID, target trust.Target) []byte {
	return append(inheritedPrefix(issuer), target.Identity[:]...)
}

// othersInherited counts the machines but one for which a signer's notices were taken over.
func (s *Signer) othersInherited(issuer trust.SignerID, but trust.Target) (count int) {
	prefix := inheritedPrefix(issuer)
	_ = s.fatal(s.disk.Scan(prefix, kv.PrefixEnd(prefix), func(key, _ []byte) bool {
		if !slices.Equal(key, inheritedKey(issuer, but)) {
			count++
		}
		return true
	}))
	return count
}

// noteInherited reports whether a notice is counted against its issuer.
func (s *Signer) noteInherited(issuer trust.SignerID, target trust.Target) bool {
	key := inheritedKey(issuer, target)
	if _, err := s.disk.Get(key); !errors.Is(err, kv.ErrNotFound) {
		return s.fatal(err) == nil
	}
	var batch kv.Batch
	batch.Set(key, []byte{1})
	s.disk.Put(&batch)
	return true
}
