package feed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A board takes notices and spreads them.
type board struct {
	*station
	// hurry pulls what a link has.
	hurry     func(node.Link)
	offered   []offeredNotice
	noticedAt time.Duration
}

// toldNotices is the occasion on which a peer was last sent every notice. It
// may refuse some while it is behind, so its height is part of the occasion.
type toldNotices struct {
	digest trust.Hash
	height uint64
}

// Notify verifies, enforces, spreads and stores a notice. One that is already
// known or settled is no error.
func (b *board) Notify(n trust.Notice) error {
	added, err := b.notices.Add(b.verifier, b.State(), n)
	if added {
		b.noticesChanged([]offeredNotice{{Notice: n}})
	}
	return err
}

// RestoreNotices puts back notices that this node verified and stored earlier.
func (b *board) RestoreNotices(notices []trust.Notice) {
	if len(notices) > 0 {
		b.notices.Load(b.State(), notices)
		b.noticesChanged(nil)
	}
}

// NoticesAge is the time since a notice was last news.
func (b *board) NoticesAge() time.Duration { return b.env.Uptime() - b.noticedAt }

// An offeredNotice is one that a peer sent.
type offeredNotice struct {
	trust.Notice
	from *peer
}

// onNotices lets a burst gather, so that it is stored and passed on once.
// Only lone revocations are cheap enough for that, or come several to a frame.
func (b *board) onNotices(from *peer, m *wire.Notices) {
	dear := slices.ContainsFunc(m.Notices, func(n trust.Notice) bool { return n.Kind != trust.NoticeRevoke })
	if dear && len(m.Notices) > 1 {
		return
	}
	if len(b.offered) == 0 {
		b.env.Post(b.drainNotices)
	}
	for _, n := range m.Notices {
		b.offered = append(b.offered, offeredNotice{n, from})
	}
	if dear || len(b.offered) >= wire.MaxNotices {
		b.drainNotices()
	}
}

func (b *board) drainNotices() {
	var news []offeredNotice
	for _, offer := range b.offered {
		if offer.from.forger {
			continue
		}
		// A refused notice may belong to another head. The marks will differ
		// until it is offered again or settled.
		added, err := b.notices.Add(b.verifier, b.State(), offer.Notice)
		if offer.from.forger = errors.Is(err, trust.ErrBadSignature); added {
			news = append(news, offer)
			b.hurry(offer.from.link) // a head that it has may void the notice
		}
	}
	if b.offered = nil; len(news) > 0 {
		b.noticesChanged(news)
	}
}

// spread spares a peer the news only if all of it came from that peer.
func (b *board) spread(news []offeredNotice) {
	b.noticedAt = b.env.Uptime()
	from := news[0].from
	var notices []trust.Notice
	for _, offer := range news {
		if notices = append(notices, offer.Notice); offer.from != from {
			from = nil
		}
	}
	for _, frame := range noticeFrames(notices) {
		for _, p := range b.peers {
			if p != from {
				b.send(p, frame)
			}
		}
	}
}

func (b *board) tellNotices(p *peer, height uint64) {
	occasion := toldNotices{b.notices.Digest(), height}
	if p.told == occasion {
		return
	}
	p.told = occasion
	for _, frame := range noticeFrames(b.notices.All()) {
		b.send(p, frame)
	}
}

// noticeFrames sends each large notice alone, so that every frame is within
// its limit. Pardons go first, so that what they lift never takes effect, but
// after the revocations of later rounds, so that those leave no gap. The plain
// forms go last, where they are news only to older programs.
func noticeFrames(notices []trust.Notice) []wire.Frame {
	var others []wire.Frame
	var renewed, dated, plain []trust.Notice
	for _, n := range notices {
		switch {
		case n.Kind != trust.NoticeRevoke:
			others = append(others, batches([]trust.Notice{n})...)
			continue
		case n.Round > 0:
			renewed = append(renewed, n)
		case n.Extended():
			dated = append(dated, n)
		}
		plain = append(plain, n.Plain())
	}
	// Any start of the list is then in force as it is in the whole.
	slices.SortStableFunc(dated, func(a, b trust.Notice) int { return cmp.Compare(a.Issued, b.Issued) })
	return slices.Concat(batches(renewed), others, batches(dated), batches(plain))
}

// batches frames notices that are all extended, or of which none is.
func batches(notices []trust.Notice) (frames []wire.Frame) {
	for batch := range slices.Chunk(notices, wire.MaxNotices) {
		if batch[0].Extended() {
			frames = append(frames, wire.Encode(&wire.ExtendedNotices{Notices: batch}))
		} else {
			frames = append(frames, wire.Encode(&wire.Notices{Notices: batch}))
		}
	}
	return frames
}

// noticesChanged enforces them, passes on any news, and only then stores them.
func (b *board) noticesChanged(news []offeredNotice) {
	if b.config.NoticesChanged != nil {
		b.config.NoticesChanged()
	}
	if len(news) > 0 {
		b.spread(news)
	}
	if err := b.store.SaveNotices(b.notices.All()); err != nil {
		b.storeFailed(err)
	}
}
