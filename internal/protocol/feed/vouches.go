package feed

import (
	"cmp"
	"slices"

	"meshlock/internal/protocol/wire"
)

// A jump carries only some of the re-vouched credentials. If there may be more, the machine afterwards asks the same source
// for the bare vouches of the blocks that it has skipped, a burst of pages at a time. Nothing waits for those.
// A machine that is joining takes one burst only, since a whole depot may be joining with it.
// The source may have just jumped too. It answers with what it has, and says so once it has fetched more.

// vouching is the state of that exchange on one link.
type vouching struct {
	// askedVouches is the request that the peer has yet to answer, or nil. With askAgain, another fetch follows this one.
	askedVouches *wire.AskVouches
	askAgain     bool
	// pagesDue counts the answers that may yet come to that request.
	pagesDue int
	// broughtVouches is set once this fetch has brought one that was lacking.
	broughtVouches bool
	// givesVouches and takesVouches say that the peer has ever been asked, and has ever asked.
	givesVouches, takesVouches bool
}

func (pl *puller) fetchVouches(p *peer, after uint64) {
	if after > 0 {
		pl.skippedAfter, p.givesVouches = min(cmp.Or(pl.skippedAfter, after), after), true
	}
	p.askAgain = p.askedVouches != nil
	if !p.askAgain {
		pl.askVouches(p, &wire.AskVouches{After: after})
	}
}

func (pl *puller) askVouches(p *peer, ask *wire.AskVouches) {
	ask.Burst = p.upgraded || pl.State().Settings().OldAgentsEnded
	p.askedVouches, p.pagesDue = ask, pagesFor(ask)
	pl.send(p, wire.Encode(ask))
}

func pagesFor(ask *wire.AskVouches) int {
	if ask.Burst {
		return wire.VouchBurst
	}
	return 1
}

// onMoreVouches ignores spares, so that the vouches do not cross an uplink once for each.
func (pl *puller) onMoreVouches(p *peer) {
	if pl.skippedAfter > 0 && (p.givesVouches || p.Follow != 0) {
		pl.fetchVouches(p, pl.skippedAfter)
	}
}

func (pl *puller) onVouches(p *peer, m *wire.Vouches) {
	asked, head := p.askedVouches, pl.State()
	if asked == nil {
		return
	}
	p.askedVouches = nil
	if len(m.List) == wire.MaxVouches {
		if last := m.List[len(m.List)-1].Machine.Slot; last >= asked.Slot+wire.MaxVouches-1 && last < head.Roster.Slots() {
			next := &wire.AskVouches{After: asked.After, Slot: last + 1}
			if p.pagesDue--; p.pagesDue > 0 {
				p.askedVouches = next
			} else if asked.After > 0 {
				pl.askVouches(p, next)
			}
		}
	}
	skipped := slices.DeleteFunc(m.List, func(v wire.SealedVouch) bool {
		return v.Height <= asked.After || v.Height > head.Height() || !head.Holds(v.Machine)
	})
	p.broughtVouches = p.broughtVouches || slices.ContainsFunc(skipped, pl.lacksVouch)
	pl.config.Revouches.KeepVouches(head, skipped)
	if p.askedVouches == nil {
		pl.endVouches(p)
	}
}

func (pl *puller) lacksVouch(v wire.SealedVouch) bool {
	held := pl.config.Revouches.Vouches()
	at, found := slices.BinarySearchFunc(held, v, func(a, b wire.SealedVouch) int { return cmp.Compare(a.Machine.Slot, b.Machine.Slot) })
	return !found || held[at].Height < v.Height
}

// endVouches tells others only of a fetch that brought news, so machines that fetch from each other come to rest.
func (pl *puller) endVouches(source *peer) {
	for _, p := range pl.peers {
		if source.broughtVouches && p != source && (p.takesVouches || p.Follower != 0) {
			pl.send(p, wire.Encode(&wire.MoreVouches{}))
		}
	}
	source.broughtVouches = false
	if source.askAgain {
		pl.fetchVouches(source, pl.skippedAfter)
	}
}

func (sv *server) onAskVouches(p *peer, m *wire.AskVouches) {
	if p.Link.Backlog() > maxUnread {
		sv.send(p, wire.Encode(&wire.Vouches{})) // or the peer would never ask again
		return
	}
	p.takesVouches = true
	var list []wire.SealedVouch
	offer := func(v wire.SealedVouch) {
		if v.Height > m.After && v.Machine.Slot >= m.Slot && len(list) < pagesFor(m)*wire.MaxVouches {
			list = append(list, v)
		}
	}
	if keeper := sv.config.Revouches; keeper != nil {
		for _, v := range keeper.Vouches() {
			offer(v)
		}
	} else {
		held := sv.heldRevouched()
		for i := range held {
			if k := &held[i]; k.Vouched > k.Admitted {
				offer(wire.VouchOf(k))
			}
		}
	}
	for range pagesFor(m) {
		page := list[:min(len(list), wire.MaxVouches)]
		sv.send(p, wire.Encode(&wire.Vouches{List: page}))
		if list = list[len(page):]; len(page) < wire.MaxVouches {
			break
		}
	}
}
