package feed

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Two nodes whose heads do not fit together show each other their heads. A machine that so learns
// of a fork shows its head to the replicas too. A server fetches the roster of a rival head,
// and offers it to the other servers, because signers need it to supersede that branch.
// Nothing waits for any of this, so a holder that withholds its roster strands only itself.

const (
	// branchGap is the least time between two heads that are shown on one link, or that are verified from it.
	branchGap = time.Second
	// maxRivals bounds both the rival heads that a server holds, and those that it fetches from machines at once.
	maxRivals = 4
	// A fetch is given up for another once it has had no part for fetchSilence, or has lasted for fetchTurn.
	fetchSilence, fetchTurn = 5 * time.Second, 5 * time.Minute
	// strandedFor outlasts the pauses between a machine's showings of its head.
	strandedFor = 30 * time.Second
	// A snapshot may have snapshotSlotBytes for each slot, twice its proof as this node has that, and snapshotSlack besides.
	snapshotSlotBytes, snapshotSlack = 256, 8 << 20
)

// rivalry is what has passed on one link about branches.
type rivalry struct {
	// parted is set while the other end's log does not continue this node's. It is then asked for its whole proof.
	parted bool
	// showBranchAt is when it may next be shown this node's head.
	showBranchAt time.Duration
	// badBranchUntil is when its Branch is next verified, after one that proved nothing.
	badBranchUntil time.Duration
	// askedEpochs is unset unless it owes an answer to that.
	askedEpochs   *wire.AskEpochs
	askedEpochsAt time.Duration
	// questioned is the head whose ancestry it has been asked for, or nil.
	questioned *trust.Trail
}

// A rivalFetch is the snapshot of a verified rival head, as far as it has come from one source.
type rivalFetch struct {
	source         *peer
	trail          trust.Trail
	snapshot       []byte
	maxBytes       int
	began, heardAt time.Duration
}

// rivals is the part of a Feed that deals with other branches.
type rivals struct {
	*station
	// pullAgain asks the sources again.
	pullAgain func()
	// forget gives up the higher heads that have been disowned.
	forget func()

	// held are a server's rival heads, the highest first. Its own head supersedes none of them.
	held     []*trust.State
	fetches  []*rivalFetch
	offering bool
	// traced are the other branches whose earlier epochs the node has asked for.
	traced []*trust.Trail
	// disowned are chains of headers that go above a server's head, and begin after a block which its log lacks.
	disowned [][]trust.Header
	// foreign is a rival head that too few current signers have sealed, or nil.
	foreign *trust.Trail
	// stranded is a head that the log has superseded, and that a machine still showed at strandedAt.
	stranded   *trust.Trail
	strandedAt time.Duration

	// snapshot is that of the head named served, while others are fetching it.
	served   trust.Hash
	snapshot []byte
}

// Rivals returns the heads of other branches that a server holds with their rosters, and has yet to supersede. The highest is first.
func (r *rivals) Rivals() []*trust.State {
	r.held = slices.DeleteFunc(r.held, func(rival *trust.State) bool { return !r.awaitsHealing(&rival.Trail) })
	return r.held
}

// Branches returns those of the Rivals that are known to be of another branch. The rest are heads that machines have kept, and
// that may be the log's own, from before a recovery. A heal names those too, and ends whatever they had ended.
func (r *rivals) Branches() []*trust.State {
	return slices.DeleteFunc(slices.Clone(r.Rivals()), func(rival *trust.State) bool { return r.seemsOwn(&rival.Trail) })
}

func (r *rivals) seemsOwn(trail *trust.Trail) bool {
	standing := r.Standing(trail)
	return standing == supersede.Ancestor || standing == supersede.Unknown && trail.Precedes(&r.State().Trail)
}

// PartingOf says where one of the Rivals left the log.
func (r *rivals) PartingOf(rival *trust.State) supersede.Parting {
	return supersede.PartingOf(&r.State().Trail, &rival.Trail, r.Standing(&rival.Trail))
}

// Forked reports whether the node holds evidence of a fork that its head has not superseded. A superseded branch
// explains a rival block at any of its heights, unless a machine has shown a head that the log has yet to name.
func (f *Feed) Forked() bool { return f.Witness.Forked() || f.Fork() != nil && len(f.Branches()) > 0 }

// Foreign returns the height of a rival head that this server will not supersede, or 0. Too few of the current
// signers vouch for that head, so a thief may have made it up, to have machines revoked.
// It also names the signers that sealed the head, and reports nothing once they have all been removed as stolen.
func (r *rivals) Foreign() (height uint64, sealers []string) {
	if r.foreign != nil {
		sealers = supersede.Sealers(&r.State().Trail, r.foreign)
	}
	if len(sealers) == 0 {
		return 0, nil
	}
	return r.foreign.Height(), sealers
}

