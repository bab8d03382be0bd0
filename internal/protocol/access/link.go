package access

import (
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// maxWithheld and maxWithheldBytes bound the frames that wait for a link's other end to become a reader.
// The first has room for a burst of small denials, or a parent that is a block behind would hang up on all its newcomers.
const (
	maxWithheld      = 512
	maxWithheldBytes = 64 << 10
)

const notListed = "the log does not list this key"

var (
	errUnknown  = errors.New("the other end has not shown that it is a member")
	errOverflow = errors.New("too much was withheld before the other end became a member")
)

// A link is a node.Link that sends a reader everything, and others only what is for them.
type link struct {
	node.Link
	guard   *Guard
	handler node.Handler
	index   int

	key                              trust.PublicKey // zero until it is known
	dialled, opened, closed, waiting bool
	// introduced says that this end has sent an Introduce, and met that the other has.
	introduced, met bool
	// shown is what the other end has shown, until that has made it a reader.
	shown    []trust.Credential
	standing standing
	guests   []trust.PublicKey
	// encouraged is set once it has been sent a mark for being early.
	encouraged bool
	// foreign is set once it has submitted another's update while it was no reader.
	foreign bool

	// requests holds its latest of each kind, and withheld the frames for it.
	requests      []wire.Message
	withheld      []wire.Frame
	withheldBytes int
	overflowed    bool

	outside
}

func (l *link) Handle(h node.Handler) { l.handler = h }

func (l *link) Close() {
	l.Link.Close()
	l.end()
}

func (l *link) end() {
	if !l.closed {
		l.closed, l.requests, l.withheld = true, nil, nil
		l.guard.forget(l)
		if tell := l.guard.cfg.Parted; tell != nil && l.isMember() {
			tell(l, l.standing.slot)
		}
	}
}

func (l *link) hangUp(cause error) {
	l.Close()
	l.handler.Closed(l, cause)
}

func (l *link) Send(frame wire.Frame) {
	if l.passes(frame) {
		l.introduceDialler()
		l.Link.Send(frame)
	}
}

func (l *link) SendFirst(frame wire.Frame) {
	if l.passes(frame) {
		l.introduceDialler()
		l.Link.SendFirst(frame)
	}
}

// passes reports whether a frame may leave now. If not, it keeps the frame for later.
func (l *link) passes(frame wire.Frame) bool {
	if head := l.sendsBy(); head != nil && l.standing.reader && l.standing.yieldsTo(head) {
		l.judge(head)
		l.wait()
	}
	switch who := audiences[frame[0]]; {
	case l.standing.reader, who == callees && l.dialled, who == authors && !l.foreign:
		return true
	case wire.Kind(frame[0]) == kindHave && l.early():
		l.encouraged = true
		return true
	case who == everyone:
		if kind := wire.Kind(frame[0]); kind == kindPull || kind == kindAskFront {
			l.introduceToNewer()
		}
		return true
	}
	l.withhold(frame)
	return false
}

// sendsBy returns the head that frames are sent by. It lags by a wave, so a reader gets the block that ends it. For a
// server it lags by one block at most, since the wave of a node that catches up goes far beyond that block.
func (l *link) sendsBy() *trust.Sight {
	settled := l.guard.settled
	if settled != nil && !l.standing.machine {
		if head := l.guard.cfg.Head(); head != nil && head.Height() > settled.Height()+1 {
			return head
		}
	}
	return settled
}

func (l *link) withhold(frame wire.Frame) {
	switch last := len(l.withheld) - 1; {
	case l.closed, l.overflowed:
	case last >= 0 && frame[0] == l.withheld[last][0] && wire.Kind(frame[0]) == kindHave:
		l.withheld[last] = frame
	case len(l.withheld) == maxWithheld || l.withheldBytes+len(frame) > maxWithheldBytes:
		l.withheld, l.overflowed = nil, true
	default:
		l.withheld, l.withheldBytes = append(l.withheld, frame), l.withheldBytes+len(frame)
	}
}

// introduceDialler goes before a dialled link's first frame, or follows its handshake. Closing a link that has
// anything queued finishes its handshake, so an introduction that was queued with the dial would make every dial cost one.
func (l *link) introduceDialler() {
	if l.dialled && !l.introduced {
		l.introduce()
	}
}

func (l *link) introduce() {
	var m wire.Introduce
	if own := l.guard.cfg.Own; own != nil {
		m.Credentials = own()
	}
	l.introduced = true
	node.Send(l.Link, &m)
}

// wait has the link looked at again with each head, if its other end is no reader.
func (l *link) wait() {
	if !l.standing.reader && !l.waiting {
		l.waiting, l.guard.waiting = true, append(l.guard.waiting, l)
	}
}

// reconsider judges the link at the newest head, and lets go what has waited for that.
func (l *link) reconsider() {
	if l.closed {
		return
	}
	switch l.judge(l.guard.cfg.Head()); {
	case !l.standing.reader && l.encouraged && l.gone():
		l.hangUp(errUnknown)
	case !l.standing.reader:
		l.checked = l.signed // a new head may know its voucher
		l.wait()
	case l.overflowed:
		l.hangUp(errOverflow) // the next link starts afresh
	default:
		l.release()
	}
}

func (l *link) release() {
	if !l.introduced && l.guard.cfg.Own != nil {
		l.introduce()
	}
	frames, requests := l.withheld, l.requests
	l.shown, l.withheld, l.withheldBytes, l.requests, l.trail = nil, nil, 0, nil, nil
	for _, frame := range frames {
		l.Link.Send(frame)
	}
	for _, m := range requests {
		if !l.closed {
			l.handler.Received(l, m)
		}
	}
}

func (l *link) show(credentials []trust.Credential) {
	l.shown, l.signed = slices.DeleteFunc(credentials, func(k trust.Credential) bool {
		return k.Identity != l.key || l.guard.cfg.Ended != nil && l.guard.cfg.Ended(&k)
	}), false
	if l.reconsider(); l.unproved() && l.guard.cfg.Unproved != nil {
		l.guard.cfg.Unproved()
	}
}

func (l *link) hold(request wire.Message) {
	l.requests = append(slices.DeleteFunc(l.requests, func(m wire.Message) bool { return m.Kind() == request.Kind() }), request)
}

// fromOutsider returns what the role gets of a message from one that is no reader, if anything.
func (l *link) fromOutsider(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.Have:
		return l.outsidersSummary(m)
	case *wire.Pull:
		l.tellOutside(m.After, l.dialled)
	case *wire.AskFront:
		l.tellFront(m)
		return nil
	case *wire.Lookup:
		node.Send(l, &wire.Pushback{Tag: m.Tag, Reason: notListed})
		return nil
	case *wire.Join:
		if m.Request.Application.Identity != l.key {
			node.Send(l, &wire.Pushback{Tag: m.Tag, Reason: "a machine must ask for its own admission"})
			return nil
		}
	case *wire.Submit:
		l.foreign = l.foreign || m.Update.Machine.Identity != l.key && !l.isRemovedBy(&m.Update)
	}
	if isRequest(message) {
		l.hold(message)
		return nil
	}
	return message
}

