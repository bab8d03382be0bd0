package feed

import (
	"slices"

	"meshlock/internal/trust"
	"meshlock/internal/wire"
)

// toldNotices is the occasion on which a peer was last sent every notice. It
// may refuse some while it is behind, so its height is part of the occasion.
type toldNotices struct {
	digest trust.Hash
	height uint64
}

// Notices returns the notices in force. The caller only reads them.
func (f *Feed) Notices() *trust.Notices { return &f.notices }

// Notify verifies, enforces, stores and spreads a notice. One that is already
// known or settled is no error.
func (f *Feed) Notify(n trust.Notice) error {
	added, err := f.notices.Add(f.verifier, f.State(), n)
	if added {
		f.spread(nil, []trust.Notice{n})
	}
	return err
}

func (f *Feed) onNotices(from *peer, m *wire.Notices) {
	var news []trust.Notice
	for _, n := range m.Notices {
		// A refused notice may belong to another head. The marks will differ
		// until it is offered again or settled.
		if added, _ := f.notices.Add(f.verifier, f.State(), n); added {
			news = append(news, n)
		}
	}
	if len(news) > 0 {
		f.spread(from, news)
	}
}

func (f *Feed) spread(from *peer, news []trust.Notice) {
	f.noticesChanged()
	for _, frame := range noticeFrames(news) {
		for _, p := range f.peers {
			if p != from {
				f.send(p, frame)
			}
		}
	}
}

func (f *Feed) tellNotices(p *peer, height uint64) {
	occasion := toldNotices{f.notices.Digest(), height}
	if p.told == occasion {
		return
	}
	p.told = occasion
	for _, frame := range noticeFrames(f.notices.All()) {
		f.send(p, frame)
	}
}

// noticeFrames sends each large notice alone, so that every frame is within
// its limit. Pardons go first, so that what they lift never takes effect.
func noticeFrames(notices []trust.Notice) []wire.Frame {
	var frames []wire.Frame
	var lone []trust.Notice
	for _, n := range notices {
		if n.Kind == trust.NoticeRevoke {
			lone = append(lone, n)
		} else {
			frames = append(frames, wire.Encode(&wire.Notices{Notices: []trust.Notice{n}}))
		}
	}
	for batch := range slices.Chunk(lone, wire.MaxNotices) {
		frames = append(frames, wire.Encode(&wire.Notices{Notices: batch}))
	}
	return frames
}

func (f *Feed) noticesChanged() {
	f.saveNotices()
	if f.config.NoticesChanged != nil {
		f.config.NoticesChanged()
	}
}

func (f *Feed) saveNotices() {
	err := f.store.SaveNotices(f.notices.All())
	if err == nil {
		return
	}
	f.storeFailed(err)
	if f.noticeRetry == nil {
		f.noticeRetry = f.env.After(storeRetry, func() {
			f.noticeRetry = nil
			f.saveNotices()
		})
	}
}
