// Package restore brings a recovery from lost blocks to the replicas, and what the signer knows that those blocks held.
package restore

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// A Courier submits the order of a recovery, and then the credentials that only this signer's disk may have.
type Courier struct {
	view   *view.View
	client *client.Client
	outbox *outbox.Outbox
	// sending puts the order, sent, to the replicas.
	sending *outbox.Submission
	sent    *trust.Update
	// recovered is the height of the last recovery that was acted on, and restoring the credentials yet to be offered.
	recovered uint64
	restoring []*trust.Credential
	offering  int
}

// New returns a signer's Courier.
func New(v *view.View, replicas *client.Client, out *outbox.Outbox) *Courier {
	return &Courier{view: v, client: replicas, outbox: out}
}

// Follow comes after each new head, and each change of the order that is under way, which may be nil.
func (c *Courier) Follow(order *trust.Update) {
	if order != c.sent {
		c.sending.Cancel()
		if c.sent, c.sending = order, nil; order != nil {
			c.sending = c.outbox.Submit(*order)
		}
	}
	if recovered := c.view.Head().Summary.Recovered(); recovered != c.recovered {
		c.recovered = recovered
		c.restoreCredentials()
	}
}

// restoreCredentials logs again those that this signer's disk had, so that their machines need not be on.
// Each signer begins at another place, and passes over what the others have done.
func (c *Courier) restoreCredentials() {
	id, err := c.view.ID()
	if err != nil {
		return
	}
	all := c.view.Ledger.Restorable()
	first := len(all) * int(id) / len(c.view.Head().Authority().Signers)
	c.restoring = slices.Concat(all[first:], all[:first])
	c.offerCredentials()
}

func (c *Courier) offerCredentials() {
	for len(c.restoring) > 0 && c.offering < outbox.Window {
		k := c.restoring[0]
		if c.restoring = c.restoring[1:]; c.view.Ledger.Directory().CheckRestoration(k) != nil {
			continue
		}
		c.offering++
		c.client.Submit(new(trust.NewRestoration(c.recovered, k)), func(client.Receipt, error) {
			c.offering--
			c.offerCredentials()
		})
	}
}
