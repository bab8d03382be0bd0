package recovery

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// fetchPatience is how long a source has for each answer, before the next has its turn.
	fetchPatience = 5 * time.Second
	maxSources    = trust.MaxActiveSigners + 32
)

// A source may have a head above this server's.
type source struct {
	link node.Link
	// offer is nil for one that claimed blocks and had none, as a machine does.
	offer *wire.Landing
}

// A fetch is one source's checkpoints, and then its roster.
type fetch struct {
	source
	trail trust.Trail
	// draft is nil until the last checkpoint has come.
	draft   *roster.Draft
	next    uint32
	askedAt time.Duration
}

// addSource queues each node once. A server's first offer goes to the front, and is never crowded out.
func (b *Bridge) addSource(s source) {
	isServer := func(s source) bool { return s.offer != nil && b.cfg.Ledger.State().Authority().Lists(s.link.Peer()) }
	switch i := slices.IndexFunc(b.sources, func(other source) bool { return other.link.Peer() == s.link.Peer() }); {
	case i >= 0:
		b.sources[i] = source{s.link, cmp.Or(s.offer, b.sources[i].offer)}
	case isServer(s):
		b.sources = slices.Insert(b.sources, 0, s)
	default:
		if b.sources = append(b.sources, s); len(b.sources) > maxSources {
			oldest := slices.IndexFunc(b.sources, func(s source) bool { return !isServer(s) })
			b.sources = slices.Delete(b.sources, oldest, oldest+1)
		}
	}
}

// wanted reports whether a source claims something that this server needs.
func (b *Bridge) wanted(s source) bool {
	furthest := b.Furthest().Height()
	if s.offer != nil {
		return s.offer.Height > furthest || s.offer.Order != nil && s.offer.Height > b.cfg.Ledger.State().Height()
	}
	lost := b.cfg.Feed.Lost()
	return lost != nil && lost.Height() > furthest && b.cfg.Feed.Height(s.link) > furthest
}

// pursue starts a fetch from the next source, unless one is being answered. That source
// goes to the back, so one that offers again and again cannot keep the others from their turn.
func (b *Bridge) pursue() {
	if b.fetch != nil && b.env.Uptime()-b.fetch.askedAt < fetchPatience {
		return
	}
	b.fetch = nil
	if i := slices.IndexFunc(b.sources, b.wanted); i >= 0 {
		b.fetch = &fetch{source: b.sources[i], trail: b.cfg.Ledger.State().Trail}
		b.sources = append(slices.Delete(b.sources, i, i+1), b.fetch.source)
		b.ask()
	}
}

// ask speaks to a machine as another machine would.
func (b *Bridge) ask() {
	f := b.fetch
	f.askedAt = b.env.Uptime()
	switch {
	case f.draft == nil && f.offer == nil:
		node.Send(f.link, &wire.Pull{After: f.trail.Height(), Mode: wire.PullCheckpoints})
	case f.draft == nil:
		node.Send(f.link, &wire.AskLanding{Height: f.offer.Height, After: f.trail.Height()})
	case f.offer == nil:
		node.Send(f.link, &wire.PullPages{First: f.next})
	default:
		node.Send(f.link, &wire.AskLandingPages{Height: f.offer.Height, First: f.next})
	}
}

// onCheckpoints passes over those that answer the feed, or that another server sent unasked.
func (b *Bridge) onCheckpoints(link node.Link, m *wire.Checkpoints) {
	f := b.fetch
	if f == nil || f.link != link || f.draft != nil || len(m.Checkpoints) == 0 {
		return
	}
	trail, err := f.trail.Follow(b.cfg.Verifier, m.Checkpoints)
	if err != nil || f.offer != nil && (trail.Height() > f.offer.Height || trail.Height() < f.offer.Height && !m.More) {
		return
	}
	if f.trail = trail; !m.More {
		f.draft = roster.Roster{}.Edit()
	}
	b.proceed()
}

func (b *Bridge) onPages(link node.Link, m *wire.Pages) {
	f := b.fetch
	if f == nil || f.link != link || f.draft == nil {
		return
	}
	whole := len(m.Pages) == int(min(wire.PagesPerPull, roster.PagesFor(f.trail.Summary.Slots)-f.next))
	for i := 0; whole && i < len(m.Pages); i++ {
		whole = f.draft.SetPage(f.next+uint32(i), m.Pages[i]) == nil
	}
	if f.next += uint32(len(m.Pages)); !whole {
		b.fetch = nil
		return
	}
	b.proceed()
}

// proceed asks for what the fetch still lacks, or ends it.
func (b *Bridge) proceed() {
	f := b.fetch
	if f.draft == nil || f.next < roster.PagesFor(f.trail.Summary.Slots) {
		b.ask()
		return
	}
	b.fetch = nil
	state, err := f.trail.Complete(f.draft)
	if err != nil {
		return
	}
	if f.offer != nil && b.cross(state, f.offer.Order) || b.cross(state, b.Order()) {
		return
	}
	if state.Height() > b.Furthest().Height() && b.cfg.Ledger.State().Allows(&state.Trail) {
		b.cfg.Feed.SetFurthest(state)
		b.Announce()
	}
}
