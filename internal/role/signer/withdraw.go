package signer

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// AnyLabel stands for a label that has itself been lost.
const AnyLabel = ""

// WithdrawTokens stops tokens, whoever issued them. This signer refuses its own
// at once; done is called when the log holds the withdrawal, which no lost disk
// can undo. Machines that the tokens admitted stay.
func (book *tokenBook) WithdrawTokens(keys []trust.PublicKey, done func(ledger.Receipt, error)) {
	if len(keys) == 0 || slices.Contains(keys, trust.PublicKey{}) {
		done(ledger.Receipt{}, errors.New("no token is named"))
		return
	}
	var batch kv.Batch
	for _, key := range keys {
		if t := book.tokens[key]; t != nil {
			t.withdrawn = true
			book.putToken(&batch, t)
		}
	}
	book.logWithdrawal(&batch, keys, done)
}

func (book *tokenBook) logWithdrawal(batch *kv.Batch, keys []trust.PublicKey, done func(ledger.Receipt, error)) {
	book.disk.Put(batch)
	enqueueAll(book.outbox, keys, withdrawal, done)
}

// WithdrawLabels is WithdrawTokens for keys that were picked by label. It also ends
// the tokens that this disk lacks, which may have had those labels: by trust.LostTokens
// while they have no record, and by a mark for each label if a backup brings the record back.
func (book *tokenBook) WithdrawLabels(keys []trust.PublicKey, labels []string, done func(ledger.Receipt, error)) {
	_, err := book.id()
	if len(labels) == 0 || slices.ContainsFunc(labels, func(label string) bool { return len(norm.NFC.String(label)) > maxComposedLabel }) {
		err = errors.New("no token has such a label")
	}
	if err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	lost := book.addMark(book.lostTokens()).grant.Key
	book.withdrawAndDrain(slices.Concat(keys, book.endedInFlight(), []trust.PublicKey{lost}), func(_ ledger.Receipt, err error) {
		if err != nil {
			done(ledger.Receipt{}, err)
			return
		}
		// Only now is the signer sure to have every earlier mark in its log.
		var batch kv.Batch
		var marks []trust.PublicKey
		for _, label := range labels {
			book.settleLabel(&batch, label)
			mark := book.addMark(book.nextMark(label))
			book.putToken(&batch, mark)
			marks = append(marks, mark.grant.Key)
		}
		book.logWithdrawal(&batch, marks, done)
	})
}

// endedInFlight returns the tokens of unsealed admissions that only this signer knows to be withdrawn.
func (book *tokenBook) endedInFlight() (keys []trust.PublicKey) {
	for _, j := range book.sequences[trust.SequenceVouch].jobs {
		for _, a := range j.update.Admissions {
			if t := book.tokens[a.Token]; t != nil && !t.isMark() && !t.withdrawn && book.tokenWithdrawn(&t.grant) && !slices.Contains(keys, a.Token) {
				keys = append(keys, a.Token)
			}
		}
	}
	return keys
}

// withdrawAndDrain also waits until no admission that the signer's key has signed so far can still be sealed, though it was
// from a disk that is lost. A re-vouch of nobody does that: the sequence then goes on only from an update of this run.
func (book *tokenBook) withdrawAndDrain(keys []trust.PublicKey, done func(ledger.Receipt, error)) {
	id, _ := book.id()
	nobody := trust.Revouch{Machine: trust.Target{Identity: trust.GenerateKey(book.env.Entropy()).Public()}, Voucher: id}
	left, failure := 2, error(nil)
	sealed := func(receipt ledger.Receipt, err error) {
		if failure, left = cmp.Or(failure, err), left-1; left == 0 {
			done(receipt, failure)
		}
	}
	book.WithdrawTokens(keys, sealed)
	if j, err := book.enqueue(trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{nobody}}, sealed); err != nil {
		sealed(ledger.Receipt{}, err)
	} else {
		j.drains = true
	}
}

// addMark makes a record for a key that is no token's, so that it is stored and resumed like the rest.
func (book *tokenBook) addMark(key trust.PublicKey) *tokenRecord {
	book.tokens[key] = &tokenRecord{grant: trust.Grant{Key: key}, withdrawn: true, issued: &issuance{height: book.state().Height()}}
	return book.tokens[key]
}

func (book *tokenBook) lostTokens() trust.PublicKey {
	id, _ := book.state().Authority().Find(book.cfg.Signing.Public())
	return trust.LostTokens(id)
}

