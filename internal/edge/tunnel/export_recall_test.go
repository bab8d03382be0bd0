package tunnel

import (
	"net/netip"
	"time"

	"github.com/tailscale/wireguard-go/device"
)

// PutOffSilence makes it seem that a peer's unanswered packet has yet to be sent, so that no timer reports the peer.
func (t *Tunnel) PutOffSilence(address netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.routes[address]
	r.asked, r.sent, r.reported = time.Now().Add(time.Hour), time.Now(), time.Time{}
}

func (t *Tunnel) TakeRecall(from netip.AddrPort, datagram []byte) { t.takeRecall(from, datagram) }

// TakeLost is the arrival of a packet of a session that the Tunnel never had. It reports whether that was taken for one.
func (t *Tunnel) TakeLost(from netip.AddrPort) bool {
	packet := make([]byte, device.MessageCookieReplySize)
	packet[0] = device.MessageTransportType
	return t.listen().recallSender(packet, &endpoint{to: from})
}

const MaxContactsOut = maxContactsOut
