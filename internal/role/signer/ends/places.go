package ends

import (
	"slices"

	"meshlock/internal/core/roster"
)

// A place is a site, a depot's wired machines, a whole depot, one machine, or one of the two that belong to no depot.
type place struct {
	depot roster.Depot
	scope scope
	lan   [8]byte
	slot  uint32
}

type scope uint8

const (
	site scope = iota
	wired
	wholeDepot
	mobiles
	relays
	oneMachine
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
// is never enough: one of the machines that last spoke for it must have answered too, unless all of those have ended since.
func (g *register) witnessedIn(m *machine, c *call, anchors map[place]int) bool {
	if m.mobile || m.ephemeral() {
		return m.placedIn(c, anchors)
	}
	answered, ended := false, 0
	for _, slot := range m.sponsors {
		if other := g.at(slot); other == nil || other.idle() {
			ended++
		}
		answered = answered || c.witnesses[place{scope: oneMachine, slot: slot}]
	}
	return m.lan != [8]byte{} && c.witnesses[m.places()[site]] && (answered || ended > 0 && ended == len(m.sponsors))
}

// maxSponsors is how many of the machines that have spoken for another are kept.
const maxSponsors = 4

// sponsor notes that a wired machine of its own depot has named a machine as its neighbour.
func (g *register) sponsor(slot, by uint32) {
	m, other := g.at(slot), g.at(by)
	if m == nil || slot == by || other.depot != m.depot || other.mobile || other.ephemeral() {
		return
	}
	m.sponsors = slices.DeleteFunc(m.sponsors, func(known uint32) bool { return known == by })
	m.sponsors = append(slices.Delete(m.sponsors, 0, max(0, len(m.sponsors)+1-maxSponsors)), by)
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
