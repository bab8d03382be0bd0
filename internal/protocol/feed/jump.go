package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// maxFillRest bounds the pause between two requests of a jump behind evidence, so that it keeps its turn at the source.
// Inside a depot a slow answer shows a busy source and no full uplink, and maxDepotRest applies.
const maxFillRest, maxDepotRest = time.Second, 100 * time.Millisecond

// A jump is a verified checkpoint whose roster is arriving, a run of pages at a time.
type jump struct {
	trail trust.Trail
	// blocks is how many it passes over. It is 0 while checkpoints are still arriving.
	blocks uint64
	// table is the checkpoint's roster below the page next, if the source is honest, and an older one from there on.
	table roster.Roster
	next  uint32
	// request is unset unless the source owes an answer.
	request wire.Message
}

// Jumping reports whether the roster of a verified newer head is arriving, or is about to be asked for.
func (pl *puller) Jumping() bool {
	return pl.env.Uptime() < pl.fillAt || slices.ContainsFunc(pl.peers, func(p *peer) bool { return p.jump != nil && p.jump.blocks > 0 })
}

// fillWaits reports whether a peer is not to be asked for a whole roster now. Behind evidence
// nothing waits for that, so traffic goes first, and one source that keeps sending is enough.
func (pl *puller) fillWaits(p *peer) bool {
	now := pl.env.Uptime()
	return far(pl.State().Height(), p.Height) && (now < pl.fillAt || pl.evidence != nil && slices.ContainsFunc(pl.peers, func(source *peer) bool {
		return source.jump != nil && pl.preferred(source) && now-max(source.askedAt, source.partAt) < hedgePagesAfter
	}))
}

// fillFromDepot asks one machine of the depot for the roster behind evidence, even if that has begun to come over the uplink.
func (pl *puller) fillFromDepot() {
	if pl.evidence == nil || pl.env.Uptime() < pl.fillAt {
		return
	}
	var best *peer
	for _, p := range pl.peers {
		switch {
		case !pl.inDepot(p) || !far(pl.State().Height(), p.Height):
		case p.asked:
			return
		case p.failures == 0 && (best == nil || p.Height > best.Height):
			best = p
		}
	}
	if best != nil {
		pl.askForMore(best)
	}
}

// takeAnswer handles part of a jump. A long one down the tree is bulk work, and goes
// behind the messages already read. A short one stands in for a wave whose blocks
// the source lacks, and a contact's has traffic waiting for it.
func (pl *puller) takeAnswer(p *peer, handle func(*peer)) {
	if p.Follow == 0 || !far(pl.State().Height(), p.Height) {
		handle(p)
	} else if p.asked && p.answersPosted < maxPipelined {
		p.answersPosted++
		pl.env.Post(func() {
			p.answersPosted--
			handle(p)
		})
	}
}

func (pl *puller) onCheckpoints(p *peer, m *wire.Checkpoints) {
	if !p.asked {
		return
	}
	if j := p.jump; j != nil && j.blocks > 0 {
		// The first answered a Pull that had been given up. The source serves the pages of this one.
		if trail, err := j.trail.Follow(pl.verifier, trust.Above(m.Checkpoints, j.trail.Height())); err == nil && j.next == 0 {
			j.trail = trail
		}
		return
	}
	own := pl.State()
	if p.jump == nil {
		p.jump = &jump{trail: own.Trail}
	}
	j, checkpoints := p.jump, trust.Above(m.Checkpoints, p.jump.trail.Height())
	if len(checkpoints) == 0 {
		pl.rest(p)
		pl.pulled(p)
		return
	}
	// The seals on the way to the evidence have been checked.
	if checked := pl.Sight().Back(checkpoints[len(checkpoints)-1].Header.Height); checked.Height() > j.trail.Height() && !p.parted {
		j.trail = checked
	}
	trail, err := j.trail.Follow(pl.verifier, trust.Above(checkpoints, j.trail.Height()))
	if err != nil {
		pl.failed(p, err)
		return
	}
	j.trail, p.Height = trail, max(p.Height, trail.Height())
	if m.More {
		pl.ask(p, &wire.Pull{After: trail.Height(), Mode: wire.PullCheckpoints})
		return
	}
	if p.parted && own.Precedes(&trail) {
		// Blocks did not fit although no run tells the two heads apart. Only blocks can settle that.
		p.parted = false
		pl.rest(p)
		pl.pulled(p)
		return
	}
	if err := pl.mayMoveTo(&trail, false); err != nil && trail.Height() > own.Height() {
		pl.failed(p, err)
		pl.pulled(p)
		return
	}
	j.blocks = trail.Height() - min(own.Height(), trail.Height())
	// The roster of a superseding branch may have fewer slots. It is then fetched whole.
	for _, start := range []roster.Roster{own.Roster, pl.guess} {
		if start.Slots() <= trail.Summary.Slots {
			j.table = start
		}
	}
	pl.continueJump(p, 0)
}