// nextMark is the first of a label's numbered marks that this disk has no record of.
// If the log has it, the label was withdrawn from another disk. Marks do not show the label.
func (book *tokenBook) nextMark(label string) trust.PublicKey {
	secret := trust.Hash(book.cfg.Signing.Seed())
	label = norm.NFC.String(label)
	for number := uint64(0); ; number++ {
		mark := trust.PublicKey(trust.HashOf("withdrawn label", codec.Func(func(c *codec.Coder) {
			secret.Code(c)
			codec.Uint(c, &number)
			c.String(&label, maxComposedLabel)
		})))
		if book.tokens[mark] == nil {
			return mark
		}
	}
}

// maxComposedLabel allows for the most that composing can lengthen a text.
const maxComposedLabel = 3 * MaxLabel

func (book *tokenBook) withdrawnElsewhere(label string) bool {
	return book.ledger.Directory().Token(book.nextMark(label)).Withdrawn
}

// settleLabel records what another disk withdrew, so that new tokens may have the label.
func (book *tokenBook) settleLabel(batch *kv.Batch, label string) {
	if !book.withdrawnElsewhere(label) {
		return
	}
	for _, t := range book.tokens {
		if !t.withdrawn && (label == AnyLabel || norm.NFC.String(t.label) == norm.NFC.String(label)) {
			t.withdrawn = true
			book.putToken(batch, t)
		}
	}
	for book.withdrawnElsewhere(label) {
		book.putToken(batch, book.addMark(book.nextMark(label)))
	}
}

// tokenWithdrawn reports whether one of the signer's own tokens is withdrawn, here or in the log.
func (book *tokenBook) tokenWithdrawn(grant *trust.Grant) bool {
	return book.withdrawnAmid(book.sweeps(), grant)
}

// sweeps are the withdrawals that are the same for every token, so a list finds them once.
type sweeps struct{ lost, anyLabel bool }

func (book *tokenBook) sweeps() sweeps {
	lost := book.withdrawnByKey(book.lostTokens())
	return sweeps{lost: lost, anyLabel: lost && book.withdrawnElsewhere(AnyLabel)}
}

func (book *tokenBook) withdrawnAmid(swept sweeps, grant *trust.Grant) bool {
	switch t := book.tokens[grant.Key]; {
	case book.withdrawnByKey(grant.Key), book.EndedByRecovery(book.issuedFrom(grant)):
		return true
	case book.closures(grant.Depot) > t.issuance().closures, book.closingNow(grant.Depot):
		return true
	case !swept.lost: // no label was ever withdrawn
		return false
	default:
		return t == nil || t.found || swept.anyLabel || book.withdrawnElsewhere(t.label)
	}
}

// issuedFrom returns a height that the log had reached when a token was issued. Without a record, its grant tells.
func (book *tokenBook) issuedFrom(grant *trust.Grant) uint64 {
	if t := book.tokens[grant.Key]; t != nil && t.issued != nil || book.state().Summary.Recovered() == 0 {
		return t.issuance().height
	}
	recovered, _ := book.state().GrantedAfter(book.verifier, grant)
	return recovered
}

func (book *tokenBook) withdrawnByKey(key trust.PublicKey) bool {
	t := book.tokens[key]
	return t != nil && t.withdrawn || book.ledger.Directory().Token(key).Withdrawn
}

func withdrawal(keys []trust.PublicKey) trust.Update {
	return trust.Update{Kind: trust.KindWithdraw, Tokens: keys}
}

// resumeWithdrawals logs those that a crash interrupted.
func (book *tokenBook) resumeWithdrawals() {
	unlogged := slices.DeleteFunc(slices.Collect(maps.Keys(book.tokens)), func(key trust.PublicKey) bool {
		t := book.tokens[key]
		return !t.withdrawn || book.EndedByRecovery(book.issuedFrom(&t.grant)) || book.ledger.Directory().Token(key).Withdrawn
	})
	slices.SortFunc(unlogged, compareKeys)
	enqueueAll(book.outbox, unlogged, withdrawal, func(ledger.Receipt, error) {})
}

func (book *tokenBook) marked(mark trust.PublicKey) bool {
	return book.ledger.Directory().Token(mark).Withdrawn
}

// pending reports whether this signer has recorded a mark for the log. A recovery ends those from before it.
func (book *tokenBook) pending(mark trust.PublicKey) bool {
	t := book.tokens[mark]
	return t != nil && !book.EndedByRecovery(t.issuance().height)
}

// inheritWithdrawals takes on the withdrawals that the process's last signer held, whose disk may have missed any write.
func (book *tokenBook) inheritWithdrawals(last *tokenBook) {
	var batch kv.Batch
	for key, t := range last.tokens {
		if t.withdrawn && !book.withdrawnByKey(key) {
			book.putToken(&batch, t)
		}
	}
	book.disk.Put(&batch)
}
