package feed

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A wire.Branch has only the end of a proof. If the branches parted before that, the receiver asks for the rest, from
// the genesis on, so that it keeps nothing unverified. It remembers the result, since many machines may show one branch.

// maxTracedBytes bounds the checkpoints of one branch that are not the node's own, since former signers
// can make up any number. With 12 signers it is about 25,000 changes of authority.
const maxTracedBytes = 64 << 20

// openedBy returns the first of some trails in which a head opened an epoch, or nil.
func openedBy(trails []*trust.Trail, head trust.Head) *trust.Trail {
	for _, trail := range trails {
		if back := trail.Back(head.Height); back.Head() == head {
			return trail
		}
	}
	return nil
}

func checkpointBytes(checkpoints []trust.Checkpoint) (size int) {
	for i := range checkpoints {
		size += len(codec.Encode(&checkpoints[i]))
	}
	return size
}

// nearestTrail returns the known trail that has the latest of some checkpoints. If none has any, it returns the node's own and false.
func (r *rivals) nearestTrail(checkpoints []trust.Checkpoint) (*trust.Trail, bool) {
	known := append([]*trust.Trail{&r.State().Trail}, r.traced...)
	for i := range slices.Backward(checkpoints) {
		if at := slices.IndexFunc(known, func(trail *trust.Trail) bool { return trail.Opens(&checkpoints[i]) }); at >= 0 {
			return known[at], true
		}
	}
	return known[0], false
}

// trace asks a peer for the way to a checkpoint, unless the peer is still answering.
func (r *rivals) trace(p *peer, until trust.Head) {
	if p.askedEpochs == nil || r.env.Uptime()-p.askedEpochsAt > fetchSilence && !p.Link.Arriving() {
		r.askEpochs(p, &wire.AskEpochs{Until: until})
	}
}

func (r *rivals) askEpochs(p *peer, m *wire.AskEpochs) {
	p.askedEpochs, p.askedEpochsAt = m, r.env.Uptime()
	r.send(p, wire.Encode(m))
}

func (r *rivals) onAskEpochs(p *peer, m *wire.AskEpochs) {
	shown := []*trust.Trail{&r.State().Trail}
	for _, rival := range r.held {
		shown = append(shown, &rival.Trail)
	}
	if r.anchor != nil {
		shown = append(shown, &r.anchor.Trail)
	}
	if r.stranded != nil {
		shown = append(shown, r.stranded)
	}
	switch trail := openedBy(shown, m.Until); {
	case trail == nil || p.Link.Backlog() > maxUnread:
	case m.From >= m.Until.Height:
		r.send(p, wire.Encode(branchOf(trail)))
	default:
		r.send(p, wire.Encode(&wire.Epochs{AskEpochs: *m, Checkpoints: CheckpointsAfter(trail, max(m.From, 1)-1).Checkpoints}))
	}
}

func (r *rivals) onEpochs(p *peer, m *wire.Epochs) {
	if p.askedEpochs == nil || *p.askedEpochs != m.AskEpochs {
		return
	}
	p.askedEpochs = nil
	base, _ := r.nearestTrail(m.Checkpoints)
	trail, err := base.Branch(r.verifier, m.Checkpoints)
	if err != nil || trail.Height() <= m.From || checkpointBytes(r.unshared(&trail)) > maxTracedBytes {
		return
	}
	r.remember(&trail)
	switch {
	case openedBy(r.traced, m.Until) != nil: // perhaps by way of another link
		p.badBranchUntil = 0
		r.send(p, wire.Encode(&wire.AskEpochs{Until: m.Until, From: m.Until.Height}))
	case trail.Height() < m.Until.Height:
		r.askEpochs(p, &wire.AskEpochs{Until: m.Until, From: trail.Height()})
	}
}

// unshared returns the checkpoints that opened a trail's epochs, and none of this node's.
func (r *rivals) unshared(trail *trust.Trail) []trust.Checkpoint {
	rest := trail.Epochs
	for len(rest) > 0 && r.State().Opens(&rest[0]) {
		rest = rest[1:]
	}
	return rest
}

// remember keeps a trail in place of those that it continues. The trails that the fewest
// current signers have sealed make room, so that a thief's cannot crowd out a true one.
func (r *rivals) remember(trail *trust.Trail) {
	includes := func(a, b *trust.Trail) bool { return a.Opens(b.Opened()) }
	if slices.ContainsFunc(r.traced, func(known *trust.Trail) bool { return includes(known, trail) }) {
		return
	}
	r.traced = slices.Insert(slices.DeleteFunc(r.traced, func(known *trust.Trail) bool { return includes(trail, known) }), 0, trail)
	backing := func(t *trust.Trail) int { return t.Backing(&t.SealedHeader, r.State().Authority()) }
	slices.SortStableFunc(r.traced, func(a, b *trust.Trail) int { return backing(b) - backing(a) })
	r.traced = slices.Delete(r.traced, min(len(r.traced), maxRivals), len(r.traced))
}
