package circuit

import (
	"net/netip"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
)

// KeepAlive is how often a path carries something, so that a NAT keeps its mapping.
const KeepAlive = 15 * time.Second

// UDPProofLife is how long a datagram that has got through shows that later silence is no lack of UDP.
const UDPProofLife = 5 * time.Minute

// Knocks are firstKnockGap apart at first. The gap doubles up to KeepAlive.
const firstKnockGap = 250 * time.Millisecond

// knocks moves an end's datagrams from its link to UDP, once that has been shown to work both ways.
// Nothing moves them back: if UDP stops working, the peer goes silent and is called on a new circuit.
type knocks struct {
	end *end
	// to is unset if the relay has no UDP.
	to  netip.AddrPort
	tag lane.Tag
	key [32]byte

	// last is the latest knock, and answered says that its echo has come.
	last            lane.Knock
	answered, bound bool
	gap             time.Duration
	timer           node.Timer
}

func (k *knocks) start() {
	if k.to.IsValid() {
		k.gap = firstKnockGap
		k.timer = k.end.ends.After(0, k.send) // once the tunnel has the peer, and so an open socket
	}
}

func (k *knocks) stop() { stop(k.timer) }

func (k *knocks) send() {
	s := k.end.ends
	k.last.Tag, k.last.Number, k.answered = k.tag, k.last.Number+1, false
	s.cfg.Tunnel.Knock(k.to, k.last.Seal(&k.key))
	k.stop()
	k.timer = s.After(k.gap, k.send)
	k.gap = min(2*k.gap, KeepAlive)
}

func (k *knocks) echoed(datagram []byte) {
	e := k.end
	echo, genuine := lane.OpenKnock(datagram, &k.key)
	if !e.used || !genuine || !echo.Echo || echo.Number != k.last.Number || k.answered {
		return
	}
	k.answered = true
	if echo.Cookie != k.last.Cookie { // the relay sees this end at a new address
		k.last.Cookie = echo.Cookie
		k.send()
	} else if !k.bound {
		k.bound, k.gap = true, KeepAlive
		e.ends.setPaths(e.peer, e.ends.paths[e.peer])
	}
}
