package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// inquire serves control.InquireRoute.
func (p *poller[T]) inquire(ctx context.Context, wanted control.Inquiry) (time.Time, error) {
	if len(wanted.Refused) == 0 || len(wanted.Refused) > wire.MaxInquired {
		return time.Time{}, control.Errorf(control.Invalid, "an inquiry names 1 to %d machines", wire.MaxInquired)
	}
	inquiry := &wire.Inquiry{Height: wanted.Height, Refused: wanted.Refused}
	_, _ = rand.Read(inquiry.Salt[:]) // it never fails
	if !wanted.Repeats.IsZero() {
		machines, err := ask(ctx, p.s, func(k *keeper[T]) (iter.Seq[*trust.Credential], error) { return k.view().Ledger.Credentials(), nil })
		if err != nil {
			return time.Time{}, err
		}
		if only := wire.NewSlotSet(p.reports.Unconfirmed(wanted.Repeats, machines)); len(only) <= wire.MaxInquiryGroups {
			inquiry.Only = only
		}
	}
	return ask(ctx, p.s, func(k *keeper[T]) (time.Time, error) {
		head, now := k.view().Ledger.State(), time.Now()
		stamp := p.reports.Stamp(now)
		poll := census.Poll{Network: head.Network, Nonce: inquiry.Poll().Nonce, Asked: cmp.Or(wanted.Repeats, stamp), Height: head.Height()}
		if !p.send(k, poll, func(take func([]wire.Report)) bool { return k.feed().Inquire(inquiry, take) }) {
			return time.Time{}, control.FleetBusy()
		}
		if wanted.Repeats.IsZero() {
			p.reports.Inquired(poll, head.Summary.Slots)
		} else {
			p.reports.Repeated(wanted.Repeats, inquiry.Only)
		}
		p.last.Store(&sentPoll{at: now, stamp: stamp, inquires: true})
		return poll.Asked, nil
	})
}
