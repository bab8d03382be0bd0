package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
)

// No session outlives a Tunnel, so no nonce can be used twice. The peers of the last one go on sending, and would
// take silentAfter to notice. So a new Tunnel answers a packet of a session that it never had with a recall.
//
// A recall looks like WireGuard's demand for a cookie, which relays pass on and older peers ignore. It names the session,
// and has zeros for a cookie. It proves only that its sender has seen that packet, and so only hastens the report of silence.

const (
	// recallFor is how long after its start a Tunnel knows which sessions are its own. Later callers are too few to make a rush.
	recallFor = 20 * time.Second
	// forgottenEvery is the least time between two reports to the agent.
	forgottenEvery = 20 * time.Millisecond
	// Recalls share the contacts' queue, and anybody can ask for them. None joins a queue of this length, and a peer's next packet asks again.
	maxAheadOfRecall = maxContactsOut / 32
)

type recalls struct {
	mu sync.Mutex
	// own has the numbers that this Tunnel has given its sessions.
	own      map[[4]byte]bool
	on       bool
	reported time.Time
}

// startRecalls watches the reserved port too, since WireGuard does not run before the first contact.
func (t *Tunnel) startRecalls(reserved sockets.PacketConn) {
	t.recalls.Store(&recalls{own: map[[4]byte]bool{}})
	_ = reserved.SetReadDeadline(time.Now().Add(recallFor)) // it fails only if closed
	time.AfterFunc(recallFor, func() { t.recalls.Store(nil) })
	go func() {
		for datagram := make([]byte, device.MessageCookieReplySize); ; {
			n, _, err := reserved.ReadFromUDPAddrPort(datagram)
			if err != nil {
				return
			}
			t.isOfLostSession(datagram[:n])
		}
	}()
}

// Recall tells the peers of the machine's last Tunnel to make new contacts, as their packets come. It is the answer to Events.Forgotten.
func (t *Tunnel) Recall() {
	if r := t.recalls.Load(); r != nil {
		t.Listen()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.on = true
	}
}

// noteSession takes a handshake message that is about to be sent.
func (t *Tunnel) noteSession(message []byte) {
	if r := t.recalls.Load(); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.own[[4]byte(index(message))] = true
	}
}

// isOfLostSession reports whether a datagram is to get a recall, which is never longer. Until Recall it tells the agent instead.
func (t *Tunnel) isOfLostSession(datagram []byte) bool {
	r := t.recalls.Load()
	if r == nil || len(datagram) < device.MessageCookieReplySize || datagram[0] != device.MessageTransportType {
		return false
	}
	r.mu.Lock()
	lost, on := !r.own[[4]byte(index(datagram))], r.on
	report := lost && !on && time.Since(r.reported) >= forgottenEvery
	if report {
		r.reported = time.Now()
	}
	r.mu.Unlock()
	if report {
		t.mu.Lock()
		tell := t.events.Forgotten
		t.mu.Unlock()
		if tell != nil {
			tell()
		}
	}
	return lost && on
}

// recallSender answers a datagram of a lost session on the way by which it came, and reports whether it is one.
func (b *pathBind) recallSender(datagram []byte, from conn.Endpoint) bool {
	if !b.tunnel.isOfLostSession(datagram) {
		return false
	} else if b.tunnel.unsent.Load() >= maxAheadOfRecall {
		return true
	}
	recall := make([]byte, device.MessageCookieReplySize)
	recall[0] = device.MessageCookieReplyType
	copy(index(recall), index(datagram))
	lane.TagOf(datagram).Mark(recall)
	b.tunnel.sendSoon(b, lane.Origin{From: addressOf(from), At: from.SrcIP()}, recall)
	return true
}

// sessionOf is never zero.
func sessionOf(datagram []byte) uint64 {
	return 1<<32 | uint64(binary.LittleEndian.Uint32(index(datagram)))
}

// takeRecall reports whether a demand for a cookie is a recall. It heeds one that names the session of an unanswered packet.
func (t *Tunnel) takeRecall(from netip.AddrPort, datagram []byte) bool {
	if slices.Max(datagram[8:]) != 0 {
		return false
	}
	t.mu.Lock()
	var silent func(netip.Addr)
	r := t.addedAt[from]
	if r != nil && !r.asked.IsZero() && r.session.Load() == sessionOf(datagram) {
		silent = t.remind(r, time.Now(), t.events.Silent)
	}
	t.mu.Unlock()
	if silent != nil {
		silent(r.address)
	}
	return true
}
