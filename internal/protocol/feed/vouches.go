package feed

import (
	"slices"

	"meshlock/internal/protocol/wire"
)

// A jump carries only some of the re-vouched credentials. If there may be more, the machine afterwards asks the same source
// for the bare vouches of the blocks that it has skipped, one page at a time. Nothing waits for those.

func (pl *puller) askVouches(p *peer, ask *wire.AskVouches) {
	p.askedVouches = ask
	pl.send(p, wire.Encode(ask))
}

func (pl *puller) onVouches(p *peer, m *wire.Vouches) {
	asked, head := p.askedVouches, pl.State()
	if asked == nil {
		return
	}
	p.askedVouches = nil
	if len(m.List) == wire.MaxVouches {
		if last := m.List[len(m.List)-1].Machine.Slot; last >= asked.Slot+wire.MaxVouches-1 && last < head.Roster.Slots() {
			pl.askVouches(p, &wire.AskVouches{After: asked.After, Slot: last + 1})
		}
	}
	pl.config.Revouches.KeepVouches(head, slices.DeleteFunc(m.List, func(v wire.SealedVouch) bool {
		return v.Height <= asked.After || v.Height > head.Height() || !head.Holds(v.Machine)
	}))
}

func (sv *server) onAskVouches(p *peer, m *wire.AskVouches) {
	if p.Link.Backlog() > maxUnread {
		return
	}
	var page wire.Vouches
	offer := func(v wire.SealedVouch) {
		if v.Height > m.After && v.Machine.Slot >= m.Slot && len(page.List) < wire.MaxVouches {
			page.List = append(page.List, v)
		}
	}
	if keeper := sv.config.Revouches; keeper != nil {
		for _, v := range keeper.Vouches() {
			offer(v)
		}
	} else {
		held := sv.heldRevouched()
		for i := range held {
			offer(wire.VouchOf(&held[i]))
		}
	}
	sv.send(p, wire.Encode(&page))
}
