package ends

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/roster"
)

// A place is a site, a depot's wired machines, a whole depot, or one of the two that belong to no depot.
type place struct {
	depot roster.Depot
	scope scope
	lan   [8]byte
}

type scope uint8

const (
	site scope = iota
	wired
	wholeDepot
	mobiles
	relays
)

var allMobiles, allRelays = place{scope: mobiles}, place{scope: relays}

// answersFor returns the places that a machine's answer shows to be within the signer's reach, the narrowest first.
func (m *machine) answersFor() []place {
	own := m.places()
	if m.mobile {
		return []place{own[wholeDepot], allMobiles}
	}
	return own[:]
}

func (m *machine) places() [3]place {
	return [...]place{site: {depot: m.depot, scope: site, lan: m.lan}, wired: {depot: m.depot, scope: wired}, wholeDepot: {depot: m.depot, scope: wholeDepot}}
}

// anchors reports whether a machine can be expected to answer from where it is.
func (m *machine) anchors() bool { return !m.ephemeral() && !m.idle() }

// anchors counts those machines in each place. One that has never answered is placed by its bulletin.
func (r *rounds) anchors() map[place]int {
	anchors := map[place]int{allRelays: len(r.view.Head().Settings().Relays)}
	for slot, m := range r.register.all {
		if k := r.view.Ledger.Directory().Slot(slot); !m.located && k != nil {
			if site, told := r.bulletins.Site(k.Identity); told {
				m.locate(site)
			}
		}
		if own := m.places(); m.anchors() && m.mobile {
			anchors[allMobiles]++
		} else if m.anchors() {
			anchors[own[site]]++
			anchors[own[wired]]++
		}
	}
	return anchors
}

// witnessedIn reports whether a call would have reached a machine, as far as the answers of others show.
//
// Two sites can have one name, and a machine may have no link that a summons takes. So for a wired machine that lasts, the name of its site
// is never enough: a machine that was last near it must have answered, from a network that has this site. That is waived if all of those have ended since.
func (g *register) witnessedIn(m *machine, c *call, anchors map[place]int) bool {
	if m.mobile || m.ephemeral() {
		return m.placedIn(c, anchors)
	}
	answered, ended := false, 0
	for _, s := range m.sponsors {
		if other := g.at(s.slot); other == nil || other.idle() {
			ended++
		}
		answered = answered || c.networks.has(s.slot, m.lan)
	}
	return m.lan != [8]byte{} && c.witnesses[m.places()[site]] && (answered || ended > 0 && ended == len(m.sponsors))
}

const (
	// maxSponsors is how many of the machines that were last near another are kept.
	maxSponsors = 4
	// together is more than the silence of a link that works.
	together = time.Minute
)

// A sponsor is the slot of a machine, and the uptime at which it was last near another. Only the slot is stored.
type sponsor struct {
	slot uint32
	at   time.Duration
}

// sponsor notes that a wired machine of its own depot was near a machine some time ago. It keeps only the last to be, since the others may have moved.
func (g *register) sponsor(slot, by uint32, age time.Duration) {
	m, other := g.at(slot), g.at(by)
	if m == nil || slot == by || other.depot != m.depot || other.mobile || other.ephemeral() {
		return
	}
	all := append(slices.DeleteFunc(m.sponsors, func(s sponsor) bool { return s.slot == by }), sponsor{by, g.env.Uptime() - age})
	slices.SortStableFunc(all, func(a, b sponsor) int { return cmp.Compare(b.at, a.at) })
	last := all[0].at
	m.sponsors = slices.DeleteFunc(all[:min(len(all), maxSponsors)], func(s sponsor) bool { return s.at < last-together })
}

// placedIn is witnessedIn for a machine that is mobile or ephemeral, and so goes by places alone.
//
// A mobile machine's depot shows nothing of the way to it: the signers may be cut off together with that depot. So a relay must have
// answered too, and another mobile machine if there is one. The calls for ephemeral machines seek no others, so those go by the relays.
func (m *machine) placedIn(c *call, anchors map[place]int) bool {
	otherMobiles := anchors[allMobiles]
	if m.anchors() {
		otherMobiles--
	}
	switch {
	case m.mobile && anchors[allRelays] > 0 && !c.witnesses[allRelays]:
		return false
	case m.mobile && !m.ephemeral() && otherMobiles > 0 && !c.witnesses[allMobiles]:
		return false
	}
	return c.witnesses[m.witnessedFrom(anchors)]
}

// witnessedFrom returns the place from which another machine must answer, for this one's silence to count. That is its site.
// But a machine may have a network to itself, as containers often do. It then goes by the narrowest place that has an anchor.
func (m *machine) witnessedFrom(anchors map[place]int) place {
	switch own := m.places(); {
	case anchors[own[site]] > 0:
		return own[site]
	case anchors[own[wired]] > 0:
		return own[wired]
	default:
		return own[wholeDepot]
	}
}
