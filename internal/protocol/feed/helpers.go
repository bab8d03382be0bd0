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
	// It opens firstHelpers, and then has helperGrowth times as many after each step that has paid, up to maxHelpers.
	firstHelpers, helperGrowth, maxHelpers = 16, 2, 32
	// starvedSlices a second are 40 kbit/s.
	starvedSlices = 4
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
	// The last hired are on trial, against the slices a second from before.
	hired  int
	trial  pace
	before float64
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
	f.weighHelp(p)
	// A first roster is slow when a whole fleet starts, and a far one has evidence to go before it. A denial goes before all.
	took, patience := now-p.pace.since, helpEvery
	if far(own, p.height) {
		patience = crawl
	}
	if took >= patience && now >= p.helpAt && p.hired == 0 && f.promising(p) && !f.fetchesDenial() {
		f.hire(p, took)
	}
	for _, h := range p.helpers {
		h.ask()
	}
}

// hire opens more links if the download would otherwise take over crawl, and notes the pace that they must beat.
func (f *Feed) hire(p *peer, took time.Duration) {
	count := min(max(firstHelpers, len(p.helpers)*(helperGrowth-1)), maxHelpers-len(p.helpers))
	if count <= 0 || p.begun() && took*time.Duration(p.Missing) <= crawl*time.Duration(p.gained) {
		return
	}
	if len(p.helpers) == 0 {
		// On a line that is only thin they do harm. A full one has contacts, and gives a stream less than the thinnest would.
		if p.before = float64(p.gained) / took.Seconds(); p.before > starvedSlices || f.metAt == 0 || f.env.Uptime()-f.metAt > busyFor {
			return
		}
		f.dismissLater(p)
	}
	p.hired, p.trial = count, pace{}
	for range count {
		h := &helper{feed: f, peer: p}
		h.link, p.helpers = f.env.Dial(p.link.Remote().String(), p.link.Peer(), h), append(p.helpers, h)
	}
}

// weighHelp dismisses the helpers unless the last to be hired have raised the pace by half. The line is
// then thin and not shared, and more streams only lose each other's packets and starve the denials' link.
func (f *Feed) weighHelp(p *peer) {
	now := f.env.Uptime()
	open := len(slices.DeleteFunc(slices.Clone(p.helpers), func(h *helper) bool { return !h.open }))
	switch {
	case p.hired == 0:
	case len(p.helpers) == 0: // they were shed
		p.hired, p.helpAt = 0, now+crawl
	case p.trial.since == 0:
		if len(p.helpers)-open <= p.hired/2 {
			p.trial.since = now
		}
	case now-p.trial.since >= helpersTrial:
		rate := float64(p.trial.gained) / (now - p.trial.since).Seconds()
		if rate < p.before*3/2 {
			p.helpAt = now + downloadLimit
			p.dismiss()
			clear(p.wantedAt)
		}
		p.hired, p.before = 0, rate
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
	c.helpers, c.hired = nil, 0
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
