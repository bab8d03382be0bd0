package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A link has a part in at most maxAnnouncements whose denials are yet to come, and a stranger's in strangersAnnouncements.
const maxAnnouncements, strangersAnnouncements = 1024, 32

// An announcement is a large denial that has been announced. Many machines of a depot hear of it from outside at once.
// Its first root fetches it, or failing that whichever is first, and tells the depot to wait.
type announcement struct {
	id trust.Hash
	// involved are the links that have spoken of it, and holders those that have it and have not been asked.
	involved, holders []*peer
	asked             []*peer
	since, askedAt    time.Duration
	// fetched is set once the depot has been told that a machine is downloading it, first at fetchedAt and last at toldAt.
	fetched           bool
	fetchedAt, toldAt time.Duration
	// luck spreads the depot's machines out in time.
	luck  time.Duration
	timer node.Timer
	done  bool
}

// An announcer fetches large denials, and serves them.
type announcer struct {
	*station
	announcements map[trust.Hash]*announcement
	announced     map[trust.Hash]announced
}

// offer keeps a large denial for a while, since its block may settle it here before it is asked for.
func (b *announcer) offer(d *trust.Denial, whole wire.Frame) wire.Frame {
	if len(whole) <= bulkBytes {
		return nil
	}
	id := d.ID()
	if earlier, found := b.announced[id]; found {
		earlier.expiry.Stop()
	}
	b.announced[id] = announced{d, b.env.After(downloadLimit, func() { delete(b.announced, id) })}
	return wire.Encode(&wire.Announcement{Denial: id, Stage: wire.AnnouncementHeld})
}

type announced struct {
	denial *trust.Denial
	expiry node.Timer
}

func (b *announcer) onAnnouncement(p *peer, m *wire.Announcement) {
	if m.Stage == wire.AnnouncementTaken {
		b.board.Confirm(m.Denial)
	}
	if d := b.announced[m.Denial].denial; d != nil || b.denials.Get(m.Denial) != nil {
		if m.Stage == wire.AnnouncementWanted && d != nil && p.Link.Backlog() <= maxUnread {
			p.Link.SendFirst(wire.Encode(&wire.Announced{Decree: wire.Decree{Denial: *d}}))
		}
		return
	}
	waits := m.Stage == wire.AnnouncementFetching && b.inDepot(p)
	if m.Stage != wire.AnnouncementHeld && !waits || !b.board.Wants(&p.Peer, m.Denial) {
		return
	}
	r := b.involve(p, m.Denial)
	switch {
	case r == nil:
		return
	case waits:
		b.tellToWait(r, p)
	case !slices.Contains(r.holders, p):
		r.holders = append(r.holders, p)
	}
	b.chase(r)
}

// involve returns an announcement, unless a link has had its share of them.
func (b *announcer) involve(p *peer, id trust.Hash) *announcement {
	r, now := b.announcements[id], b.env.Uptime()
	if r != nil && r.done {
		return nil
	} else if r != nil && slices.Contains(r.involved, p) {
		return r
	} else if p.announcements >= maxAnnouncements || p.announcements >= strangersAnnouncements && !p.Standing() && !p.Chosen && !b.inAuthority(p) {
		return nil
	} else if r == nil {
		r = &announcement{id: id, since: now, luck: b.drawLuck()}
		b.announcements[id] = r
		b.expire(r)
	}
	p.announcements, r.involved = p.announcements+1, append(r.involved, p)
	return r
}

// expire forgets an announcement, unless its denial is still crossing a slow line.
func (b *announcer) expire(r *announcement) {
	b.env.After(downloadLimit, func() {
		if now := b.env.Uptime(); !r.done && b.full() && now-r.toldAt < longestStall && now-r.since < longestDownload/2 {
			b.expire(r)
			return
		}
		delete(b.announcements, r.id)
		r.end()
	})
}

// end gives the links their places back.
func (r *announcement) end() {
	for _, p := range r.involved {
		p.announcements--
	}
	r.done, r.involved = true, nil
}

