package signer

import (
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
)

// A signer that takes a command while it is behind learns only afterwards of blocks that bear on the command.
// The blocks do not say whether they came before it or after. The other signers' stamps do.

// Missing stamps are asked for again after a pause that doubles from firstStampPause to lastStampPause.
const firstStampPause, lastStampPause = 250 * time.Millisecond, 8 * time.Second

// momentAt returns the moment at which the host's clock had a reading, in this run.
func (b *base) momentAt(reading time.Time) stampbook.Moment {
	now, known := b.networkTime()
	if !known {
		now = time.Time{}
	}
	return stampbook.MomentAt(b.env, reading, now)
}

// heightAt waits for a quorum, and then gives a height that was sealed by a moment. Known is the signer's own height then.
// The result covers all that was sealed over stampbook.Precision earlier, unless stamps are lost or too many clocks are wrong.
func (se *sealer) heightAt(moment stampbook.Moment, known uint64, done func(sealed uint64)) {
	orAgain := func(next func()) func(error) {
		return func(err error) {
			if err != nil {
				se.env.After(askEvery, func() { se.heightAt(moment, known, done) })
			} else {
				next()
			}
		}
	}
	se.ConfirmHead(holdingsInterval, orAgain(func() {
		se.AwaitTime(holdingsInterval, orAgain(func() {
			now, _ := se.networkTime()
			if then, dated := moment.NetworkTime(se.env, now); dated {
				se.awaitStamps(then, known, firstStampPause, done)
			} else {
				done(known)
			}
		}))
	}))
}

func (b *base) awaitStamps(t time.Time, from uint64, pause time.Duration, done func(sealed uint64)) {
	span, tight := b.stamps.At(t)
	if span.Exact() || span.Low == b.state().Height() || tight && pause > firstStampPause || pause > lastStampPause {
		done(span.Low)
		return
	}
	for _, link := range b.client.Links() {
		node.Send(link, &wire.GetStamps{From: max(from, span.Low)})
	}
	b.env.After(pause, func() { b.awaitStamps(t, from, 2*pause, done) })
}
