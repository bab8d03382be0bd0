// Package mail carries messages between signers, which reach each other only through the replicas.
//
// A replica can drop, repeat or forge any mail. So all that matters is sent again, and proves itself.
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
	// readRate and ReadBurst are the KiB read from one route, a second and at
	// once. Checking a KiB takes a few signatures, so a stolen signer cannot
	// keep the others too busy to seal its removal.
	readRate  = 256
	ReadBurst = 4096
)

// A route is one sender through one replica. A replica can claim any sender,
// so each has allowances of its own.
type route struct {
	replica trust.PublicKey
	sender  trust.SignerID
}

// An Office sends and screens one signer's mail.
type Office struct {
	view     *view.View
	repeater *node.Repeater
	postage  map[route]*rate.Limiter
}

// New returns a signer's Office.
func New(v *view.View) *Office {
	return &Office{view: v, repeater: node.NewRepeater(v.Env), postage: map[route]*rate.Limiter{}}
}

// Congested reports whether a link has too much queued to take mail.
func Congested(link node.Link) bool { return link.Backlog() >= maxBacklog }

// Repeat sends a replica a frame that may be sent often, unless a copy is still queued.
func (o *Office) Repeat(link node.Link, frame wire.Frame) { o.repeater.Send(link, frame) }

// Send writes through one replica to a sealing key, or to all if that is zero.
func (o *Office) Send(via node.Link, to trust.PublicKey, message wire.Message) {
	if !Congested(via) {
		body := wire.Encode(message)
		o.repeater.SendWrapped(via, wire.Encode(&wire.Mail{From: o.view.SealingKey, To: to, Body: body}), body)
	}
}

// Broadcast writes to every signer through every replica, since any may drop it.
func (o *Office) Broadcast(message wire.Message) {
	for _, link := range o.view.Replicas() {
		o.Send(link, trust.PublicKey{}, message)
	}
}

// Accept returns the sender of mail that is within its rate, and a current signer's at the head or at the furthest one.
func (o *Office) Accept(via node.Link, mail *wire.Mail) (sender trust.SignerID, ok bool) {
	current := func(authority *trust.Authority) bool {
		sender, ok = authority.Find(mail.From)
		return ok && authority.Active(sender) != nil
	}
	if !current(o.view.Head().Authority()) && !current(o.view.Furthest().Authority()) {
		return 0, false
	}
	from := route{via.Peer(), sender}
	if o.postage[from] == nil {
		o.postage[from] = rate.NewLimiter(readRate, ReadBurst)
	}
	return sender, o.postage[from].AllowN(time.Unix(0, 0).Add(o.view.Env.Uptime()), 1+len(mail.Body)>>10)
}
