// Package mail carries messages between signers.
//
// A signer has no open port, so signers write to each other through the replicas that they all dial. A replica may drop,
// repeat or forge mail. So every message that matters is repeated until it has had its effect, and carries its own
// signatures. The sender that [Office.Accept] names is only a replica's claim, which says whose signature to check.
package mail

import (
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/view"
)

const (
	// maxBacklog is the queue, in bytes, above which a link gets no more mail.
	maxBacklog = 2 << 20
	// perSecond and Burst are the KiB read from one route, a second and at
	// once. Checking a KiB takes a few signatures, so a stolen signer cannot
	// keep the others too busy to seal its removal.
	perSecond = 256
	Burst     = 4096
)

// A route is one sender through one replica. A replica can claim any sender,
// so each has allowances of its own.
type route struct {
	replica trust.PublicKey
	sender  trust.SignerID
}

// An Office sends and accepts one signer's mail.
type Office struct {
	view     *view.View
	links    func() []node.Link
	repeater *node.Repeater
	postage  map[route]*rate.Limiter
}

// New returns an Office that writes through the open links to replicas, which links returns.
func New(v *view.View, links func() []node.Link) *Office {
	return &Office{view: v, links: links, repeater: node.NewRepeater(v.Env), postage: map[route]*rate.Limiter{}}
}

// Links returns the open links to replicas.
func (o *Office) Links() []node.Link { return o.links() }

// HasRoom reports whether a link's queue is short enough for a message that may be dropped.
func HasRoom(link node.Link) bool { return link.Backlog() < maxBacklog }

// Repeat sends a frame to a replica itself, unless a copy is still on its way.
func (o *Office) Repeat(link node.Link, frame wire.Frame) { o.repeater.Send(link, frame) }

// Send writes through one replica to a sealing key, or to all if that is zero.
func (o *Office) Send(via node.Link, to trust.PublicKey, message wire.Message) {
	if HasRoom(via) {
		body := wire.Encode(message)
		o.repeater.SendWrapped(via, wire.Encode(&wire.Mail{From: o.view.SealingKey, To: to, Body: body}), body)
	}
}

// SendAll writes through every replica, since any replica may drop mail.
func (o *Office) SendAll(to trust.PublicKey, message wire.Message) {
	for _, link := range o.links() {
		o.Send(link, to, message)
	}
}

// Broadcast writes to every signer through every replica.
func (o *Office) Broadcast(message wire.Message) { o.SendAll(trust.PublicKey{}, message) }

// Accept returns the sender of mail that is within its rate, and a current signer's at the head or at the furthest one.
func (o *Office) Accept(via node.Link, mail *wire.Mail) (sender trust.SignerID, ok bool) {
	current := func(authority *trust.Authority) bool {
		sender, ok = authority.Find(mail.From)
		return ok && authority.Active(sender) != nil
	}
	if !current(o.view.Head().Authority()) && !current(o.view.Feed.Furthest().Authority()) {
		return 0, false
	}
	from := route{via.Peer(), sender}
	if o.postage[from] == nil {
		o.postage[from] = rate.NewLimiter(perSecond, Burst)
	}
	return sender, o.postage[from].AllowN(time.Unix(0, 0).Add(o.view.Env.Uptime()), 1+len(mail.Body)>>10)
}
