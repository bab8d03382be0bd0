package feed

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/fetch"
)

// A few blocks can hold thousands of admissions, and take a thin line half a minute. Traffic for one
// of those machines does not wait for them. Its page is asked for, up the tree as far as the download's source.

// SeekNewcomer asks for the page of a machine that the roster lacks, if the blocks that may admit it are long in coming.
func (sc *scout) SeekNewcomer(slot uint32) {
	if sc.config.Evidence == nil || !sc.Yielding() {
		return
	}
	now := sc.env.Uptime()
	var best *peer
	for _, p := range sc.settled {
		switch {
		case !sc.mayListNewcomer(p, slot):
		case sc.owesFront(p) && now-p.question.at < fetch.Patience:
			return
		case !sc.owesFront(p) && now >= p.nextAskAt && (best == nil || p.Claim() > best.Claim()):
			best = p
		}
	}
	if best != nil {
		sc.askFor(best, []uint32{slot})
	}
}

// mayListNewcomer leaves a peer that is far ahead to seek, and the uplink to the roots.
func (sc *scout) mayListNewcomer(p *peer, slot uint32) bool {
	ahead := sc.preferred(p) && !p.Contact && (!sc.crosses(p) || sc.plan.Rank == 0 || !sc.hasParent()) && p.Claim() > sc.Sight().At(slot).Height()
	return !sc.leaps(p.Claim()) && (ahead || p.Follow != 0 && sc.leadsUp(p))
}

// seekForChild passes on a child's question about an address that this machine cannot place either. The child asks again.
func (sc *scout) seekForChild(p *peer, wants []roster.Want) {
	at := slices.IndexFunc(wants, func(w roster.Want) bool { return w.ByHost })
	if at < 0 || p.Follower == 0 || sc.crosses(p) || !sc.Yielding() {
		return
	}
	host := roster.Host(wants[at].Page)
	if _, found := sc.Sight().Locate(host); !found {
		sc.SeekNewcomer(roster.Unlocated(host))
	}
}
