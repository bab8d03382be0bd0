package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica/group"
)

const (
	// A server counts as reachable for reachTicks after its last bytes. Its link is closed after silentTicks.
	reachTicks  = 2 * ticksPerSecond
	silentTicks = 5 * ticksPerSecond
	redialTicks = 2
	// maxLinksOfKey leaves room for a link that is dead but not yet known to be.
	maxLinksOfKey = 3
	// maxBacklog is the unsent bytes at which a link gets no more that can wait.
	maxBacklog = 4 << 20
)

// A role is what the head's authority says of a link's key.
type role uint8

const (
	roleStranger role = iota // machines too: nothing here needs to know them
	roleSigner
	roleReplica
)

// A conn is an open link.
type conn struct {
	link   node.Link
	key    trust.PublicKey
	serial uint64
	role   role
	signer trust.SignerID
	heard  int    // the last tick in which bytes came
	proved uint64 // the height of the last proof sent on it
	marked bool   // it has said what head it has
	closed bool
	opened time.Duration
	polled [16]byte // the nonce of the last poll for signers that it was sent
	// answered counts the parts of the canvass's answerQueue that a signer has had.
	answered int
	// boot is a replica's boot number, once it has given that. dialled is set if this end opened the link.
	boot    uint64
	dialled *target
	running *wire.Running
	// suspects are a signer's last wire.Suspects.
	suspects []trust.SignerID
	// health is its last word on itself, which came at healthAt. Until the first it is taken to be well.
	health   wire.Health
	healthAt time.Duration
	told     wire.Frame // the last of this replica's own
	// followsFrom is the last head from which it asked for the log, until that is judged. onLog is the verdict.
	followsFrom *wire.SyncSummary
	onLog       bool
	// toldStandby is the last wire.Standby that a signer was sent.
	toldStandby wire.Frame
	// head is the last that a replica has told, or nil. It was last told toldHead, in the tick toldHeadAt.
	head       *lineage.Head
	toldHead   trust.Head
	toldHeadAt int
	// compared is the last of its heads that was looked up in the ledger, which differs from it or not. Shared is the height of the last that matched.
	compared trust.Head
	differs  bool
	shared   uint64
	// wantsStamps is what it asked for as a stranger, or nil.
	wantsStamps *wire.GetStamps
}

func (c *conn) send(message wire.Message) {
	if !c.closed {
		node.Send(c.link, message)
	}
}

func (c *conn) congested() bool { return c.link.Backlog() > maxBacklog }

// A target is another replica, which this one dials while it has no link to it, or links to two runs of it.
type target struct {
	trust.Coordinator
	dialling node.Link
	dialled  int    // the tick
	boot     uint64 // of the last run that answered there
}

// links handles the events of all of a replica's links.
type links struct {
	r        *Replica
	conns    map[node.Link]*conn
	named    []*conn // those of signers and replicas, oldest first
	standby  []*conn // those of signers that the log does not name
	targets  []*target
	serial   uint64
	repeater *node.Repeater
	// epoch is the furthest by which the links were named.
	epoch uint32
}

func newLinks(r *Replica) *links {
	return &links{r: r, conns: map[node.Link]*conn{}, repeater: node.NewRepeater(r.env)}
}

// follow sets the replicas to link to, and gives every link its role anew.
func (l *links) follow(others []trust.Coordinator) {
	for _, t := range l.targets {
		t.stopDialling()
	}
	l.targets, l.named, l.epoch = nil, nil, l.r.feed.Furthest().Authority().Epoch
	for _, other := range others {
		if other.Key != l.r.cfg.Key {
			l.targets = append(l.targets, &target{Coordinator: other, dialled: -redialTicks})
		}
	}
	var promoted []*conn
	for _, c := range l.inOrder() {
		was := c.role
		l.name(c)
		if c.role != was && c.role == roleStranger {
			l.r.bulletins.Forget(c.link)
		} else if c.role != was {
			promoted = append(promoted, c)
		}
	}
	for _, c := range promoted {
		l.welcome(c)
	}
	l.dial()
}

// inOrder returns every open link, oldest first.
func (l *links) inOrder() []*conn {
	return slices.SortedFunc(maps.Values(l.conns), func(a, b *conn) int { return cmp.Compare(a.serial, b.serial) })
}

func (l *links) name(c *conn) {
	id, isSigner := signerOf(l.r.head().Authority(), c.key)
	if !isSigner { // while blocks are lost, it takes those that they added to approve a recovery
		id, isSigner = signerOf(l.r.feed.Furthest().Authority(), c.key)
	}
	switch {
	case slices.ContainsFunc(l.targets, func(t *target) bool { return t.Key == c.key }):
		c.role = roleReplica
	case isSigner:
		c.role, c.signer = roleSigner, id
	default:
		c.role = roleStranger
		return
	}
	l.named = append(l.named, c)
}

func signerOf(authority *trust.Authority, key trust.PublicKey) (trust.SignerID, bool) {
	id, found := authority.Find(key)
	return id, found && authority.Active(id) != nil && authority.Signers[id].SealingKey == key
}

func (l *links) dial() {
	for _, t := range l.targets {
		if l.linkTo(t.Key) != nil && !l.inDoubt(t.Key) || l.r.ticks < t.dialled+redialTicks {
			continue
		}
		if t.dialling == nil || t.dialling.Silence() > time.Duration(reachTicks)*tickInterval {
			t.stopDialling()
			t.dialling, t.dialled = l.r.env.Dial(t.Address, t.Key, l), l.r.ticks
		}
	}
}

