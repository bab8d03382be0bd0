package client

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// AwaitReceipt calls done once a majority of replicas has stored an update that
// the owner has seen sealed. A seal alone does not show that, since a leader
// spreads a block before its followers have it. The update is submitted again,
// and a refusal can only come from a replica that is behind, so it ends nothing.
func (c *Client) AwaitReceipt(sealed *trust.Update, done func()) *Call {
	hash := sealed.Hash()
	call := c.newSubmission(sealed)
	call.accept = func(r *replica, reply wire.Reply) bool {
		_, saved := reply.(*wire.Saved) // a proof would show only the seal
		if _, isReceipt := reply.(*wire.Receipt); isReceipt {
			_, saved = c.receipt(r.proof, hash)
		}
		if saved {
			done()
		}
		return saved
	}
	call.next()
	return call
}
