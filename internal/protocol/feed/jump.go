package feed

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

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
func (st *station) Jumping() bool {
	return st.env.Uptime() < st.fillAt || slices.ContainsFunc(st.peers, func(p *peer) bool { return p.jump != nil && p.jump.blocks > 0 })
}

// fillFromDepot asks one machine of the depot for the roster behind evidence, even if that has begun to come over the uplink.
func (pl *puller) fillFromDepot() {
	if pl.evidence == nil || pl.env.Uptime() < pl.fillAt {
		return
	}
	var best *peer
	for _, p := range pl.settled {
		switch {
		case !far(pl.State().Height(), p.Height) || !pl.inDepot(p):
		case p.asked || p.offer != nil:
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
			pl.resume()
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
	if len(checkpoints) == 0 || pl.mayStillReplay(p, checkpoints[len(checkpoints)-1].Header.Height) {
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
	j.table = pl.baseFor(&trail)
	if done := pl.takeChanges(p); !done {
		pl.continueJump(p)
	}
}

// mayStillReplay reports whether a source's checkpoint is turned down because another source may have the blocks, which this one lacks.
// A jump verifies no update, and leaves the machine without blocks for its own followers.
func (pl *puller) mayStillReplay(p *peer, height uint64) bool {
	own := pl.State().Height()
	if far(own, height) || p.unreadable || p.parted || p.aheadSince == 0 || p.failures > 0 && p.Standing() {
		return false
	}
	waited := pl.env.Uptime() - p.aheadSince - pl.plan.Slack
	return waited < fetch.Limit/4 && slices.ContainsFunc(pl.settled, func(other *peer) bool {
		hasThem := other.Height > own && pl.env.Uptime() >= other.pullAt
		willPush := other.Follow != 0 && other.delivered > 0 && p.Follow == 0 && waited < fetch.Patience
		return other != p && other.Standing() && other.failures == 0 && (hasThem || willPush)
	})
}

// onRoster takes the answer to a request.
func (pl *puller) onRoster(p *peer, answer wire.Message) {
	j := p.jump
	if j == nil || j.request == nil {
		return
	}
	if m, is := answer.(*wire.Pages); is && len(m.Pages) == 0 { // it has dropped that head for a later pull, or its link is full
		pl.rest(p)
		pl.pullSoon()
		return
	}
	if err := j.take(answer); err != nil {
		pl.failed(p, err)
		return
	}
	if j.unfinished() && j.table.Slots() >= pl.guess.Slots() && j.trail.Height() > pl.State().Height() {
		pl.guess = j.table
	}
	pl.continueJump(p)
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

// continueJump asks for the next pages, or adopts the head once all are in.
func (pl *puller) continueJump(p *peer) {
	j := p.jump
	overtaken := j.trail.Height() <= pl.State().Height()
	if overtaken || !j.unfinished() {
		pl.endJump(p, overtaken)
		return
	}
	j.request = pl.nextRequest(p)
	pl.ask(p, j.request)
}

// nextRequest prefers chunks, which bring only the entries that have changed. An empty machine takes whole runs
// from its own depot, since those cost the least processor time.
func (pl *puller) nextRequest(p *peer) wire.Message {
	j := p.jump
	switch {
	case j.next == 0 && (pl.crosses(p) || j.table.Slots() > 0) && j.trail.Summary.Slots > roster.PageSlots:
		return &wire.PullManifest{}
	case j.table.Pages() <= j.next && !p.misled:
		return &wire.PullRun{First: j.next}
	}
	request := &wire.PullPages{First: j.next}
	for page := j.next; page < min(j.next+wire.PagesPerPull, j.table.Pages()); page++ {
		request.Held = append(request.Held, shortPageHash(j.table, page))
	}
	return request
}

// baseFor returns the roster from which a head's is the least to fetch.
// The roster of a superseding branch may have fewer slots. It is then fetched whole.
func (pl *puller) baseFor(head *trust.Trail) (base roster.Roster) {
	for _, start := range []roster.Roster{pl.State().Roster, pl.guess} {
		if start.Slots() <= head.Summary.Slots {
			base = start
		}
	}
	return base
}

func (pl *puller) checkPages(o *offer) error {
	own, j := pl.State(), o.Source.jump
	switch {
	case o.Shared:
		trail, err := own.Follow(pl.verifier, trust.Above(o.Checkpoints, own.Height()))
		if err != nil || trail.Height() <= own.Height() || pl.mayMoveTo(&trail, false) != nil {
			return errUnwanted
		}
		o.Trail = &trail
	case j == nil || j.request == nil:
		return errUnwanted
	case j.trail.Height() <= own.Height():
		pl.endJump(o.Source, true)
		return errUnwanted
	default:
		o.Trail, j.request = new(j.trail), nil
	}
	o.Height, o.Base = o.Trail.Height(), pl.baseFor(o.Trail)
	return fetch.CheckPages(o.Manifest, &o.Trail.Summary)
}

// takePages ends a jump. Shared pages only make the next jump free, since they come without the re-vouches.
func (pl *puller) takePages(o *offer) {
	draft, pages := o.Base.Edit(), make([][]byte, len(o.Chunks))
	for i := range pages {
		pages[i] = o.Chunk(i)
	}
	_ = draft.SetPages(0, pages) // each has been verified
	table, err := draft.FinishPages(o.Trail.Summary.Slots)
	switch p := o.Source; {
	case err != nil:
		pl.failed(p, err)
	case o.Shared:
		pl.guess = table
	default:
		p.jump.table = table
		pl.endJump(p, false)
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
			from := pl.State().Height()
			err = pl.head.advance(p, next, nil)
			if err == nil && len(revouched) == wire.MaxRevouched {
				pl.fetchVouches(p, from)
			}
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
