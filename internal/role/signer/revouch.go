package signer

import (
	"errors"
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// ErrCredentialUnknown refuses to vouch for a machine that has a stand-in.
var ErrCredentialUnknown = errors.New("its credential has not turned up since blocks were lost, so nobody can vouch for it: " +
	"switch it on first, or leave it out and use `meshlock sign --again` once it has been on")

// Revouch vouches again for machines that are cut off. It passes over those
// that are not, so it is safe to repeat.
func (s *Signer) Revouch(targets []trust.Target, done func(ledger.Receipt, error)) {
	for _, target := range targets {
		s.letStay(target)
	}
	items, err := s.revouches(targets, s.state().Authority())
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case len(items) == 0:
		done(ledger.Receipt{Head: s.state().Head()}, nil)
	default:
		build := func(items []trust.Revouch) trust.Update {
			return trust.Update{Kind: trust.KindRevouch, Revouches: items}
		}
		outbox.EnqueueAll(s.outbox, items, build, func(receipt ledger.Receipt, err error) {
			for i, outcome := range receipt.Outcomes {
				if outcome.Refusal != 0 && outcome.Refusal != trust.ErrVouchStillGood {
					err = errors.Join(err, fmt.Errorf("machine %s: %w", items[i].Machine.Identity, outcome.Refusal))
				}
			}
			receipt.Outcomes = nil
			done(receipt, err)
		})
	}
}

// revouches signs new vouches for those of the targets that an authority cuts off.
func (s *Signer) revouches(targets []trust.Target, authority *trust.Authority) ([]trust.Revouch, error) {
	if err := s.mayVouch(); err != nil {
		return nil, err
	}
	id, _ := s.view.ID()
	var items []trust.Revouch
	seen := map[trust.Target]bool{}
	for _, target := range targets {
		k := s.ledger.Directory().Target(target)
		if k == nil {
			return nil, s.view.Unknown(target)
		} else if k.StandsIn() {
			return nil, fmt.Errorf("%s: %w", s.ledger.InSlot(k.Slot).Name, ErrCredentialUnknown)
		}
		if !seen[target] && view.CutsOff(authority.Signers[k.Voucher].HandOver, k) {
			items = append(items, trust.Revouch{Machine: target, Voucher: id, Vouch: s.cfg.Signing.Sign(k.VouchStatement(s.state().Network))})
		}
		seen[target] = true
	}
	return items, nil
}
