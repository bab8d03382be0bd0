package agent

import (
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// denialsCheck is how often a machine that has lost its denials looks whether it has them again.
const denialsCheck = time.Second

// Denials returns those that the machine knows, to read, or nil before the genesis is known.
func (a *Agent) Denials() *trust.Denials { return a.denials }

// Deny verifies a denial, enforces it and spreads it.
func (a *Agent) Deny(d *trust.Denial) error {
	if a.feed == nil {
		return ErrNotReady
	}
	return a.feed.Deny(d)
}

// Disable switches the lock off, here and wherever the secret spreads, if the head lists it.
func (a *Agent) Disable(secret trust.Secret) error {
	if a.behind() {
		return fmt.Errorf("%w: it is catching up, so it cannot tell whether the secret is current", ErrNotReady)
	}
	return a.Deny(&trust.Denial{Kind: trust.DenyDisable, Secret: secret})
}

// enforceDenial closes the tunnels that a new denial, or those put back, are against.
func (a *Agent) enforceDenial(news *trust.Denial) {
	if a.enforce(); news != nil {
		a.tellDenied(false, news)
	} else {
		a.tellDenied(false, a.denials.All()...)
	}
	a.wake.stir()
	a.reconsider()
}

// tellDenied shows the observer those of some denials that are revocations in force.
func (a *Agent) tellDenied(stored bool, denials ...*trust.Denial) {
	for _, d := range denials {
		if tell := a.cfg.Observer.Denied; tell != nil && len(d.Targets) > 0 && a.denials.Enforces(d.ID()) {
			tell(d.Targets, stored)
		}
	}
}

// awaitDenials holds traffic after denials were lost, until the machine has the
// same again, perhaps among more, or has had a source for a while. A source sends its denials as soon
// as the two differ. But it may be the very machine that they blocked, so if there
// were any, others are asked too, and the source must be in touch with the log.
// Whatever it left out is then put back from the disk.
func (a *Agent) awaitDenials(since time.Duration) {
	kept := &a.kept
	if !kept.awaited {
		kept.resume()
		a.finishUpgrade()
		return
	}
	a.lookAround()
	source := a.denialSource()
	a.env.After(denialsCheck, func() {
		owed, steady := kept.journal.Owed(), source != nil && a.denialSource() == source
		had := owed.Digest != [8]byte{}
		same := !owed.Denials || had && kept.regained(owed.Digest)
		if a.caughtUp() && a.head.Height() >= owed.Height && (same || steady && (!had || a.inTouch(source, since))) {
			kept.awaited = false
			a.feed.RestoreDenials(kept.Denials())
		}
		a.awaitDenials(since)
	})
}

// denialSource is any other machine for a root whose replicas are down.
func (a *Agent) denialSource() node.Link {
	if source := a.relay.Source(); source != nil {
		return source
	}
	return a.feed.Oldest()
}

// inTouch reports whether the machine has all of a source's heads, and that source
// is a replica or the signers have been heard from since a time.
func (a *Agent) inTouch(source node.Link, since time.Duration) bool {
	return a.feed.Height(source) <= a.head.Height() && (a.head.Authority().Lists(source.Peer()) || a.feed.Age() < a.env.Uptime()-since)
}