// outsidersSummary passes on a mark without its wish to follow, and the other end gets none back, so it looks for
// another source. Only one that is early is kept waiting with signs of life. A machine hangs up on a follower
// that has shown nothing and offers nothing, so that it turns at once to a server, which may know its key.
func (l *link) outsidersSummary(m *wire.Have) wire.Message {
	if head := l.guard.cfg.Head(); m.Follow != 0 && !l.met && l.guard.cfg.Register == nil && (head == nil || m.Height <= head.Height()) {
		l.hangUp(errUnknown)
		return nil
	}
	l.tellOutside(m.Height, false)
	if l.hold(m); l.early() {
		return m
	}
	return &wire.Have{SyncSummary: m.SyncSummary}
}

// events is a link as the handler of the one that it wraps.
type events link

func (e *events) Opened(raw node.Link) {
	l := (*link)(e)
	l.key, l.opened = raw.Peer(), true
	l.introduceDialler()
	if l.reconsider(); !l.closed {
		l.handler.Opened(l)
	}
}

func (e *events) Received(_ node.Link, message wire.Message) {
	l := (*link)(e)
	switch m := message.(type) {
	case *wire.Introduce:
		l.met = true
		l.show(m.Credentials)
		return
	case *wire.Outside:
		l.takeOutside(m)
		return
	case *wire.EndVote:
		if l.guard.cfg.VotedOut != nil {
			l.takeEndVote(m.Vote)
			return
		}
	case *wire.Summons, *wire.RollAnswers:
		if l.standing.reader && l.guard.cfg.Roll != nil {
			l.guard.cfg.Roll(l, m)
		}
		return
	case *wire.Guests:
		l.sponsor(m.Keys)
		return
	case *wire.Hello:
		if !l.standing.reader && len(l.shown) == 0 {
			l.show([]trust.Credential{m.Credential})
		}
	case *wire.AskFront:
		if l.standing.machine && l.guard.cfg.Register == nil {
			l.asker = []uint32{l.standing.slot}
		}
	}
	if head := l.guard.cfg.Head(); head != nil && (l.standing.reader || head.Height() > l.standing.height) {
		l.reconsider()
	}
	if !l.closed && !l.standing.reader {
		message = l.fromOutsider(message)
	}
	if !l.closed && message != nil {
		l.handler.Received(l, message)
	}
}

func (e *events) Closed(_ node.Link, cause error) {
	l := (*link)(e)
	l.end()
	l.handler.Closed(l, cause)
}

func (l *link) sponsor(guests []trust.PublicKey) {
	g := l.guard
	if head := g.cfg.Head(); head == nil || g.cfg.Register == nil || !head.Authority().Lists(l.key) {
		return
	}
	if l.guests = guests; len(guests) > 0 && !slices.Contains(g.sponsors, l) {
		g.sponsors = append(g.sponsors, l)
	}
	g.Review()
}

// isRemovedBy reports whether an update is a change for the very epoch in which the other end stopped being a signer.
func (l *link) isRemovedBy(u *trust.Update) bool {
	head := l.guard.cfg.Head()
	if u.Change == nil || head == nil {
		return false
	}
	epoch := u.Change.Authority.Epoch
	return epoch > 0 && epoch <= head.EpochAfter() && head.OpeningOf(epoch-1).Summary.Authority.Lists(l.key) && !head.OpeningOf(epoch).Summary.Authority.Lists(l.key)
}
