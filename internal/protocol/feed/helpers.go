package feed

import (
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A full line is shared out by stream, so the one that carries a depot's heads gets no more than each of its hundreds of
// contacts. Those cost more while the heads are late, and keep it full. So a download that has the turn and crawls opens more streams.

const (
	// It opens up to helpersAtOnce at a time, and maxHelpers in all.
	helpersAtOnce, maxHelpers = 16, 32
	// A helper asks for helperSlices at a time, working back from the answer's end.
	helperSlices = 2
)

// A pace is how many slices have been gained since some time.
type pace struct {
	since  time.Duration
	gained int
}

// A crew is a peer's helpers. They outlast a download by helpersLinger, since the next is likely to crawl too.
type crew struct {
	helpers        []*helper
	helpAt, idleAt time.Duration
}

// A helper is one more link to a source, which carries nothing but parts.
type helper struct {
	feed *Feed
	peer *peer
	link node.Link
	open bool
	// owed counts the slices that it has been asked for, from first on, of the answer with that number.
	number, first uint32
	owed          int
	// took is how long its last slices took, from askedAt.
	askedAt, took time.Duration
}

// help follows each look at a download that has the turn.
func (f *Feed) help(p *peer) {
	now, own := f.env.Uptime(), f.State().Height()
	large := p.follow != 0 && p.announced > own && p.announcedBytes >= largeBytes
	if !p.chosen || !p.turn || p.number == 0 || p.request != nil || own == 0 || !p.begun() && !progresses(p.link) && !large {
		return
	}
	p.idleAt = now + helpersLinger
	// A first roster is slow when a whole fleet starts, and a far one has evidence to go before it. A denial goes before all.
	took, patience := now-p.pace.since, helpEvery
	if far(own, p.height) {
		patience = crawl
	}
	if took >= patience && now >= p.helpAt && f.promising(p) && !f.fetchesDenial() {
		f.hire(p, took)
	}
	for _, h := range p.helpers {
		h.ask()
	}
}

// hire opens as many links as would end the download within crawl, if each carried what one has so far.
func (f *Feed) hire(p *peer, took time.Duration) {
	streams, count := len(p.helpers)+1, helpersAtOnce
	if p.begun() {
		count = int(time.Duration(streams*p.Missing)*took/(crawl*time.Duration(max(p.gained, 1)))) - streams + 1
	}
	if count = min(count, helpersAtOnce, maxHelpers-len(p.helpers)); count <= 0 {
		return
	}
	if len(p.helpers) == 0 {
		f.dismissLater(p)
	}
	p.helpAt = f.env.Uptime() + took
	for range count {
		h := &helper{feed: f, peer: p}
		h.link, p.helpers = f.env.Dial(p.link.Remote().String(), p.link.Peer(), h), append(p.helpers, h)
	}
}

func (f *Feed) dismissLater(p *peer) {
	f.env.After(helpersLinger, func() {
		if f.env.Uptime() >= p.idleAt {
			p.dismiss()
		} else if len(p.helpers) > 0 {
			f.dismissLater(p)
		}
	})
}

func (c *crew) dismiss() {
	for _, h := range c.helpers {
		h.link.Close()
	}
	c.helpers = nil
}

// ask gives an idle helper the last slices that nobody has been asked for, or else some that are overdue.
func (h *helper) ask() {
	p, now := h.peer, h.feed.env.Uptime()
	if !h.open || h.owed > 0 && h.number == p.number || !p.asked || !p.turn || p.number == 0 {
		return
	}
	first, count := p.partSlices+slices.Index(p.helpers, h), 1 // any shows the answer's size
	if p.begun() {
		if first, count = p.claimLast(helperSlices, 0, now); count == 0 {
			first, count = p.claimLast(helperSlices, now-max(2*helpEvery, 2*h.took), now)
		}
		if count == 0 {
			return
		}
	}
	h.number, h.first, h.owed, h.askedAt = p.number, uint32(first), count, now
	node.Send(h.link, &wire.Allow{Answer: p.number, First: uint32(first), Count: uint32(count)})
}

// claimLast notes up to n consecutive slices as asked for: the last that are missing, and have not been since some time.
func (d *download) claimLast(n int, since, now time.Duration) (first, count int) {
	unclaimed := func(i int) bool { return !d.Has[i] && d.wantedAt[i] <= since }
	first = len(d.Has)
	for first > 0 && !unclaimed(first-1) {
		first--
	}
	for ; count < n && first > 0 && unclaimed(first-1); count++ {
		first--
		d.wantedAt[first] = now + 1
	}
	return first, count
}

// Opened implements node.Handler.
func (h *helper) Opened(node.Link) {
	h.open = true
	h.ask()
}

// Received implements node.Handler.
func (h *helper) Received(link node.Link, message wire.Message) {
	m, is := message.(*wire.Part)
	if !is || m.Answer != h.number {
		return
	}
	if h.owed -= wire.SlicesIn(len(m.Bytes)); h.owed < 0 || m.First != h.first && h.peer.begun() && m.First+1 != uint32(len(h.peer.Has)) {
		link.Close() // a source must not use these links to fill the line
		h.Closed(link, nil)
		return
	}
	h.took = h.feed.env.Uptime() - h.askedAt
	h.feed.takePart(h.peer, m, false)
	h.ask()
}

// Closed implements node.Handler.
func (h *helper) Closed(node.Link, error) {
	h.peer.helpers = slices.DeleteFunc(h.peer.helpers, func(other *helper) bool { return other == h })
}

func (f *Feed) takePart(p *peer, m *wire.Part, own bool) {
	for _, answer := range f.onPart(p, m, own) {
		f.Handle(p.link, answer)
	}
}
