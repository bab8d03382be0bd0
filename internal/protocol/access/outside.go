package access

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// outside is what a link's ends have told each other while one may not read.
type outside struct {
	// toldEpochs is how many epochs the other end has been sent, and toldOut says that it has the proof that it is out.
	toldEpochs int
	toldOut    bool
	// trail is the newer head that it has shown, and signed says that a signer there has vouched for it, once that is checked.
	trail           *trust.Trail
	signed, checked bool
}

// tellOutside sends the checkpoints above a height to one that has been a member or a server. A callee
// gets them if it lacks an epoch, since it may not know this machine's voucher.
func (l *link) tellOutside(after uint64, callee bool) {
	g, head := l.guard, l.guard.cfg.Head()
	if head == nil || after >= head.Height() || l.toldOut || l.toldEpochs == len(head.Epochs) && g.cfg.Register == nil {
		return
	}
	var page *roster.Proof
	if g.cfg.Register != nil {
		if target, was := g.cfg.Register.Former(l.key); was {
			page, l.toldOut = new(head.Known.Prove(roster.Wants([]uint32{target.Slot}))), true
		}
	}
	_, wasSigner := head.Authority().Find(l.key)
	lacksEpoch := after < head.Epochs[len(head.Epochs)-1].Header.Height
	if page == nil && (l.toldEpochs == len(head.Epochs) || !wasSigner && !l.gone() && (!callee || !lacksEpoch)) {
		return
	}
	l.toldEpochs = len(head.Epochs)
	for after < head.Height() {
		m := wire.Outside{Checkpoints: feed.CheckpointsAfter(&head.Trail, after).Checkpoints}
		if after = m.Checkpoints[len(m.Checkpoints)-1].Header.Height; after == head.Height() {
			m.Page = page
		}
		node.Send(l.Link, &m)
	}
}

func (l *link) takeOutside(m *wire.Outside) {
	g, head := l.guard, l.guard.cfg.Head()
	if head == nil {
		return
	}
	base := l.furthest(head)
	first := slices.IndexFunc(m.Checkpoints, func(k trust.Checkpoint) bool { return k.Header.Height > base.Height() })
	if first < 0 {
		return
	}
	trail, err := base.Follow(g.verifier, m.Checkpoints[first:])
	if err != nil {
		return
	}
	l.trail, l.checked = &trail, false
	l.introduceToNewer()
	if g.cfg.Shown != nil {
		g.cfg.Shown(&trail, m.Page)
	}
}

func (l *link) furthest(head *trust.Sight) *trust.Trail {
	if l.trail != nil && l.trail.Height() > head.Height() {
		return l.trail
	}
	return &head.Trail
}

// vouched reports whether the other end may be a member that this node cannot prove yet, because
// it joined or rotated after the head, or its page has not come. A former machine can pose as one.
func (l *link) vouched() bool {
	head := l.guard.cfg.Head()
	if len(l.shown) == 0 || head == nil || l.gone() {
		return false
	}
	if !l.checked {
		signers := trust.Sight{Trail: *l.furthest(head)}
		l.checked, l.signed = true, signers.CheckSignatures(l.guard.verifier, &l.shown[0]) == nil
	}
	return l.signed
}

// introduceToNewer lets a machine pull from a caller that it can prove only afterwards.
func (l *link) introduceToNewer() {
	if !l.introduced && l.guard.cfg.Own != nil && l.vouched() {
		l.introduce()
	}
}

// tellFront answers with the head and no pages. A machine that lacks the asker's page
// adds its own, for two that each had only their own would wait for each other.
func (l *link) tellFront(m *wire.AskFront) {
	g, head := l.guard, l.guard.cfg.Head()
	if head == nil || l.Backlog() > maxWithheldBytes {
		return
	}
	var slots []uint32
	if g.cfg.Own != nil && l.unproved() && l.vouched() {
		for _, own := range g.cfg.Own() {
			slots = append(slots, own.Slot)
		}
	}
	node.Send(l.Link, &wire.Front{Checkpoints: feed.CheckpointsAfter(&head.Trail, m.After).Checkpoints, Proof: head.Known.Prove(roster.Wants(slots))})
}
