package relay

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A visit lasts visitTime, and goes on while it is of use.
	visitTime = 3 * time.Second
	// maxIdleVisit ends a visit whose catch-up brings no head.
	maxIdleVisit = 30 * time.Second
)

// Visit dials n machines at random and evens out heads and notices with each.
// Signers and the owners of receipts use it to get round a coordinator that
// withholds.
func Visit(env node.Env, f *feed.Feed, n int) { VisitOthers(env, f, roster.MaxSlots, n) }

// VisitOthers is Visit by the machine in slot self, which wastes no draw on its own entry.
func VisitOthers(env node.Env, f *feed.Feed, self uint32, n int) {
	visited := map[netip.AddrPort]bool{}
	for range n {
		if address, ok := sample(f.State().Roster, env.Rand(), self); ok && !visited[address] {
			visited[address] = true
			visit(env, f, candidate{address: address.String()}, nil)
		}
	}
}

// sample returns the address of a random machine other than self.
func sample(table roster.Roster, random *rand.Rand, self uint32) (netip.AddrPort, bool) {
	slots := table.Slots()
	if slots == 0 {
		return netip.AddrPort{}, false
	}
	// A few draws nearly always do. The walk is for a roster that is mostly vacant.
	const draws = 8
	slot := uint32(0)
	for try := range draws + slots {
		if slot = (slot + 1) % slots; try < draws {
			slot = random.Uint32N(slots)
		}
		if entry := table.Entry(slot); entry.Occupied() && slot != self {
			return entry.Address, true
		}
	}
	return netip.AddrPort{}, false
}

// A visitor is a short-lived feed link.
type visitor struct {
	env       node.Env
	feed      *feed.Feed
	link      node.Link
	timer     node.Timer
	delivered int
	usefulAt  time.Duration
	done      func()
	// source, if set, returns the link that the visit stands in for.
	source func() node.Link
	// heard, if set, follows each message.
	heard func()
}

// visit follows the candidate if it has a beat. Such a visit stays for as long
// as it is the first to bring new heads, so it stands in for a failed source.
func visit(env node.Env, f *feed.Feed, to candidate, done func()) *visitor {
	v := &visitor{env: env, feed: f, usefulAt: env.Uptime(), done: done}
	v.link = env.Dial(to.address, to.key, v)
	f.Follow(v.link, to.beat)
	v.timer = env.After(visitTime, v.review)
	return v
}

// visitBeside is a visit that also ends once the machine's source brings the same. Visits
// that are only quicker would gather at a depot that is often ahead, until they filled its uplink.
func (r *Relay) visitBeside(to candidate, done func()) {
	visit(r.env, r.feed, to, done).source = r.Source
}

func (v *visitor) review() {
	_, delivered, busy := v.feed.Activity(v.link)
	if delivered > v.delivered && (v.source == nil || !v.feed.KeepsUp(v.source(), v.link)) {
		v.delivered, v.usefulAt = delivered, v.env.Uptime()
	} else if !busy || v.env.Uptime()-v.usefulAt > maxIdleVisit {
		v.end()
		return
	}
	v.timer = v.env.After(visitTime, v.review)
}

func (v *visitor) end() {
	v.link.Close()
	v.Closed(v.link, nil)
}

// Opened implements node.Handler.
func (*visitor) Opened(node.Link) {}

// Received implements node.Handler.
func (v *visitor) Received(link node.Link, message wire.Message) {
	if v.feed.Handle(link, message); v.heard != nil {
		v.heard()
	}
}

// Closed implements node.Handler.
func (v *visitor) Closed(link node.Link, _ error) {
	v.timer.Stop()
	v.feed.Detach(link)
	if v.done != nil {
		v.done()
	}
}

// VisitAt is Visit to one machine. It calls done when the visit has ended.
func VisitAt(env node.Env, f *feed.Feed, address netip.AddrPort, done func()) {
	visit(env, f, candidate{address: address.String()}, done)
}
