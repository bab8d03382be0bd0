package signer

import (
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
func (s *Signer) WithdrawTokens(keys []trust.PublicKey, done func(ledger.Receipt, error)) {
	if len(keys) == 0 || slices.Contains(keys, trust.PublicKey{}) {
		done(ledger.Receipt{}, errors.New("no token is named"))
		return
	}
	var batch kv.Batch
	for _, key := range keys {
		if t := s.tokens[key]; t != nil {
			t.withdrawn = true
			s.putToken(&batch, t)
		}
	}
	s.logWithdrawal(&batch, keys, done)
}

func (s *Signer) logWithdrawal(batch *kv.Batch, keys []trust.PublicKey, done func(ledger.Receipt, error)) {
	s.disk.Put(batch)
	enqueueAll(s, keys, withdrawal, done)
}

// WithdrawLabels is WithdrawTokens for keys that were picked by label. It also ends
// the tokens that this disk lacks, which may have had those labels: by trust.LostTokens
// while they have no record, and by a mark for each label if a backup brings the record back.
func (s *Signer) WithdrawLabels(keys []trust.PublicKey, labels []string, done func(ledger.Receipt, error)) {
	_, err := s.id()
	if len(labels) == 0 || slices.ContainsFunc(labels, func(label string) bool { return len(norm.NFC.String(label)) > maxComposedLabel }) {
		err = errors.New("no token has such a label")
	}
	if err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	s.WithdrawTokens(append(slices.Clone(keys), s.addMark(s.lostTokens()).grant.Key), func(_ ledger.Receipt, err error) {
		if err != nil {
			done(ledger.Receipt{}, err)
			return
		}
		// Only now is the signer sure to have every earlier mark in its log.
		var batch kv.Batch
		var marks []trust.PublicKey
		for _, label := range labels {
			s.settleLabel(&batch, label)
			mark := s.addMark(s.nextMark(label))
			s.putToken(&batch, mark)
			marks = append(marks, mark.grant.Key)
		}
		s.logWithdrawal(&batch, marks, done)
	})
}

// addMark makes a record for a key that is no token's, so that it is stored and resumed like the rest.
func (s *Signer) addMark(key trust.PublicKey) *tokenRecord {
	s.tokens[key] = &tokenRecord{grant: trust.Grant{Key: key}, withdrawn: true, issued: &issuance{height: s.state().Height()}}
	return s.tokens[key]
}

func (s *Signer) lostTokens() trust.PublicKey {
	id, _ := s.state().Authority().Find(s.cfg.Signing.Public())
	return trust.LostTokens(id)
}

// nextMark is the first of a label's numbered marks that this disk has no record of.
// If the log has it, the label was withdrawn from another disk. Marks do not show the label.
func (s *Signer) nextMark(label string) trust.PublicKey {
	secret := trust.Hash(s.cfg.Signing.Seed())
	label = norm.NFC.String(label)
	for number := uint64(0); ; number++ {
		mark := trust.PublicKey(trust.HashOf("withdrawn label", codec.Func(func(c *codec.Coder) {
			secret.Code(c)
			codec.Uint(c, &number)
			c.String(&label, maxComposedLabel)
		})))
		if s.tokens[mark] == nil {
			return mark
		}
	}
}

// maxComposedLabel allows for the most that composing can lengthen a text.
const maxComposedLabel = 3 * MaxLabel

func (s *Signer) withdrawnElsewhere(label string) bool {
	return s.ledger.Directory().Token(s.nextMark(label)).Withdrawn
}

// settleLabel records what another disk withdrew, so that new tokens may have the label.
func (s *Signer) settleLabel(batch *kv.Batch, label string) {
	if !s.withdrawnElsewhere(label) {
		return
	}
	for _, t := range s.tokens {
		if !t.withdrawn && (label == AnyLabel || norm.NFC.String(t.label) == norm.NFC.String(label)) {
			t.withdrawn = true
			s.putToken(batch, t)
		}
	}
	for s.withdrawnElsewhere(label) {
		s.putToken(batch, s.addMark(s.nextMark(label)))
	}
}

// tokenWithdrawn reports whether one of the signer's own tokens is withdrawn, here or in the log.
func (s *Signer) tokenWithdrawn(grant *trust.Grant) bool { return s.withdrawnAmid(s.sweeps(), grant) }

// sweeps are the withdrawals that are the same for every token, so a list finds them once.
type sweeps struct{ lost, anyLabel bool }

func (s *Signer) sweeps() sweeps {
	lost := s.withdrawnByKey(s.lostTokens())
	return sweeps{lost: lost, anyLabel: lost && s.withdrawnElsewhere(AnyLabel)}
}

func (s *Signer) withdrawnAmid(swept sweeps, grant *trust.Grant) bool {
	switch t := s.tokens[grant.Key]; {
	case s.withdrawnByKey(grant.Key), s.closures(grant.Depot) > t.issuance().closures, s.EndedByRecovery(t.issuance().height):
		return true
	case !swept.lost: // no label was ever withdrawn
		return false
	default:
		return t == nil || t.found || swept.anyLabel || s.withdrawnElsewhere(t.label)
	}
}

func (s *Signer) withdrawnByKey(key trust.PublicKey) bool {
	t := s.tokens[key]
	return t != nil && t.withdrawn || s.ledger.Directory().Token(key).Withdrawn
}

func withdrawal(keys []trust.PublicKey) trust.Update {
	return trust.Update{Kind: trust.KindWithdraw, Tokens: keys}
}

// resumeWithdrawals logs those that a crash interrupted.
func (s *Signer) resumeWithdrawals() {
	unlogged := slices.DeleteFunc(slices.Collect(maps.Keys(s.tokens)), func(key trust.PublicKey) bool {
		return !s.tokens[key].withdrawn || s.EndedByRecovery(s.tokens[key].issuance().height) || s.ledger.Directory().Token(key).Withdrawn
	})
	slices.SortFunc(unlogged, compareKeys)
	enqueueAll(s, unlogged, withdrawal, func(ledger.Receipt, error) {})
}