// cheapestRequest takes each block to have changed one entry, unless they are known to be large. Checksums pay once they are fewer bytes than the
// pages that differ, and until most of them differ. But they can match by chance, and only pages are exact.
func (j *jump) cheapestRequest(exact, large bool) wire.Message {
	held := j.table
	switch {
	case exact:
	case held.Pages() <= j.next:
		return &wire.PullRun{First: j.next}
	case large || j.blocks > uint64(held.Pages())/16 && j.blocks < uint64(held.Slots())/8:
		return &wire.PullChanges{First: j.next, Checksums: held.Checksums(j.next, wire.PagesPerPull)}
	}
	request := &wire.PullPages{First: j.next}
	for page := j.next; page < min(j.next+wire.PagesPerPull, held.Pages()); page++ {
		request.Held = append(request.Held, shortPageHash(held, page))
	}
	return request
}

// onRoster takes the answer to a request.
func (pl *puller) onRoster(p *peer, answer wire.Message) {
	j := p.jump
	if j == nil || j.request == nil {
		return
	}
	if err := j.take(answer); err != nil {
		pl.failed(p, err)
		return
	}
	var rest time.Duration
	if pl.evidence != nil && j.unfinished() {
		// It leaves the link idle for as long as it has used it.
		if rest = min(pl.env.Uptime()-p.askedAt, maxFillRest); pl.inDepot(p) {
			rest = min(rest, maxDepotRest)
		}
		if j.table.Slots() >= pl.guess.Slots() && j.trail.Height() > pl.State().Height() {
			pl.guess = j.table
		}
	}
	pl.continueJump(p, rest)
}

func (j *jump) unfinished() bool { return j.next < roster.PagesFor(j.trail.Summary.Slots) }

func (j *jump) take(answer wire.Message) error {
	slots, draft, err := j.trail.Summary.Slots, j.table.Edit(), roster.ErrBadPage
	count := min(wire.PagesPerPull, roster.PagesFor(slots)-j.next)
	end := min(slots, (j.next+count)*roster.PageSlots)
	switch m := answer.(type) {
	case *wire.Run:
		if _, asked := j.request.(*wire.PullRun); asked {
			err = draft.AppendRun(m.Run, count)
		}
	case *wire.Changes:
		err = draft.Apply(m.Changes, end)
	case *wire.Pages:
		if len(m.Pages) == int(count) {
			err = draft.SetPages(j.next, m.Pages)
		}
	}
	if err == nil {
		j.table, err = draft.FinishPages(max(end, j.table.Slots()))
	}
	j.next, j.request = j.next+count, nil
	return err
}

// continueJump asks for the next pages after a rest, or adopts the head once all are in.
func (pl *puller) continueJump(p *peer, rest time.Duration) {
	j := p.jump
	overtaken := j.trail.Height() <= pl.State().Height()
	switch {
	case overtaken || !j.unfinished():
		pl.endJump(p, overtaken)
	case rest > 0:
		p.askedAt = pl.env.Uptime()
		pl.env.After(rest, func() {
			if p.jump == j && pl.byLink[p.Link] == p {
				pl.continueJump(p, 0)
			}
		})
	default:
		j.request = j.cheapestRequest(p.misled, p.unreadable && pl.crosses(p))
		pl.ask(p, j.request)
	}
}

func (pl *puller) endJump(p *peer, overtaken bool) {
	j, revouched := p.jump, p.revouched
	p.asked, p.jump, p.unreadable, p.parted, p.revouched = false, nil, false, false, nil
	if !overtaken {
		next, err := j.trail.Complete(j.table.Edit())
		if p.misled = err != nil; !p.misled {
			if len(revouched) > 0 {
				pl.config.Revouches.KeepRevouched(next, revouched)
			}
			err = pl.head.advance(p, next, nil)
		} else {
			pl.guess = pl.State().Roster
		}
		if err != nil {
			pl.failed(p, err)
		}
	}
	pl.pulled(p)
}

func shortPageHash(r roster.Roster, page uint32) [16]byte {
	hash := r.PageHash(page)
	return [16]byte(hash[:])
}

// AskOwn asks every neighbour for this machine's credential.
func (pl *puller) AskOwn() {
	frame := wire.Encode(&wire.AskOwn{})
	for _, p := range pl.peers {
		p.askedOwn = true
		pl.send(p, frame)
	}
}

func (pl *puller) onRevouched(p *peer, m *wire.Revouched) {
	if pl.config.Revouches == nil {
		return
	}
	if p.asked && (p.jump == nil || p.jump.blocks == 0) {
		p.revouched = m.Credentials
	}
	if p.askedOwn {
		p.askedOwn = false
		pl.config.Revouches.KeepRevouched(pl.State(), m.Credentials)
	}
}
