package exchange

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/meet/greeting"
)

// A caller cannot tell a callee without UDP from one that is only slow. The first needs a link at once, and a link would make
// the second slower still. A relay hears from many machines of each depot, so it tells the caller which to expect.

// outlooks holds what the relay has seen of each depot.
type outlooks map[roster.Depot]outlook

type outlook struct {
	greeting.Outlook
	datagramAt time.Duration
}

// noteDatagram follows a request that a machine of the depot has sent by UDP.
func (o outlooks) noteDatagram(depot roster.Depot, now time.Duration) {
	o[depot] = outlook{greeting.HasUDP, now}
}

// noteLink follows a call that a machine of the depot has taken on a link.
// Machines with UDP use links too, so that counts only if no datagram has lately come.
func (o outlooks) noteLink(depot roster.Depot, now time.Duration) {
	if known, found := o[depot]; !found || now-known.datagramAt > joinWithin {
		o[depot] = outlook{Outlook: greeting.LacksUDP}
	}
}

func (o outlooks) of(depot roster.Depot) greeting.Outlook {
	if known, found := o[depot]; found {
		return known.Outlook
	}
	return greeting.Unknown
}

func (x *Exchange) depotOf(slot uint32) roster.Depot { return x.cfg.Feed.Sight().Entry(slot).Depot }
