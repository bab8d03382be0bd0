package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// This file turns manifests into offers for the scheduler, sends its requests, and takes the objects that it completes.

type offer = fetch.Offer[*peer]

// errUnwanted reports a manifest of something that this node has, or cannot use. That is no fault of the sender.
var errUnwanted = errors.New("the object is not wanted")

var errAbandoned = errors.New("the source has stopped answering")

func (pl *puller) onManifest(p *peer, m *wire.Manifest) {
	if m.Shared && !pl.takesShared(p, m) || m.Class != wire.ClassDenial && pl.isServer() {
		return
	}
	now := pl.env.Uptime()
	o := &offer{Manifest: m, Source: p, Way: pl.wayOf(p), Preferred: pl.preferred(p), RoundTrip: pl.freeTrip(p), Since: now}
	o.Queued = now < pl.queuedUntil
	if m.Shared {
		o.Way = fetch.Shared
	}
	switch err := pl.check(o); {
	case err == nil:
		pl.plan.Add(now, o)
		pl.pump()
	case !m.Shared && m.Class != wire.ClassDenial && !errors.Is(err, errUnwanted):
		pl.failed(p, err)
	}
}

// check verifies an offer's manifest, and fills in what the offer needs for its class.
func (pl *puller) check(o *offer) error {
	if err := fetch.CheckSizes(o.Manifest); err != nil {
		return err
	}
	var err error
	switch o.Class {
	case wire.ClassDenial:
		return pl.checkDenial(o)
	case wire.ClassBlocks:
		err = pl.checkBlocks(o)
	case wire.ClassPages:
		err = pl.checkPages(o)
	}
	if p := o.Source; err == nil && !o.Shared {
		p.asked, p.offer = false, o
		pl.noteAhead(p)
		o.Since = p.aheadSince
	}
	return err
}

func (pl *puller) checkBlocks(o *offer) error {
	p, own := o.Source, pl.State()
	o.Height = o.After.Height + uint64(len(o.Blocks))
	if !o.Shared && !pl.noteBlocksOffer(o) || o.Height <= own.Height() {
		return errUnwanted
	}
	blocks, err := fetch.Outlined(o.Manifest)
	if err != nil {
		return err
	}
	last := &trust.SealedHeader{Header: blocks[len(blocks)-1].Header, Seal: o.Seal}
	if o.Epoch != own.Authority().Epoch {
		return trust.ErrWrongEpoch
	}
	if err := own.CheckSeal(pl.verifier, last); err != nil {
		return err
	}
	if o.Way == fetch.Standby && !p.asked {
		o.NotBefore = o.Since + standbyGrace(p, pl.drawLuck(), pl.hasParent)
	}
	return nil
}

// noteBlocksOffer records what a source's own manifest says of that source, and reports whether the manifest can be used.
func (pl *puller) noteBlocksOffer(o *offer) bool {
	p, own := o.Source, pl.State().Height()
	p.Height, p.pushed = max(p.Height, o.Height), o.Height
	pl.pullSoon()
	if p.asked && p.jump == nil && o.After.Height == p.askedAfter && o.Height <= own {
		p.asked = false
		pl.pulled(p)
	} else if !p.asked && o.Height == own {
		pl.waves.Arrived()
	}
	return p.offer == nil && p.jump == nil && o.After.Height <= own && pl.env.Uptime() >= p.restUntil
}

func (pl *puller) onPiece(p *peer, piece *wire.Piece) {
	arrival, err := pl.plan.Receive(pl.env.Uptime(), p, piece)
	if err != nil {
		pl.offerFailed(arrival.Offer, err)
	} else if arrival.Chunk != nil && arrival.Offer.Crossing() {
		pl.shareChunk(p, arrival.Chunk)
	}
	pl.pump()
}

// pump takes the objects that are complete, and sends the requests that are due.
func (pl *puller) pump() {
	if len(pl.plan.Offers()) == 0 {
		return
	}
	for o := pl.plan.Complete(); o != nil; o = pl.plan.Complete() {
		pl.takeObject(o)
	}
	now := pl.env.Uptime()
	for o := pl.plan.Abandoned(now); o != nil; o = pl.plan.Abandoned(now) {
		if !o.Shared {
			pl.plan.Forget(o.Source)
		}
		pl.offerFailed(o, errAbandoned)
	}
	requests, wake := pl.plan.Next(now)
	var frames wire.Frame // those for one source share packets
	for i := range requests {
		frames = append(frames, wire.Encode(&requests[i].Get)...)
		if i+1 == len(requests) || requests[i+1].To != requests[i].To {
			pl.send(requests[i].To, frames)
			frames = nil
		}
	}
	pl.shareOffers()
	if slices.ContainsFunc(pl.plan.Offers(), func(o *offer) bool { return o.Way == fetch.Standby }) {
		pl.watchDepot()
	}
	if len(pl.plan.Offers()) > 0 {
		pl.wakeAt(wake)
	}
}