// chase asks one more holder, unless the last is answering.
func (b *announcer) chase(r *announcement) {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.holders = slices.DeleteFunc(r.holders, func(p *peer) bool { return b.byLink[p.Link] != p })
	if r.done || len(r.holders)+len(r.asked) == 0 {
		return
	}
	now, next := b.env.Uptime(), comingEvery
	// A denial cannot be taken back, so the depot is told of each copy that is still arriving.
	arriving := slices.ContainsFunc(r.asked, func(p *peer) bool {
		return (p.Chosen || b.inAuthority(p)) && b.crosses(p) && b.byLink[p.Link] == p && arrives(p.Link)
	})
	if arriving {
		b.tellToWait(r, nil)
	}
	if len(r.holders) > 0 && !b.answers(r) && (!arriving || !b.leavesLineTo(r)) {
		best := slices.MaxFunc(r.holders, func(p, q *peer) int { return b.nearness(p) - b.nearness(q) })
		if wait := r.since + b.patience(r, best) - now; wait > 0 {
			next = wait
		} else {
			r.asked, r.askedAt, r.holders = append(r.asked, best), now, slices.DeleteFunc(r.holders, func(p *peer) bool { return p == best })
			best.Link.SendFirst(wire.Encode(&wire.Announcement{Denial: r.id, Stage: wire.AnnouncementWanted}))
			if !b.inDepot(best) && (best.Chosen || b.inAuthority(best)) {
				b.tellToWait(r, nil)
			}
		}
	}
	r.timer = b.env.After(next, func() { b.chase(r) })
}

// leavesLineTo reports whether a full line carries only the copy that is on its way. As with blocks, a head gives that downloadLimit.
func (b *announcer) leavesLineTo(r *announcement) bool {
	return b.full() && (b.rank > 0 || b.env.Uptime()-r.since < downloadLimit)
}

// givenUpAt is when a full line is free again, if no more word comes. A fetcher goes on telling while its copy stalls.
// The second root's replica is asked last, since replicas may withhold together.
func (r *announcement) givenUpAt(holder *peer) time.Duration {
	if holder.Follow != 0 {
		return r.toldAt + passedOverFor + spread
	}
	return r.toldAt + passedOverFor + r.luck
}

// answers reports whether the last holder to be asked is still waited for.
func (b *announcer) answers(r *announcement) bool {
	last, waited := len(r.asked)-1, b.env.Uptime()-r.askedAt
	return last >= 0 && (waited < comingLife || progresses(r.asked[last].Link) && waited <= announcementLimit<<min(last, 3))
}

// patience is how long after the first word of an announcement a holder may be asked.
func (b *announcer) patience(r *announcement, holder *peer) time.Duration {
	hasParent := b.hasParent()
	switch {
	case b.isServer(), b.inDepot(holder), holder.Follow != 0 && !hasParent:
		return 0
	case r.fetched && b.leavesLineTo(r) && b.env.Uptime() < r.givenUpAt(holder):
		return r.givenUpAt(holder) - r.since
	case !r.fetched && !hasParent:
		return rootFirst
	case holder.Contact || !holder.Standing() && !b.inAuthority(holder) && !holder.Chosen: // as much of the depot may have
		if r.fetched {
			return r.toldAt - r.since + passedOverFor + b.doubtSpread(float64(r.luck)/float64(spread))
		}
		return comingLife + r.luck + b.RankWait()
	case !r.fetched && holder.Follow != 0:
		return comingLife
	case !r.fetched:
		return comingLife + r.luck
	}
	usual := max(comingLife+r.luck, r.fetchedAt-r.since+passedOverFor)
	if holder.Follow != 0 {
		usual = passedOverFor
	}
	if !hasParent || r.toldAt == r.fetchedAt {
		return usual
	}
	// Bytes are still arriving. If that is a lie, the denial's block gets round it sooner.
	return max(usual, min(r.toldAt-r.since+passedOverFor+r.luck, downloadLimit/2+b.doubtSpread(float64(r.luck)/float64(spread))))
}

// nearness puts the depot first, and links that this node chose before those of strangers, who can claim anything.
func (b *announcer) nearness(p *peer) (nearness int) {
	for _, merit := range []bool{b.inDepot(p), p.Chosen || b.inAuthority(p), p.Follow != 0} {
		if nearness *= 2; merit {
			nearness++
		}
	}
	return nearness
}

func (b *announcer) tellToWait(r *announcement, from *peer) {
	now := b.env.Uptime()
	if r.fetched && now < r.toldAt+comingEvery/2 || b.isServer() {
		return
	}
	b.noteDenialWord()
	if r.toldAt = now; !r.fetched {
		r.fetched, r.fetchedAt = true, now
	}
	frame := wire.Encode(&wire.Announcement{Denial: r.id, Stage: wire.AnnouncementFetching})
	for _, p := range b.peers {
		if p != from && b.inDepot(p) {
			p.Link.SendFirst(frame)
		}
	}
}

// arrived ends the announcement of a denial, also of one that was no news.
func (b *announcer) arrived(d *trust.Denial) {
	if len(b.announcements) > 0 && d.Kind != trust.DenySingleSigner {
		if r := b.announcements[d.ID()]; r != nil {
			r.end()
		}
	}
}
