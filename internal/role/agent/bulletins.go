package agent

import (
	"cmp"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	bulletinsFile = "bulletins"
	// The pause between two looks at the machine's site doubles between these. A look sends nothing.
	firstSiteLook, lastSiteLook = time.Second, time.Minute
)

// bulletins tells the servers the machine's site and its clone alarm.
type bulletins struct {
	agent       *Agent
	records     bulletinRecords
	site, clone bulletin.Teller
	looking     node.Timer
	lookPause   time.Duration
	// found is what the last look has shown, which may have yet to be told.
	found *wire.Site
}

type bulletinRecords [wire.Topics]bulletin.Record

func (r *bulletinRecords) Code(c *codec.Coder) {
	for i := range r {
		r[i].Code(c)
	}
}

func (b *bulletins) load(a *Agent) {
	file := store.AddValue(a.writer, bulletinsFile, &b.records)
	machine := bulletin.Machine{
		Env: a.env, Client: a.client, Verifier: a.verifier, Network: a.keys.network, Identity: a.identity,
		Size: func() int { return int(a.State().Roster.Slots()) }, Changed: func() { file.SaveIn(cacheDelay) }, Review: b.review,
	}
	b.agent = a
	b.site = bulletin.Teller{Machine: machine, Record: &b.records[wire.TopicSite]}
	b.clone = bulletin.Teller{Machine: machine, Record: &b.records[wire.TopicClone]}
}

// review follows each new credential, and the raising of the alarm. A copy that has never had the alarm says nothing of it, and so cannot clear it.
func (b *bulletins) review() {
	a := b.agent
	if a.keys.cloned || b.clone.Signed.Serial != 0 && !b.hasGone() {
		b.clone.Tell(wire.Fact{Topic: wire.TopicClone, Alarm: a.keys.cloned}, a.self.credential.NodeKey, true)
	}
	if a.cfg.Locate != nil {
		b.lookPause = firstSiteLook
		b.look()
	}
}

// here returns the machine's site, as far as it knows.
func (b *bulletins) here() wire.Site {
	if a := b.agent; a.relay != nil && a.relay.Presence() == relay.Mobile {
		return wire.Site{Mobile: true}
	}
	return *cmp.Or(b.found, &b.site.Signed.Site)
}

func (b *bulletins) hasGone() bool { return b.agent.self.gone || b.agent.keys.departed }

func (b *bulletins) look() {
	a := b.agent
	stop(&b.looking)
	later(a.env, &b.looking, b.lookPause, b.look)
	b.lookPause = min(2*b.lookPause, lastSiteLook)
	joins := a.joining != nil
	tell := func(site wire.Site) {
		if b.found = &site; b.hasGone() {
			b.site.Stop()
		} else { // a machine that has a link to a replica anyway adds to no crowd
			b.site.Tell(wire.Fact{Topic: wire.TopicSite, Site: site}, a.self.credential.NodeKey, joins || len(a.client.Links()) > 0)
		}
	}
	switch {
	case a.relay != nil && a.relay.Presence() == relay.Mobile:
		b.lookAlone(tell)
	case a.relay == nil && b.site.Signed.Site.Mobile: // it has yet to look
	case a.relay == nil || !a.moving.mayBeMobile():
		a.cfg.Locate(tell)
	}
}

// lookAlone is look for a mobile machine. A site's only machine is one too if it is behind NAT, and a wait must
// not excuse that. So a machine says that it is mobile only once it has left its site, and until it has moved for good.
func (b *bulletins) lookAlone(tell func(wire.Site)) {
	m, signed := &b.agent.moving, b.site.Signed.Site
	if movedForGood := m.hasLoggedAddress() && m.hasStayed(); signed.Mobile && !movedForGood { // the networks that it passes through are no news
		tell(signed)
		return
	}
	b.agent.cfg.Locate(func(site wire.Site) {
		if !m.hasLoggedAddress() && (site != signed || site == wire.Site{}) {
			site = wire.Site{Mobile: true}
		}
		tell(site)
	})
}