func (t *target) stopDialling() {
	if t.dialling != nil {
		t.dialling.Close()
		t.dialling = nil
	}
}

func (l *links) dialEnded(link node.Link) *target {
	for _, t := range l.targets {
		if t.dialling == link {
			t.dialling = nil
			return t
		}
	}
	return nil
}

func (l *links) tick() {
	if l.r.feed.Furthest().Authority().Epoch != l.epoch {
		l.r.followAuthority()
	}
	for _, c := range slices.Clone(l.named) {
		if c.link.Arriving() && c.link.Silence() < time.Second {
			c.heard = l.r.ticks // a link is alive while bytes arrive, however long a frame takes
		}
		if l.r.ticks > c.heard+silentTicks {
			l.close(c)
		} else if c.role == roleReplica && l.r.ticks == c.heard+ticksPerSecond {
			c.send(&wire.Ping{}) // to one that does not know this replica, and sends it no heartbeats
		}
	}
	if l.r.ticks%twinWarningTicks == 0 && l.twins() != nil {
		l.r.env.Log().Warn("a second host runs a replica's key, and is not heard: stop it", "hosts", l.twins())
	}
	l.dial()
}

// Opened implements node.Handler.
func (l *links) Opened(link node.Link) {
	l.serial++
	c := &conn{link: link, key: link.Peer(), serial: l.serial, heard: l.r.ticks, opened: l.r.env.Uptime(), dialled: l.dialEnded(link)}
	l.conns[link] = c
	l.name(c)
	if c.role == roleStranger {
		l.r.pollMachine(c)
	} else {
		l.welcome(c)
	}
}

// welcome starts all that servers do on a link, whether it has opened with its role or the log has just given it one.
func (l *links) welcome(c *conn) {
	l.closeSurplus(c)
	l.r.beginStamps(c)
	l.r.bulletins.Greet(c.link)
	if c.role == roleReplica {
		l.r.tellHead(c)
		c.send(l.r.group.Presence())
		l.r.feed.Attach(c.link, feed.Upstream)
		l.r.replicaLinked(c.key)
	} else if l.r.reign != nil {
		l.r.reign.signerLinked(c.signer)
	}
	l.r.tellHealth(c)
}

// closeSurplus closes the oldest links of one run of a key. When two replicas have dialled
// each other, only the one with the lower key chooses, so both keep the same link.
func (l *links) closeSurplus(like *conn) {
	keep := maxLinksOfKey
	if like.boot != 0 && slices.Compare(l.r.cfg.Key[:], like.key[:]) < 0 {
		keep = 1
	}
	same := slices.DeleteFunc(slices.Clone(l.named), func(c *conn) bool { return c.key != like.key || c.boot != like.boot })
	for _, c := range same[:max(len(same)-keep, 0)] {
		l.close(c)
	}
}

// Received implements node.Handler.
func (l *links) Received(link node.Link, message wire.Message) {
	if c := l.conns[link]; c != nil {
		c.heard = l.r.ticks
		if presence, is := message.(*wire.Presence); is && c.role == roleReplica {
			l.noteBoot(c, presence.Boot)
		}
		if !c.closed {
			l.r.received(c, message)
		}
	}
}

// Closed implements node.Handler.
func (l *links) Closed(link node.Link, _ error) {
	l.dialEnded(link)
	c := l.conns[link]
	if c == nil {
		return
	}
	c.closed = true
	delete(l.conns, link)
	l.r.feed.Detach(link)
	if c.role != roleStranger {
		l.r.bulletins.Forget(link)
		l.named = slices.DeleteFunc(l.named, func(other *conn) bool { return other == c })
	}
	if c.role != roleReplica {
		return
	}
	if l.linkTo(c.key) == nil {
		l.r.group.Unlinked(c.key)
	} else {
		l.r.replicaLinked(c.key) // what was sent on the closed link may be lost
	}
}

func (l *links) close(c *conn) {
	c.link.Close()
	l.Closed(c.link, nil)
}

// sendToReplica lets the signs of life pass a block on a thin line.
func (l *links) sendToReplica(key trust.PublicKey, message wire.Message) {
	c := l.linkTo(key)
	if c == nil || c.role != roleReplica {
		return
	}
	l.r.tellHead(c)
	switch {
	case l.r.parted(c):
	case group.MayOvertake(message):
		c.link.SendFirst(wire.Encode(message))
	default:
		l.repeater.Send(c.link, wire.Encode(message))
	}
}

// sendToSigners skips a congested link. All that it sends is asked for again.
func (l *links) sendToSigners(message wire.Message, chosen func(*conn) bool) {
	frame := wire.Encode(message)
	l.toSigners(chosen, func(link node.Link) { link.Send(frame) })
}

func (l *links) toSigners(chosen func(*conn) bool, send func(node.Link)) {
	for _, c := range l.named {
		if c.role == roleSigner && chosen(c) && !c.congested() {
			send(c.link)
		}
	}
}

// servers returns the links of signers and replicas.
func (l *links) servers() (open []node.Link) {
	for _, c := range l.named {
		open = append(open, c.link)
	}
	return open
}

func everySigner(*conn) bool { return true }

// hears reports whether the other end was heard lately.
func (l *links) hears(c *conn) bool { return l.r.ticks <= c.heard+reachTicks }

// carrying reports whether something large is on its way to or from a signer.
func (l *links) carrying() bool {
	return slices.ContainsFunc(l.named, func(c *conn) bool {
		return c.role == roleSigner && l.hears(c) && (node.Busy(c.link) || c.link.Arriving())
	})
}
