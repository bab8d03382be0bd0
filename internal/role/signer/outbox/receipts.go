package outbox

import (
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/role/signer/retry"
)

// receipts is what the signer knows of the replicas' disks. A leader spreads a
// block as soon as it is sealed, so the ledger may be ahead of any majority.
type receipts struct {
	// saved is the greatest height that a receipt has named. It covers all below.
	saved   uint64
	awaited map[uint64]*awaitedReceipt // by height
}

type awaitedReceipt struct {
	call    *client.Call
	waiters []func(error)
}

// AwaitSaved calls done once a majority of replicas has stored the ledger up to a
// height. Whoever reports a change as made must wait for it. Enforcement never does.
func (o *Outbox) AwaitSaved(height uint64, done func(error)) {
	r := &o.receipts
	switch block := r.awaited[height]; {
	case height <= r.saved:
		done(nil)
	case o.view.Ledger.GapAt(height) != nil: // only the receipt of a later block can cover it
		done(fmt.Errorf("%w: the replicas have yet to store its recovery", retry.ErrBehind))
	case block == nil:
		// Any update of the block will do, and the first is the most urgent.
		sealed, err := o.view.Ledger.Decoded(height)
		if err != nil {
			done(err)
			return
		}
		if len(sealed.Entries) == 0 {
			o.AwaitSaved(height-1, done)
			return
		}
		// A signer that the block removes is given a receipt only for that change.
		at := max(0, slices.IndexFunc(sealed.Entries, func(e trust.Entry) bool { return e.Update.Change != nil }))
		call := o.client.AwaitReceipt(&sealed.Entries[at].Update, func() { r.note(height) })
		r.awaited[height] = &awaitedReceipt{call, []func(error){done}}
	case len(block.waiters) >= maxReceiptWaiters:
		done(retry.ErrBusy)
	default:
		block.waiters = append(block.waiters, done)
	}
}

// ReceiveSavedHead takes a replica's word only for a head in the signer's own log, so no word covers a block that is yet to be made.
func (o *Outbox) ReceiveSavedHead(head trust.Head) {
	if head.Height <= o.receipts.saved || head.Height > o.view.Head().Height() {
		return
	}
	if own, err := o.view.Ledger.HeadAt(head.Height); err == nil && own == head {
		o.receipts.note(head.Height)
	}
}

func (r *receipts) note(height uint64) {
	r.saved = max(r.saved, height)
	for _, awaited := range slices.Sorted(maps.Keys(r.awaited)) {
		if block := r.awaited[awaited]; block != nil && awaited <= r.saved {
			delete(r.awaited, awaited)
			block.call.Cancel()
			for _, done := range block.waiters {
				done(nil)
			}
		}
	}
}

// Saved returns the height up to which a majority of replicas is known to have stored the log.
func (o *Outbox) Saved() uint64 { return o.receipts.saved }
