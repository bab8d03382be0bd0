package approve

import (
	"errors"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
)

// ErrCredentialUnknown refuses to vouch for a machine that has a stand-in.
var ErrCredentialUnknown = errors.New("its credential has not turned up since blocks were lost, so nobody can vouch for it: " +
	"switch it on first, or leave it out and use `meshlock sign --again` once it has been on")

func cutsOff(h *trust.HandOver, k *trust.Credential) bool {
	return h != nil && k.Vouched > h.CutOff.Height
}

// IsCutOff reports whether a machine's vouch is later than the cut-off of its removed voucher.
func (ap *Approver) IsCutOff(target trust.Target) bool {
	k := ap.view.Ledger.Directory().Target(target)
	return k != nil && !k.StandsIn() && cutsOff(ap.view.Head().Authority().Signers[k.Voucher].HandOver, k)
}

// Revouch vouches again for machines that are cut off. It passes over those
// that are not, so it is safe to repeat.
func (ap *Approver) Revouch(targets []trust.Target, done func(ledger.Receipt, error)) {
	items, err := ap.revouches(targets, ap.view.Head().Authority())
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case len(items) == 0:
		done(ledger.Receipt{Head: ap.view.Head().Head()}, nil)
	default:
		build := func(items []trust.Revouch) trust.Update {
			return trust.Update{Kind: trust.KindRevouch, Revouches: items}
		}
		outbox.EnqueueAll(ap.cfg.Outbox, items, build, func(receipt ledger.Receipt, err error) {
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
func (ap *Approver) revouches(targets []trust.Target, authority *trust.Authority) ([]trust.Revouch, error) {
	if err := ap.MayVouch(); err != nil {
		return nil, err
	}
	id, _ := ap.view.ID()
	var items []trust.Revouch
	seen := map[trust.Target]bool{}
	for _, target := range targets {
		k := ap.view.Ledger.Directory().Target(target)
		if k == nil {
			return nil, ap.view.Unknown(target)
		} else if k.StandsIn() {
			return nil, fmt.Errorf("%s: %w", ap.view.Ledger.InSlot(k.Slot).Name, ErrCredentialUnknown)
		}
		if !seen[target] && cutsOff(authority.Signers[k.Voucher].HandOver, k) {
			items = append(items, trust.Revouch{Machine: target, Voucher: id, Vouch: ap.cfg.Key.Vouch(&k.Subject)})
		}
		seen[target] = true
	}
	return items, nil
}

// checkGranter judges a re-vouch in a change as the voters will: its signer must be able to grant the machine's tags.
func (ap *Approver) checkGranter(change *trust.Change, r trust.Revouch) error {
	head := ap.view.Head()
	return head.Settings().CheckGrant(r.Voucher, change.Authority.HonouredTags(head.Entry(r.Machine.Slot).Binding), "")
}

// checkKept refuses a draft that asks to keep a machine which the voters would shut out.
func (ap *Approver) checkKept(p *proposal.Proposal) error {
	for i, r := range p.Change.Revouches {
		if err := ap.checkGranter(p.Change, r); err != nil {
			return fmt.Errorf("%q cannot be kept: %w; propose the removal on a signer that may, take the tag off first, or leave the machine out", p.Machines[i].Name, err)
		}
	}
	return nil
}
