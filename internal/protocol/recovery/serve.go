package recovery

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// maxUnread is the backlog at which a link gets nothing more. All of it is asked for again.
const maxUnread = 2 << 20

func send(link node.Link, m wire.Message) {
	if link.Backlog() < maxUnread {
		node.Send(link, m)
	}
}

// stateAt returns the state that this server may have offered at a height, or nil.
func (b *Bridge) stateAt(height uint64) *trust.State {
	if furthest := b.Furthest(); furthest.Height() == height {
		return furthest
	}
	if g := b.cfg.Ledger.GapAt(height); g != nil && g.End() == height && b.landings[height] == nil {
		state, err := b.cfg.Ledger.Landing(g)
		if err != nil {
			b.env.Fail(err)
		}
		b.landings[height] = state
	}
	return b.landings[height]
}

func (b *Bridge) serveCheckpoints(link node.Link, m *wire.AskLanding) {
	if state := b.stateAt(m.Height); state != nil && link.Backlog() < maxUnread {
		node.Send(link, feed.CheckpointsAfter(&state.Trail, m.After))
	}
}

func (b *Bridge) servePages(link node.Link, m *wire.AskLandingPages) {
	var answer wire.Pages
	if state := b.stateAt(m.Height); state != nil {
		for index := m.First; index < state.Roster.Pages() && len(answer.Pages) < wire.PagesPerPull; index++ {
			answer.Pages = append(answer.Pages, state.Roster.Page(index))
		}
	}
	send(link, &answer)
}