// Stranded returns a superseded head on which machines still are, or nil.
func (r *rivals) Stranded() *trust.Trail {
	if r.env.Uptime()-r.strandedAt > strandedFor {
		return nil
	}
	return r.stranded
}

// noteStranded passes a machine's head on to the other servers, since the leader must know of it.
func (r *rivals) noteStranded(from *peer, trail *trust.Trail, m *wire.Branch) {
	now, own := r.env.Uptime(), &r.State().Trail
	if !own.Supersedes(trail) || own.Reaches(trail.Pin()) || !supersede.Credible(own, trail) {
		return
	}
	if r.stranded != nil && now < r.strandedAt+branchGap {
		return
	}
	r.stranded, r.strandedAt = trail, now
	frame := wire.Encode(m)
	for _, p := range r.peers {
		if !r.inAuthority(from) && r.inAuthority(p) && p.Link.Backlog() < maxUnread {
			r.send(p, frame)
		}
	}
}

// awaitsHealing reports whether a machine at a head, or one that keeps it as its anchor, needs the log to name that head.
func (r *rivals) awaitsHealing(rival *trust.Trail) bool {
	own := &r.State().Trail
	switch ours, theirs := own.Lineage(), rival.Lineage(); {
	case rival.Height() == 0 || own.Healed().Names(rival.Head()) || own.SupersededBy(rival):
		return false
	case own.Supersedes(rival) && !rival.Precedes(own):
		return rival.SupersededBy(own) // only its run is superseded, and a machine that has moved on by that keeps it
	case lineage.Parted(ours, theirs) && len(lineage.Unsuperseded(ours, theirs)) > 0:
		return true
	default:
		unprovable := own.Authority().HasTickets() && rival.Height() < own.Height() && !own.Provable(rival.Height())
		return unprovable || r.Standing(rival) == supersede.Disowned
	}
}

// apart reports whether a peer's head and this node's are, or may be, on different branches.
func (r *rivals) apart(p *peer, trail *trust.Trail) bool {
	own := r.State()
	return lineage.Parted(own.Lineage(), trail.Lineage()) || r.Standing(trail) == supersede.Disowned || p.parted && trail.Height() > own.Height()
}

// BranchOf returns the message that shows a head.
func BranchOf(head *trust.State) *wire.Branch { return branchOf(&head.Trail) }

func branchOf(head *trust.Trail) *wire.Branch {
	proof := head.Proof()
	return &wire.Branch{Checkpoints: proof[max(0, len(proof)-wire.MaxBranchCheckpoints):]}
}

// showBranch sends this node's head to a peer that seems to be on another branch.
func (st *station) showBranch(p *peer) {
	if now := st.env.Uptime(); now >= p.showBranchAt && st.State().Height() > 0 {
		p.showBranchAt = now + branchGap
		st.send(p, wire.Encode(BranchOf(st.State())))
	}
}

func (r *rivals) onBranch(p *peer, m *wire.Branch) {
	now, own := r.env.Uptime(), r.State()
	if len(m.Checkpoints) == 0 || now < p.badBranchUntil || r.has(p, m.Checkpoints[len(m.Checkpoints)-1].Header.Hash()) {
		return
	}
	base, joins := r.nearestTrail(m.Checkpoints)
	trail, err := base.Branch(r.verifier, m.Checkpoints)
	if err != nil && !joins {
		r.trace(p, m.Checkpoints[0].Header.Head())
	}
	awaited := err == nil && r.isServer() && r.awaitsHealing(&trail)
	if err == nil && r.isServer() && !awaited {
		r.askAncestry(p, &trail)
	}
	if err != nil || !awaited && !r.apart(p, &trail) {
		p.badBranchUntil = now + branchGap
		return
	}
	switch {
	case !r.isServer() && own.SupersededBy(&trail):
		p.parted, p.Height, p.restUntil = true, max(p.Height, trail.Height()), 0
		r.pullAgain()
		if r.config.Superseded != nil {
			r.config.Superseded(&trail)
		}
		return
	case !r.isServer() && r.config.Parted != nil:
		r.config.Parted()
	case awaited:
		r.fetch(p, trail)
	case r.isServer():
		r.noteStranded(p, &trail, m)
	}
	if !r.isServer() || !r.inAuthority(p) {
		r.showBranch(p)
	}
}

// has reports whether another server's offer is of a head that this one holds.
func (r *rivals) has(p *peer, head trust.Hash) bool {
	return r.inAuthority(p) && slices.ContainsFunc(r.held, func(rival *trust.State) bool { return rival.Head().Hash == head })
}

