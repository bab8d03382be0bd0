package outbox

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/fetch"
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

// Submit sends an update that is signed or approved already.
func (o *Outbox) Submit(u trust.Update) *Submission {
	sub := new(Submission)
	var send func()
	send = func() {
		if sub.cancelled {
			return
		}
		sub.call = o.client.Submit(&u, func(receipt client.Receipt, err error) {
			wait := retryDelay
			if sub.refusal = err; err == nil {
				o.receipts.note(receipt.Head.Height)
				o.adopt(receipt.Blocks)
				_ = o.view.Feed.Offer(receipt.Blocks) // if they are ahead of the head, the feed fills the gap
				// Each repeat would bring the block again, on the line that the feed needs for that.
				if receipt.Head.Height > o.view.Feed.State().Height() {
					wait = fetch.Limit
				}
			}
			if !sub.cancelled {
				o.env.After(wait, send)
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

// Problem says why the update has not been sealed. It may be called on nil.
func (sub *Submission) Problem() error {
	if sub == nil {
		return retry.ErrBehind
	}
	if sub.refusal != nil {
		return sub.refusal
	}
	return sub.call.Problem()
}
