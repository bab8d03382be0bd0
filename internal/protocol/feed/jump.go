package feed

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A jump is a verified checkpoint whose roster is arriving.
type jump struct {
	trail trust.Trail
	base  *trust.State
	// draft is nil while checkpoints are still arriving.
	draft *roster.Draft
	form  form
	// next is the first page that has yet to come, and unasked the first not asked for.
	next, unasked uint32
}

// hurriedPulls is how many requests for pages are under way at once while traffic
// waits. Their answers stay within maxUnread, and hold a roster of 49,152 machines.
const hurriedPulls = 3

// A form is how a roster is fetched.
type form uint8

const (
	byPages form = iota
	byRuns
	byChanges
)

// Jumping reports whether the roster of a verified newer head is arriving.
func (pl *puller) Jumping() bool {
	return slices.ContainsFunc(pl.peers, func(p *peer) bool { return p.jump != nil && p.jump.draft != nil })
}

// takeAnswer handles part of a jump. A long one down the tree is bulk work, and goes
// behind the messages already read. A short one stands in for a wave whose blocks
// the source lacks, and a contact's has traffic waiting for it.
func (pl *puller) takeAnswer(p *peer, handle func(*peer)) {
	if own := pl.State().Height(); p.follow == 0 || own > 0 && p.height <= own+maxReplay {
		handle(p)
	} else if p.asked && !p.answerPosted {
		p.answerPosted = true
		pl.env.Post(func() {
			p.answerPosted = false
			handle(p)
		})
	}
}

func (pl *puller) onCheckpoints(p *peer, m *wire.Checkpoints) {
	if !p.asked || p.jump != nil && p.jump.draft != nil {
		return
	}
	if p.jump == nil {
		p.jump = &jump{trail: pl.State().Trail, base: pl.State()}
	}
	j, checkpoints := p.jump, m.Checkpoints
	for len(checkpoints) > 0 && checkpoints[0].Header.Height <= j.trail.Height() {
		checkpoints = checkpoints[1:]
	}
	if len(checkpoints) == 0 {
		pl.rest(p)
		pl.pulled(p)
		return
	}
	trail, err := j.trail.Follow(pl.verifier, checkpoints)
	if err != nil {
		pl.failed(p, err)
		return
	}
	j.trail, p.height = trail, max(p.height, trail.Height())
	if m.More {
		pl.ask(p, &wire.Pull{After: trail.Height(), Mode: wire.PullCheckpoints})
		return
	}
	if j.draft = j.base.Roster.Edit(); p.offered && !p.misled {
		j.form = j.cheapestForm()
	}
	pl.continueJump(p)
}

// cheapestForm takes each block to have changed one entry. Tags pay once they
// are fewer bytes than the pages that differ, and until most of them differ.
func (j *jump) cheapestForm() form {
	held, blocks := j.base.Roster, j.trail.Height()-j.base.Height()
	switch {
	case held.Slots() == 0:
		return byRuns
	case blocks > uint64(held.Pages())/16 && blocks < uint64(held.Slots())/8:
		return byChanges
	}
	return byPages
}

// onRoster takes the answer to a request.
func (pl *puller) onRoster(p *peer, answer wire.Message) {
	j := p.jump
	if j == nil || j.draft == nil {
		return
	}
	count := min(wire.PagesPerPull, roster.PagesFor(j.trail.Summary.Slots)-j.next)
	if err := j.take(answer, count); err != nil {
		pl.failed(p, err)
		return
	}
	j.next += count
	pl.continueJump(p)
}

func (j *jump) take(answer wire.Message, count uint32) error {
	switch m := answer.(type) {
	case *wire.Run:
		if j.form == byRuns {
			return j.draft.AppendRun(m.Run, count)
		}
	case *wire.Changes:
		if j.form == byChanges {
			// Entries beyond these pages answer a later request, so the source has dropped this one.
			return j.draft.Apply(m.Changes, min(j.trail.Summary.Slots, (j.next+count)*roster.PageSlots))
		}
	case *wire.Pages:
		if j.form == byPages && len(m.Pages) == int(count) {
			return j.setPages(m.Pages)
		}
	}
	return roster.ErrBadPage
}

func (j *jump) setPages(pages [][]byte) error {
	for i, page := range pages {
		if len(page) == 0 {
			continue
		}
		if err := j.draft.SetPage(j.next+uint32(i), page); err != nil {
			return err
		}
	}
	return nil
}

func (j *jump) request(first uint32) wire.Message {
	held := j.base.Roster
	if j.form == byRuns {
		return &wire.PullRun{First: first}
	}
	if j.form == byChanges {
		return &wire.PullChanges{First: first, Tags: held.Tags(first, wire.PagesPerPull)}
	}
	request := &wire.PullPages{First: first}
	for page := first; page < min(first+wire.PagesPerPull, held.Pages()); page++ {
		request.Held = append(request.Held, shortPageHash(held, page))
	}
	return request
}

// askForPages asks ahead only for a contact. A crowd that did so would fill its source's uplink.
func (pl *puller) askForPages(p *peer) {
	j, ahead := p.jump, uint32(1)
	if p.hurried {
		ahead = hurriedPulls
	}
	p.askedAt = pl.env.Uptime()
	for end := min(j.next+ahead*wire.PagesPerPull, roster.PagesFor(j.trail.Summary.Slots)); j.unasked < end; j.unasked += wire.PagesPerPull {
		pl.ask(p, j.request(j.unasked))
	}
}

// continueJump asks for the next pages, or adopts the head once all are in.
func (pl *puller) continueJump(p *peer) {
	j := p.jump
	overtaken := j.trail.Height() <= pl.State().Height()
	if !overtaken && j.next < roster.PagesFor(j.trail.Summary.Slots) {
		pl.askForPages(p)
		return
	}
	revouched := p.revouched
	p.asked, p.jump, p.unreadable, p.revouched = false, nil, false, nil
	if !overtaken {
		next, err := j.trail.Complete(j.draft)
		// Tags can match by chance, and entries do not show how wide their page is. Pages are exact.
		if p.misled = err != nil; !p.misled {
			if len(revouched) > 0 {
				pl.config.Revouches.KeepRevouched(next, revouched)
			}
			err = pl.head.advance(p, next, nil)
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
	if p.asked && (p.jump == nil || p.jump.draft == nil) {
		p.revouched = m.Credentials
	}
	if p.askedOwn {
		p.askedOwn = false
		pl.config.Revouches.KeepRevouched(pl.State(), m.Credentials)
	}
}
