// Package attest lets a machine that has lost state learn from the signers what it must enforce.
//
// Such a machine cannot take its neighbours' word, since they may be the very machines whose revocation it has
// forgotten. It draws a nonce, and each signer that has caught up signs that nonce together with the name of its
// head and its open denials. The machine waits for so many answers that every quorum has an honest signer among them. Once it
// has reached their heads, it therefore has every block that was sealed before it asked. It also takes their denials.
//
// Signers open no port, so other nodes carry the question to them and the answers back. None of those is trusted:
// a node can only drop an answer. A [Router] does the carrying, and a [Tally] counts the answers.
package attest

import (
	"io"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Sign makes a signer's answer to a question.
func Sign(key trust.PrivateKey, q wire.Question, head *trust.State, denials []trust.Denial) *wire.Attestation {
	return sign(key, q, head, head.Lineage(), denials, nil)
}

// SignEnding is Sign for a signer that is locked on a block which ends the keys in some slots, and shuts out nobody else.
func SignEnding(key trust.PrivateKey, q wire.Question, head *trust.State, denials []trust.Denial, slots []uint32) *wire.Attestation {
	return sign(key, q, head, head.Lineage(), denials, slots)
}

// SignLocked is Sign for a signer that is locked on the block after its head. That block may be sealed, so the answer names it.
// If the block begins a run or is never sealed, no head reaches the answer, and the signer's next answer replaces it.
func SignLocked(key trust.PrivateKey, q wire.Question, head *trust.State, locked *trust.Header, denials []trust.Denial) *wire.Attestation {
	next := head.Lineage()
	next.Height, next.Hash = locked.Height, locked.Hash()
	return sign(key, q, head, next, denials, nil)
}

func sign(key trust.PrivateKey, q wire.Question, head *trust.State, named lineage.Head, denials []trust.Denial, ending []uint32) *wire.Attestation {
	answer := &wire.Attestation{Question: q, Key: key.Public(), Head: named.Point(), Denials: denials, Ending: ending}
	if !head.Settings().OldAgentsEnded { // an agent of 0.9.1 may have asked, or may carry the answer
		answer.Denials = blocklist.OldForms(denials)
	}
	answer.Signature = key.Sign(answer.Statement(head.Network))
	return answer
}

// signerOf finds the current signer whose sealing key an answer names.
func signerOf(answer *wire.Attestation, authority *trust.Authority) (trust.SignerID, bool) {
	for _, id := range authority.ActiveIDs() {
		if authority.Signers[id].SealingKey == answer.Key {
			return id, true
		}
	}
	return 0, false
}

// isNews reports whether an answer is signed by a current signer that is not among those already heard.
func isNews(v *trust.Verifier, head *trust.Sight, answer *wire.Attestation, heard []trust.PublicKey) bool {
	_, current := signerOf(answer, head.Authority())
	return current && !slices.Contains(heard, answer.Key) && v.Verify(answer.Key, answer.Statement(head.Network), answer.Signature)
}

// A Tally holds the answers to one nonce, one from each signer. It keeps the first while the machine may yet reach its head,
// so that a busy log is no moving target.
type Tally struct {
	nonce    [16]byte
	attempts uint32
	answers  []*wire.Attestation
}

// NewTally draws a nonce from a source that cannot fail.
func NewTally(entropy io.Reader) *Tally {
	seed := trust.GenerateKey(entropy).Seed()
	return &Tally{nonce: [16]byte(seed[:])}
}

// askerTag is how many bytes of a signer's own nonce are those of its key.
const askerTag = 4

// NewSignersTally is NewTally for a signer that asks the others. Its nonce starts with the signer's sealing key.
func NewSignersTally(entropy io.Reader, key trust.PublicKey) *Tally {
	t := NewTally(entropy)
	copy(t.nonce[:askerTag], key[:])
	return t
}

// AskedBy reports whether a question is a server's own, and so no machine's that the server has overheard.
func AskedBy(q wire.Question, key trust.PublicKey) bool {
	return [askerTag]byte(q.Nonce[:]) == [askerTag]byte(key[:])
}

// NextQuestion returns the question for another attempt.
func (t *Tally) NextQuestion() wire.Question {
	t.attempts++
	return wire.Question{Nonce: t.nonce, Attempt: t.attempts}
}

// Add takes an answer, and reports whether it was news.
func (t *Tally) Add(v *trust.Verifier, head *trust.Sight, answer *wire.Attestation) bool {
	at := slices.IndexFunc(t.answers, func(held *wire.Attestation) bool { return held.Key == answer.Key })
	if answer.Nonce != t.nonce || at >= 0 && !outdates(answer, t.answers[at], head) || !isNews(v, head, answer, nil) {
		return false
	}
	if at >= 0 {
		t.answers[at] = answer
	} else {
		t.answers = append(t.answers, answer)
	}
	return true
}

// outdates reports whether a signer's answer should replace its earlier one, because the machine or the signer is on another branch now.
func outdates(answer, earlier *wire.Attestation, head *trust.Sight) bool {
	return !reached(head, earlier) && (earlier.Head.Last <= head.Whole().Height() || answer.Head.Last < earlier.Head.Last)
}

// reached reports whether the whole head has all that the head of an answer has.
func reached(head *trust.Sight, answer *wire.Attestation) bool {
	return head.Whole().Lineage().Includes(answer.Head)
}

// TakeDenials hands over, once, the denials of the answers whose heads the whole head has reached. Another head might refuse them.
func (t *Tally) TakeDenials(head *trust.Sight) (denials []trust.Denial) {
	for _, answer := range t.answers {
		if reached(head, answer) {
			denials, answer.Denials = append(denials, answer.Denials...), nil
		}
	}
	return denials
}

// Undecided returns the slots whose keys a block directly above the whole head may have ended. Only a higher head can judge them.
func (t *Tally) Undecided(head *trust.Sight) (slots []uint32) {
	for _, answer := range t.answers {
		if reached(head, answer) && answer.Head.Last == head.Whole().Height() {
			slots = append(slots, answer.Ending...)
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// Count returns how many signers have answered with a head that the whole head has reached, and whether those are enough:
// they must share more votes than may lie with every quorum, and be two if there are two. A signer that a denial suspends does not count.
func (t *Tally) Count(head *trust.Sight, suspended func(trust.SignerID) bool) (signers int, enough bool) {
	authority, votes := head.Authority(), 0
	for _, answer := range t.answers {
		id, current := signerOf(answer, authority)
		if current && !suspended(id) && reached(head, answer) {
			signers, votes = signers+1, votes+authority.Weight(id)
		}
	}
	usable := len(slices.DeleteFunc(authority.ActiveIDs(), suspended))
	shared := votes + authority.Quorum() - authority.TotalVotes()
	return signers, shared > authority.Tolerance() && signers >= min(2, usable)
}

// Confirms reports whether a quorum has answered with heads that the whole head has reached, and no signer with another.
func (t *Tally) Confirms(head *trust.Sight) bool {
	authority, votes := head.Authority(), 0
	for _, answer := range t.answers {
		id, current := signerOf(answer, authority)
		if current && !reached(head, answer) {
			return false
		} else if current {
			votes += authority.Weight(id)
		}
	}
	return votes >= authority.Quorum()
}
