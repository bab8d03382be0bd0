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
	// asker is its slot, if it asked for pages while it was a reader. A jump may end that before it has had its own.
	asker []uint32
	// endVotes are those that it has passed on for the end of this machine.
	endVotes []trust.Vote
}

// tellOutside sends the checkpoints above a height to one that has been a member or a server. A callee
// gets them if it lacks an epoch, since it may not know this machine's voucher.
func (l *link) tellOutside(after uint64, callee bool) {
	g, head := l.guard, l.guard.cfg.Head()
	if head == nil || after >= head.Height() || l.toldOut || l.toldEpochs == int(head.EpochAfter())+1 && g.cfg.Register == nil {
		return
	}
	var page *roster.Proof
	if g.cfg.Register != nil {
		if target, was := g.cfg.Register.Former(l.key); was {
			page, l.toldOut = new(head.Known.Prove(roster.Wants([]uint32{target.Slot}))), true
		}
	}
	_, wasSigner := head.Authority().Find(l.key)
	lacksEpoch := after < head.Opened().Header.Height
	if page == nil && (l.toldEpochs == int(head.EpochAfter())+1 || !wasSigner && !l.gone() && (!callee || !lacksEpoch) && !l.lacksReplicas(head, after)) {
		return
	}
	l.toldEpochs = int(head.EpochAfter()) + 1
	for after < head.Height() {
		m := wire.Outside{Checkpoints: feed.CheckpointsAfter(&head.Trail, after).Checkpoints}
		if after = m.Checkpoints[len(m.Checkpoints)-1].Header.Height; after == head.Height() {
			m.Page = page
		}
		node.Send(l.Link, &m)
	}
	if page == nil && l.gone() && g.cfg.Unrecorded != nil {
		g.cfg.Unrecorded(l, l.shown[0].Target()) // its slot is only its own word, so it gets no page
	}
}

// lacksReplicas reports whether the other end claims to be a machine, at a height that names other replicas. It may be one that only a server can recognise.
func (l *link) lacksReplicas(head *trust.Sight, height uint64) bool {
	then := head.Back(height)
	return len(l.shown) > 0 && height > 0 && !slices.Equal(then.Authority().Coordinators, head.Authority().Coordinators)
}

func (l *link) takeEndVote(vote trust.Vote) {
	g, head := l.guard, l.guard.cfg.Head()
	own := g.cfg.Own()
	if head == nil || len(own) == 0 || slices.ContainsFunc(l.endVotes, func(other trust.Vote) bool { return other.Signer == vote.Signer }) {
		return
	}
	trail, statement := l.furthest(head), wire.EndStatement(head.Network, own[0].Target())
	if trail.Authority().Weight(vote.Signer) == 0 || trail.Authority().CheckVote(g.verifier, statement, vote) != nil {
		return
	}
	if l.endVotes = append(l.endVotes, vote); trail.Authority().CheckQuorum(g.verifier, statement, l.endVotes) == nil {
		g.cfg.VotedOut(trail)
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
		if m.Page != nil && g.cfg.Shown != nil {
			g.cfg.Shown(base, m.Page) // it may prove an end at a checkpoint that is known already
		}
		return
	}
	trail, err := base.Follow(g.verifier, m.Checkpoints[first:])
	if err != nil || !head.Allows(&trail) {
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

// tellFront answers with the head, and one page at most: that of an asker which was proved in its slot. A machine whose credential
// is newer than its whole head shows its own to one that may be a member too, or two that cannot prove each other would both wait.
func (l *link) tellFront(m *wire.AskFront) {
	g, head := l.guard, l.guard.cfg.Head()
	if head == nil || l.Backlog() > maxWithheldBytes {
		return
	}
	slots := l.provedSlot(head)
	if slots == nil {
		slots, l.asker = l.asker, nil
	}
	if slots == nil && g.cfg.Own != nil {
		if own := g.cfg.Own(); len(own) > 0 && !head.Whole().Shows(&own[0]) && l.vouched() {
			slots = []uint32{own[0].Slot}
		}
	}
	node.Send(l.Link, feed.FrontOf(head, &wire.AskFront{After: m.After, Wants: roster.Wants(slots)}))
}

// provedSlot returns the other end's slot, if a checkpoint that is still held has it there, and otherwise nil.
func (l *link) provedSlot(head *trust.Sight) []uint32 {
	if l.standing.machine {
		return []uint32{l.standing.slot}
	}
	if i := slices.IndexFunc(l.shown, func(k trust.Credential) bool { return head.Showing(&k) != nil }); i >= 0 {
		return []uint32{l.shown[i].Slot}
	}
	return nil
}

// HandOver sends a machine that knows the epochs up to a height the page by which it is judged here.
// It may have missed its own rotation, or its end.
func HandOver(guarded node.Link, after, claimed uint64) {
	l, ok := guarded.(*link)
	if !ok {
		return
	}
	head := l.guard.cfg.Head()
	if slots := l.provedSlot(head); slots != nil {
		node.Send(l.Link, feed.FrontFor(head, slots, after, claimed))
	}
}
