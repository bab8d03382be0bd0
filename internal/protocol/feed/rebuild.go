package feed

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A server with an old or empty disk replays millions of blocks. Three stages then work at once: the source reads one run,
// the run before that is verified beside the event loop, and the loop stores the one before that.
// The runs wait in the station's replays. They are consecutive, and all from one source.

// runsAhead is how many runs may wait to be verified or stored.
const runsAhead = 8

// A verifying is what the consecutive runs of one source share. Only the work beside the loop touches it.
type verifying struct {
	verifier trust.Verifier
	// tip is the state after the last run that was verified, which may have yet to become the head. It is nil once a run has failed.
	tip *trust.State
}

// replayAsServer is replayInTurn for a server, which replays at once unless it is far behind.
func (pl *puller) replayAsServer(p *peer, blocks []trust.SealedBlock) bool {
	run, own := replay{from: p, blocks: blocks}, pl.State().Height()
	switch waiting := len(pl.replays); {
	case waiting > 0: // blocks that do not continue those are pulled afterwards
		if last := pl.replays[waiting-1]; p == last.from && run.first() == last.last()+1 && waiting < runsAhead {
			pl.verifyRun(run, last.verifying)
		}
	case run.first() > own+1: // they were asked for ahead of a run that was then refused, or not at all
		pl.rest(p)
		return false
	case run.first() <= own || !run.isOneOfMany() || !pl.preferred(p):
		return pl.replayFrom(p, blocks)
	default:
		pl.verifyRun(run, &verifying{tip: pl.State()})
	}
	return true
}

func (r replay) first() uint64 { return r.blocks[0].Header.Height }
func (r replay) last() uint64  { return r.blocks[len(r.blocks)-1].Header.Height }

func (r replay) isOneOfMany() bool {
	return len(r.blocks) > smallGap && r.from.Height > r.last()+maxReplay
}

// askAhead asks for the blocks after the last run that has come, if there is room for them.
func (pl *puller) askAhead(last replay) {
	if p := last.from; len(pl.replays) < runsAhead && last.isOneOfMany() && !p.asked && p.Attached() && pl.env.Uptime() >= p.restUntil {
		p.askedAfter = last.last()
		pl.ask(p, &wire.Pull{After: p.askedAfter, Mode: wire.PullBlocks})
	}
}

// verifyRun adds a run to those that wait, and replays it beside the loop once they have been.
func (pl *puller) verifyRun(run replay, v *verifying) {
	run.verifying = v
	pl.replays = append(pl.replays, run)
	pl.askAhead(run)
	var (
		base, next *trust.State
		applied    []trust.Applied
	)
	pl.env.Apart(func() {
		base = v.tip
		if base != nil {
			next, applied, _ = base.Replay(&v.verifier, run.blocks) // takeRun finds the error again
			v.tip = next
		}
	}, func() {
		if len(pl.replays) > 0 && pl.replays[0].verifying == v {
			pl.takeRun(base, next, applied)
		}
	})
}

// takeRun stores the first run, which led from one state to the next, or to nil if it is false. If that fails it gives up the other runs too.
func (pl *puller) takeRun(base, next *trust.State, applied []trust.Applied) {
	run, last := pl.replays[0], pl.replays[len(pl.replays)-1]
	pl.replays = slices.Delete(pl.replays, 0, 1)
	switch {
	case base != pl.State(): // the head has moved some other way
		pl.replays = nil
	case next == nil:
		pl.replays = nil
		pl.replayFrom(run.from, run.blocks) // which fails too, and looks for a fork
	default:
		pl.askAhead(last)
		if err := pl.head.advance(run.from, next, applied); err != nil {
			pl.replays = nil
			pl.failed(run.from, err)
		}
	}
	if len(pl.replays) == 0 {
		pl.pulled(run.from)
	}
}
