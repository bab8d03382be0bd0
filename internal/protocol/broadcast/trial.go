package broadcast

import (
	"net/netip"
	"os"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Trial selects a design that is being compared: "links" from the signer to each depot, or a "delayed" second copy.
var Trial = os.Getenv("MESHLOCK_TRIAL")

// secondAfter is when the delayed second copy leaves. It goes on the spare's link, and so is the repair too.
const secondAfter = 20 * time.Millisecond

func (b *Board) oweSoon(p *neighbour.Peer, d *trust.Denial) {
	l := b.links.Of(p)
	l.owed = append(l.owed, d)
	if !b.secondDue {
		b.secondDue = true
		b.table.Env.After(node.Jitter(b.table.Env, secondAfter, 2*secondAfter), func() {
			b.secondDue = false
			b.repair()
		})
	}
}

// A Linker is the feed of a signer that keeps links to the depots.
type Linker interface {
	Spare(link node.Link, twin bool)
	Handle(node.Link, wire.Message) bool
	Detach(node.Link)
}

type depotLinks struct {
	feed  Linker
	links map[netip.AddrPort]node.Link
}

// LinkToDepots keeps a link to the first two machines of each depot that answer.
func (b *Board) LinkToDepots(feed Linker) {
	l := &depotLinks{feed, map[netip.AddrPort]node.Link{}}
	node.Every(b.table.Env, pingTick, pingTick*5/4, func() {
		for _, d := range b.depots.list {
			linked := 0
			for _, slot := range d.answered {
				address := b.depots.head().Roster.Entry(slot).Address
				if l.links[address] != nil {
					linked++
					continue
				}
				l.links[address] = b.table.Env.Dial(address.String(), trust.PublicKey{}, l)
				feed.Spare(l.links[address], true)
			}
			if linked >= min(copies, len(d.slots)) { // the links show that they run
				d.due = b.table.Env.Uptime() + 2*pingTick
			}
		}
	})
}

func (*depotLinks) Opened(node.Link) {}

func (l *depotLinks) Received(link node.Link, m wire.Message) { l.feed.Handle(link, m) }

func (l *depotLinks) Closed(link node.Link, _ error) {
	l.feed.Detach(link)
	for address, known := range l.links {
		if known == link {
			delete(l.links, address)
		}
	}
}
