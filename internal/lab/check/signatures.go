package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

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

func hashOf(purpose string, body []byte) trust.Hash {
	return sha256.Sum256(append([]byte("meshlock/1 "+purpose+"\x00"), body...))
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

// requireCredential asks no claim of a reinstated machine that has yet to make one.
func (m *model) requireCredential(l *life) {
	if m.pending = append(m.pending, m.vouchOf(&l.current)); !l.awaitsKey() {
		m.pending = append(m.pending, m.claimOf(&l.current))
	}
}

func (m *model) requireUpdate(key trust.PublicKey, u *trust.Update) {
	if !m.inRun() {
		return
	}
	bare := *u
	bare.Reason = nil
	encoded := codec.Encode(&bare)
	if u.Kind == trust.KindResume {
		encoded = encoded[:len(encoded)-1] // the byte that says that no reason follows
	}
	purpose, body := "update", encoded[:len(encoded)-ed25519.SignatureSize]
	if u.Hashed {
		purpose, body = "hashed update", new(hashOf("unsigned update", body))[:]
	}
	m.pending = append(m.pending, m.signed(purpose, key, u.Signature, body))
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

// A cancel is one signer's approval of one mandate, which it has taken back.
type cancel struct {
	signer  trust.SignerID
	mandate trust.Hash
}

// requireApprovals checks that enough current signers approved an action, in this epoch of this log.
func (m *model) requireApprovals(u *trust.Update) {
	a, w, action := m.authorityAt(m.height()), u.Warrant, u.Action()
	if action == nil {
		m.unsignedf("a %v has no warrant", u.Kind)
		return
	}
	if int(w.Epoch) != len(m.authorities)-1 || w.Opening != m.hashes[a.from] {
		m.unsignedf("a %v was approved for another epoch", u.Kind)
	}
	var path tlog.RecordProof
	for _, hash := range w.Path {
		path = append(path, tlog.Hash(hash))
	}
	leaf := tlog.RecordHash(codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeAction(c, &action) })))
	if tlog.CheckRecord(path, int64(w.Actions), tlog.Hash(w.Root), int64(w.Index), leaf) != nil {
		m.unsignedf("a %v is no part of the proposal that was approved", u.Kind)
	}
	approved, mandate := map[trust.SignerID]bool{}, codec.Encode(&w.Mandate)
	for _, vote := range u.Approvals {
		if a.isActive(vote.Signer) && (!m.cancels[cancel{vote.Signer, hashOf("mandate", mandate)}] || a.isPastCancelling(u)) {
			approved[vote.Signer] = true
			m.pending = append(m.pending, m.signed("approve", a.signers[vote.Signer].SigningKey, vote.Signature, mandate))
		}
	}
	if len(approved) < a.approvals() {
		m.unsignedf("a %v has %d approvals of %d", u.Kind, len(approved), a.approvals())
	}
}

// isPastCancelling reports whether an action is sealed even on approvals that were taken back: an order, a stolen signer's removal or a recovery.
func (a *authority) isPastCancelling(u *trust.Update) bool {
	if u.Kind != trust.KindChange {
		return u.Kind == trust.KindOrder
	}
	for id, before := range a.signers {
		if h := u.Change.Authority.Signers[id].HandOver; h != nil && h.Stolen && (before.HandOver == nil || *before.HandOver != *h) {
			return true
		}
	}
	return u.Change.Recovery != nil
}

func (m *model) requireSeal(a *authority, block *trust.SealedBlock) {
	head := codec.Encode(&trust.Head{Height: m.height(), Hash: m.hashes[m.height()]})
	if !m.isVoted(a, block.Seal.Votes, "commit", head, binary.AppendUvarint(nil, block.Seal.Round)) {
		m.unsignedf("its seal is no quorum")
	}
}

// isVoted reports whether the votes are a quorum's, and requires each to be a sealing key's signature.
func (m *model) isVoted(a *authority, votes []trust.Vote, purpose string, parts ...[]byte) bool {
	voted := map[int]bool{}
	for _, vote := range votes {
		if a.isActive(vote.Signer) {
			voted[int(vote.Signer)] = true
			m.pending = append(m.pending, m.signed(purpose, a.signers[vote.Signer].SealingKey, vote.Signature, parts...))
		}
	}
	return a.isQuorum(func(id int) bool { return voted[id] })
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