func (pl *puller) takeObject(o *offer) {
	pl.dropOffer(o)
	pl.noteWinner(o)
	switch o.Class {
	case wire.ClassDenial:
		pl.takeDenial(o)
	case wire.ClassBlocks:
		pl.takeBlocks(o)
	case wire.ClassPages:
		pl.takePages(o)
	}
}

// noteWinner keeps the next object from a followed source that another has just overtaken.
func (pl *puller) noteWinner(won *offer) {
	if won.Shared || !won.Crossing() || won.Class == wire.ClassDenial {
		return
	}
	for _, lost := range pl.plan.Offers() {
		if !lost.Shared && lost.Outpaced() && !won.Outpaced() {
			lost.Source.failures++
			won.Source.leadsUntil = pl.env.Uptime() + fetch.Limit
		}
	}
}

func (pl *puller) takeBlocks(o *offer) {
	blocks, _ := fetch.Outlined(o.Manifest) // it has been checked
	first := 0
	for i, outline := range o.Blocks {
		blocks[i].Body = o.Bytes(first, int(outline.Chunks))
		first += int(outline.Chunks)
	}
	if o.After.Height <= pl.State().Height() {
		pl.replayInTurn(o.Source, blocks)
	}
	pl.pullSoon()
}

func (pl *puller) dropOffer(o *offer) {
	pl.plan.Drop(pl.env.Uptime(), o)
	if o.Source.offer == o {
		o.Source.offer = nil
	}
	if o.Crossing() && !pl.isOpen(o.Name()) {
		for _, p := range pl.settled {
			p.knows = slices.DeleteFunc(p.knows, func(name wire.ObjectName) bool { return name == o.Name() })
		}
	}
}

func (pl *puller) offerFailed(o *offer, err error) {
	blameless := errors.Is(err, fetch.ErrGone) || errors.Is(err, errAbandoned)
	switch {
	case o.Source.offer != o:
		pl.dropOffer(o)
		if o.Class == wire.ClassDenial && !o.Shared && blameless {
			pl.askForDenial(o.Source, o.Denial)
		}
	case blameless:
		pl.rest(o.Source)
		pl.pullSoon()
	default:
		pl.failed(o.Source, err)
	}
}

// dropOffersOf follows the end of a link. A shared offer stays, since its chunks may come on another link.
func (pl *puller) dropOffersOf(p *peer) {
	for _, o := range pl.plan.Offers() {
		if o.Source == p && !o.Shared {
			pl.dropOffer(o)
			pl.pullSoon()
		}
	}
	pl.plan.Forget(p)
}

// dropOvertaken follows each new head.
func (pl *puller) dropOvertaken() {
	for _, o := range pl.plan.Offers() {
		if o.Class == wire.ClassDenial && pl.board.Wants(&o.Source.Peer, o.Denial) || o.Height > pl.State().Height() {
			continue
		}
		if p := o.Source; p.offer == o {
			p.jump = nil
			pl.pulled(p)
		}
		pl.dropOffer(o)
	}
	pl.plan.Advanced(pl.env.Uptime())
	if pl.timer != nil {
		pl.pullSoon()
	}
}

// outrun reports whether blocks cross the line too slowly to be worth finishing, while the log runs on.
// On a line that is full, a stream carries less than a busy log grows by. The entries that change are a fraction of that.
func (pl *puller) outrun(p *peer) bool {
	o := p.offer
	if o == nil || o.Class != wire.ClassBlocks || !o.Crossing() || p.Height <= o.Height+smallGap || pl.env.Uptime()-p.aheadSince < fetch.Limit/3 {
		return false
	}
	// The blocks beyond the offer are taken to be routine ones.
	const routineBytes = 600
	return pl.env.Uptime()-p.aheadSince+pl.plan.Left(o)+pl.plan.TimeFor(int(min(p.Height-o.Height, maxReplay))*routineBytes) > fetch.Limit
}

// wakeAt has pull run at some uptime, if that is not 0, and after fetch.Hedge at the latest.
// A timer that is late shows that the host is overloaded. Other nodes are then likely to be slow too, and get more time.
func (pl *puller) wakeAt(at time.Duration) {
	const lateFactor = 8
	now := pl.env.Uptime()
	if at == 0 || at > now+fetch.Hedge {
		at = now + fetch.Hedge
	}
	if pl.timer != nil && pl.timerAt <= at {
		return
	}
	if pl.timer != nil {
		pl.timer.Stop()
	}
	pl.timerAt = at
	pl.timer = pl.env.After(at-now, func() {
		pl.timer = nil
		pl.plan.Slack = min(max(pl.plan.Slack*3/4, lateFactor*(pl.env.Uptime()-at)), maxRest)
		pl.pull()
		if pl.timer == nil {
			pl.plan.Slack = 0
		}
	})
}
