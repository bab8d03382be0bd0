package outbox

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/role/signer/retry"
)

// A Submission puts one signed update to the replicas until it is cancelled.
// Their answers end nothing: a receipt is only a quick way to get the block,
// and a refusal is not proof.
type Submission struct {
	call      *client.Call
	refusal   error // the replicas' last
	cancelled bool
}

// Put submits an update that needs no number, such as an approved change. The caller cancels it once it is sealed.
func (o *Outbox) Put(u trust.Update) *Submission {
	sub := new(Submission)
	var send func()
	send = func() {
		if sub.cancelled {
			return
		}
		sub.call = o.cfg.Client.Submit(&u, func(receipt client.Receipt, err error) {
			sub.refusal = err
			if err == nil {
				o.receipts.note(receipt.Head.Height)
				o.cfg.AdoptChecked(receipt.Blocks)
				_ = o.view.Feed.Offer(receipt.Blocks) // if they are ahead of the head, the feed fills the gap
			}
			if !sub.cancelled {
				o.env.After(retryDelay, send)
			}
		})
	}
	send()
	return sub
}

// Cancel may be called on nil. What was sent may still be sealed.
func (sub *Submission) Cancel() {
	if sub != nil {
		sub.cancelled = true
		sub.call.Cancel()
	}
}

// problem says why the update has not been sealed. It may be called on nil.
func (sub *Submission) problem() error {
	if sub == nil {
		return retry.ErrBehind
	}
	if sub.refusal != nil {
		return sub.refusal
	}
	return sub.call.Problem()
}
