package check

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
)

// A signature is one that the log relies on. The checker spells out the signed
// bytes itself and verifies with the standard library, not the product's.
type signature struct {
	height    uint64
	purpose   string
	key       trust.PublicKey
	message   []byte
	signature trust.Signature
}

func (s signature) verifies() bool { return ed25519.Verify(s.key[:], s.message, s.signature[:]) }

func (m *model) signed(purpose string, key trust.PublicKey, by trust.Signature, parts ...[]byte) signature {
	message := slices.Concat([]byte("meshlock/1 "+purpose+"\x00"), m.network[:], slices.Concat(parts...))
	return signature{m.height(), purpose, key, message, by}
}

// withoutSignature is the encoding of a value whose last field is its signature.
func withoutSignature(value codec.Value) []byte {
	encoded := codec.Encode(value)
	return encoded[:len(encoded)-ed25519.SignatureSize]
}

func (m *model) claimOf(k *trust.Credential) signature {
	owner := codec.Encode(&k.Subject)
	if k.Generation > 0 {
		owner = codec.Encode(&trust.Target{Identity: k.Identity, Slot: k.Slot, Admitted: k.Admitted})
	}
	return m.signed("claim", k.Identity, k.Signature, withoutSignature(&k.Claim), owner)
}

func (m *model) vouchOf(k *trust.Credential) signature {
	return m.signed("vouch", m.authorityAt(m.height()).signers[k.Voucher].SigningKey, k.Vouch, codec.Encode(&k.Subject))
}

func (m *model) requireUpdate(key trust.PublicKey, u *trust.Update) {
	if m.inRun() {
		m.pending = append(m.pending, m.signed("update", key, u.Signature, withoutSignature(u)))
	}
}

func (m *model) requireHandOver(signers []trust.Signer, removed *trust.Signer) {
	switch h := removed.HandOver; {
	case h == nil:
	case int(h.Successor) >= len(signers) || h.CutOff.Height > m.height() || m.hashes[h.CutOff.Height] != h.CutOff.Hash:
		m.unsignedf("the hand-over of %s names no heir or no head of this log", removed.Name)
	default:
		m.pending = append(m.pending, m.signed("hand-over", signers[h.Successor].SigningKey, h.Signature, removed.SigningKey[:], withoutSignature(h)))
	}
}

// requireApprovals takes each signer to have one vote, as in every lab fleet.
func (m *model) requireApprovals(a *authority, u *trust.Update) {
	approved, purpose, change := map[trust.SignerID]bool{}, "approve change", codec.Encode(u.Change)
	if u.Change.Settings != nil {
		purpose, change = "approve settings", codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeChange(c, &u.Change) }))
	}
	for _, vote := range u.Approvals {
		if a.isActive(vote.Signer) {
			approved[vote.Signer] = true
			m.pending = append(m.pending, m.signed(purpose, a.signers[vote.Signer].SigningKey, vote.Signature, change))
		}
	}
	tolerance, total := a.tolerance()
	needed := max(tolerance+1, min(2, total))
	if a.policy.Approvals > 0 {
		needed = int(a.policy.Approvals)
	}
	if len(approved) < needed {
		m.unsignedf("an authority change has %d approvals of %d", len(approved), needed)
	}
}

func (m *model) requireSeal(a *authority, block *trust.SealedBlock) {
	voted, head := map[int]bool{}, codec.Encode(&trust.Head{Height: m.height(), Hash: m.hashes[m.height()]})
	for _, vote := range block.Seal.Votes {
		if a.isActive(vote.Signer) {
			voted[int(vote.Signer)] = true
			round := binary.AppendUvarint(nil, block.Seal.Round)
			m.pending = append(m.pending, m.signed("commit", a.signers[vote.Signer].SealingKey, vote.Signature, head, round))
		}
	}
	if !a.isQuorum(func(id int) bool { return voted[id] }) {
		m.unsignedf("its seal is no quorum")
	}
}

func (m *model) verifyPending() {
	good := make([]bool, len(m.pending))
	parallel.For(len(good), func(i int) { good[i] = m.pending[i].verifies() })
	for i, s := range m.pending {
		if good[i] {
			m.signaturesChecked++
		} else {
			m.unsigned = append(m.unsigned, fmt.Sprintf("block %d: a %q signature by %.8s does not verify", s.height, s.purpose, s.key))
		}
	}
	m.pending = nil
}
