package feed

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// spareWait is how long the tree has to bring a head that a spare has told of. It covers the
	// difference between two paths across a WAN, so that a block crosses an uplink by the tree alone.
	spareWait = 250 * time.Millisecond
	// maxKnocks bounds the machines that are being dialled back at one time.
	maxKnocks = 128
)

// standby is the state of a link that stands by for the tree, as in Plumtree: it
// carries every denial, but of the blocks only marks.
type standby struct {
	// kept is set at the end of a spare that was dialled, and far marks a link that may leave the depot.
	kept, far bool
	// pinged is set while it owes the answer to a Ping, which is not that to a later pull.
	pinged bool
	// pullAt is when the head that it told of is pulled from it, if the tree has not brought it.
	pullAt time.Duration
}

// Twin names two links that lead up to nodes with other sources. What comes down one is not sent up the other.
func (st *station) Twin(links [2]node.Link) { st.table.SetTwins(links) }

func (st *station) twinOf(p *peer) *peer {
	if twin := st.table.TwinOf(p.shared()); twin != nil {
		return st.byLink[twin.Link]
	}
	return nil
}

func (p *peer) standBy(twin bool) { p.Spare, p.kept, p.Lazy, p.Follower = true, true, twin, 0 }

// Spare attaches a link as a spare, or makes one of a link that was followed.
func (f *Feed) Spare(link node.Link, twin bool) {
	p := f.peer(link)
	p.Spare, p.Follow, p.Chosen = true, 0, true
	if !p.Introduced {
		f.sendHave(p)
	}
	f.send(p, wire.Encode(&wire.Spare{Twin: twin}))
}

// Far notes that a link may leave the depot.
func (st *station) Far(link node.Link) { st.peer(link).far = true }

// Ping draws a sign of life from a link, by asking for what follows the head.
// It reports false if that would disturb a catch-up.
func (f *Feed) Ping(link node.Link) bool {
	p, height := f.byLink[link], f.State().Height()
	if p == nil || p.asked || height == 0 || p.Height > height || f.backlogged() { // the answer would bring those blocks again
		return false
	}
	p.pinged = true
	f.send(p, wire.Encode(&wire.Pull{After: height, Mode: wire.PullBlocks}))
	return true
}

// Dependants returns the links that others keep to this node.
func (st *station) Dependants() (links []node.Link) {
	for _, p := range st.peers {
		if p.Follower != 0 || p.kept {
			links = append(links, p.Link)
		}
	}
	return links
}

// SettledDependants is Dependants without the mobile machines, of which a relay has thousands.
func (st *station) SettledDependants() (links []node.Link) {
	for _, p := range st.settled {
		if p.Follower != 0 || p.kept {
			links = append(links, p.Link)
		}
	}
	return links
}

// noteLead starts the wait for a height that a spare is about to be credited with. There is none on
// a new link, nor on one that has been bringing what the tree does not: that is the better way for now.
func (pl *puller) noteLead(p *peer, height uint64) {
	own := pl.State().Height()
	if !p.Spare || p.InTree() || p.Height == 0 || p.Height > own || height <= own {
		return
	}
	brought := cmp.Or(p.brought[0], p.brought[1])
	if slices.ContainsFunc(pl.settled, func(source *peer) bool { return source.Follow != 0 && source.pushed >= brought }) {
		p.pullAt = pl.env.Uptime() + max(spareWait, pl.AwaitWave(height))
	}
}

// dialBack knocks only at the host that is asking. One that asks from another address is behind NAT, unless a proxy has brought its link.
func (g *guide) dialBack(link node.Link, slot uint32) {
	entry, answer := g.State().Roster.Entry(slot), func(reached bool) { node.Send(link, &wire.DialledBack{Reached: reached}) }
	switch {
	case !entry.Occupied() || g.knocks >= maxKnocks:
	case entry.Address.Addr().Unmap() != link.Remote().Addr().Unmap().WithZone(""):
		if g.mayBeProxied(link) {
			g.callBack(entry.Address, link.Peer(), answer)
		} else {
			answer(false)
		}
	default:
		g.knocks++
		g.env.Knock(entry.Address.String(), func(listening bool) {
			g.knocks--
			answer(listening)
		})
	}
}
