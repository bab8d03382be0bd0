package ends

import "meshlock/internal/core/roster"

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
	return [...]place{site: {m.depot, site, m.lan}, wired: {depot: m.depot, scope: wired}, wholeDepot: {depot: m.depot, scope: wholeDepot}}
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

// witnessedIn reports whether a call would have reached the machine, as far as the answers of others show.
//
// A mobile machine's depot shows nothing of the way to it: the signers may be cut off together with that depot. So a relay must have
// answered too, and another mobile machine if there is one. The calls for ephemeral machines seek no others, so those go by the relays.
func (m *machine) witnessedIn(c *call, anchors map[place]int) bool {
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
	own, itself := m.places(), 0
	if m.anchors() && !m.mobile {
		itself = 1
	}
	switch {
	case anchors[own[site]] > itself:
		return own[site]
	case anchors[own[wired]] > 0:
		return own[wired]
	default:
		return own[wholeDepot]
	}
}