func (r *rivals) fetch(p *peer, trail trust.Trail) {
	now := r.env.Uptime()
	if own, _ := r.ownHead(trail.Height()); own != trail.Head() && !supersede.Credible(&r.State().Trail, &trail) {
		if len(supersede.Sealers(&r.State().Trail, &trail)) > 0 && !r.seemsOwn(&trail) {
			r.foreign = &trail
		}
		return
	}
	r.fetches = slices.DeleteFunc(r.fetches, func(f *rivalFetch) bool {
		return r.byLink[f.source.Link] != f.source || now-f.heardAt > fetchSilence && !f.source.Link.Arriving() || now-f.began > fetchTurn
	})
	switch {
	case slices.ContainsFunc(r.Rivals(), func(rival *trust.State) bool { return trail.Precedes(&rival.Trail) }):
	case slices.ContainsFunc(r.fetches, func(f *rivalFetch) bool { return f.source.Link.Peer() == p.Link.Peer() }):
	case len(r.fetches) >= maxRivals && !r.inAuthority(p):
	default:
		maxBytes := snapshotSlotBytes*int(trail.Summary.Slots) + 2*checkpointBytes(trail.Epochs) + snapshotSlack
		r.fetches = append(r.fetches, &rivalFetch{source: p, trail: trail, maxBytes: maxBytes, began: now, heardAt: now})
		r.send(p, wire.Encode(&wire.AskBranch{Head: trail.Head().Hash}))
	}
}

func (r *rivals) onBranchPart(p *peer, m *wire.BranchPart) {
	at := slices.IndexFunc(r.fetches, func(f *rivalFetch) bool {
		return f.source == p && f.trail.Head().Hash == m.Head && uint64(len(f.snapshot)) == m.Offset
	})
	if at < 0 {
		return
	}
	f := r.fetches[at]
	f.snapshot, f.heardAt = append(f.snapshot, m.Data...), r.env.Uptime()
	if len(m.Data) == wire.BranchPartBytes && len(f.snapshot) <= f.maxBytes {
		r.send(p, wire.Encode(&wire.AskBranch{Head: m.Head, Offset: uint64(len(f.snapshot))}))
		return
	}
	r.fetches = slices.Delete(r.fetches, at, at+1)
	rival, err := trust.Restore(r.verifier, r.State().Network, f.snapshot, nil)
	if err != nil || rival.Head() != f.trail.Head() {
		p.badBranchUntil = r.env.Uptime() + maxRest
		return
	}
	r.hold(rival)
}

// hold keeps a rival head in place of its ancestors, whose revocations it has too.
func (r *rivals) hold(rival *trust.State) {
	if slices.ContainsFunc(r.Rivals(), func(held *trust.State) bool { return rival.Precedes(&held.Trail) }) {
		return
	}
	if !r.seemsOwn(&rival.Trail) {
		r.env.Log().Warn("a machine is on another branch of the log", "height", rival.Height(), "shared", r.PartingOf(rival).Likely)
	}
	r.held = append(slices.DeleteFunc(r.held, func(held *trust.State) bool { return held.Precedes(&rival.Trail) }), rival)
	slices.SortFunc(r.held, func(a, b *trust.State) int {
		ours, theirs := a.Head().Hash, b.Head().Hash
		return cmp.Or(cmp.Compare(b.Height(), a.Height()), slices.Compare(ours[:], theirs[:]))
	})
	r.held = r.held[:min(len(r.held), maxRivals)]
	if !r.offering {
		r.offer()
	}
}

// offer repeats the rival heads to the other servers, and to this one's role, until the log has superseded them.
func (r *rivals) offer() {
	if r.offering = len(r.Rivals()) > 0; !r.offering {
		return
	}
	r.env.After(branchGap, r.offer)
	for _, rival := range r.held {
		frame := wire.Encode(BranchOf(rival))
		for _, p := range r.peers {
			if r.inAuthority(p) && p.Link.Backlog() == 0 {
				r.send(p, frame)
			}
		}
	}
	if r.config.Parted != nil {
		r.config.Parted()
	}
}

func (r *rivals) onAskBranch(p *peer, m *wire.AskBranch) {
	if !r.inAuthority(p) || p.Link.Backlog() > maxUnread {
		return
	}
	if r.served != m.Head {
		heads := append([]*trust.State{r.State()}, r.held...)
		if r.anchor != nil {
			heads = append(heads, r.anchor.State)
		}
		at := slices.IndexFunc(heads, func(head *trust.State) bool { return head.Head().Hash == m.Head })
		if at < 0 {
			return
		}
		r.served, r.snapshot = m.Head, heads[at].Snapshot()
		r.env.After(fetchSilence, func() { r.served, r.snapshot = trust.Hash{}, nil })
	}
	rest := r.snapshot[min(m.Offset, uint64(len(r.snapshot))):]
	r.send(p, wire.Encode(&wire.BranchPart{AskBranch: *m, Data: rest[:min(len(rest), wire.BranchPartBytes)]}))
}
