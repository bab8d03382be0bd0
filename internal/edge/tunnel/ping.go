package tunnel

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// A Tunnel's pings are ICMP echoes whose data is this mark and a number.
// Tunnels answer them themselves, whatever their Device is. Ping's numbers are
// odd, and a probe's is the time at which it left.
const (
	echoSummary = "meshlock"
	echoSize    = header.ICMPv4MinimumSize + len(echoSummary) + 8
)

type ping struct {
	to       netip.Addr
	answered chan struct{}
}

// Ping sends one ICMP echo through the tunnel and waits for the reply. The
// time includes first contact, if that was needed.
func (t *Tunnel) Ping(ctx context.Context, to netip.Addr) (time.Duration, error) {
	if !trust.MeshPrefix.Contains(to) {
		return 0, fmt.Errorf("%s is not a mesh address", to)
	}
	number, p := rand.Uint64()|1, ping{to, make(chan struct{})}
	t.mu.Lock()
	from, closed := t.address, t.closed
	if t.pings == nil {
		t.pings = map[uint64]ping{}
	}
	t.pings[number] = p
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.pings, number)
	}()
	switch {
	case closed:
		return 0, ErrClosed
	case !from.IsValid():
		return 0, errors.New("this machine has no mesh address yet")
	case to == from:
		return 0, fmt.Errorf("%s is this machine", to)
	}

	start := time.Now()
	t.route([][]byte{echoRequest(from, to, number)})
	select {
	case <-p.answered:
		return time.Since(start), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("no reply from %s: %w", to, ctx.Err())
	}
}

// pingAgain is the time between the echoes of KeepPinging.
const pingAgain = 250 * time.Millisecond

// KeepPinging is Ping with echoes that follow each other until one is answered, since a peer's rotation can lose any. The time is that echo's.
func (t *Tunnel) KeepPinging(ctx context.Context, to netip.Addr) (time.Duration, error) {
	type result struct {
		roundTrip time.Duration
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for first := make(chan result, 1); ; {
		go func() {
			roundTrip, err := t.Ping(ctx, to)
			select {
			case first <- result{roundTrip, err}:
			default:
			}
		}()
		select {
		case r := <-first:
			return r.roundTrip, r.err
		case <-time.After(pingAgain):
		}
	}
}

// flushFor is the longest that a closing Tunnel waits for a peer.
const flushFor = 250 * time.Millisecond

// flush waits for what the device has sent since a moment, by pinging behind it.
func (t *Tunnel) flush(since time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), flushFor)
	defer cancel()
	var pings sync.WaitGroup
	defer pings.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.peers {
		if r.sent.After(since) {
			pings.Go(func() { _, _ = t.Ping(ctx, r.address) }) // a peer that misses it finds out by its own probes
		}
	}
}

func echoRequest(from, to netip.Addr, number uint64) []byte {
	return identifiedEcho(from, to, 0, number)
}

func identifiedEcho(from, to netip.Addr, ident uint16, number uint64) []byte {
	message := append(make([]byte, header.ICMPv4MinimumSize, echoSize), echoSummary...)
	header.ICMPv4(message).SetIdent(ident)
	return echo(from, to, header.ICMPv4Echo, binary.BigEndian.AppendUint64(message, number))
}

func echo(from, to netip.Addr, kind header.ICMPv4Type, message []byte) []byte {
	packet, body := newPacket(from, to, header.ICMPv4ProtocolNumber, len(message))
	copy(body, message)
	icmp := header.ICMPv4(body)
	icmp.SetType(kind)
	icmp.SetChecksum(header.ICMPv4Checksum(icmp, 0))
	return packet
}

// ownEcho returns nil unless a packet is a Tunnel's ping or its reply.
func ownEcho(packet []byte) header.ICMPv4 {
	size := len(packet) - header.IPv4MinimumSize
	if size != echoSize && size != offerSize {
		return nil
	}
	icmp := header.ICMPv4(bodyOf(packet, header.ICMPv4ProtocolNumber))
	if len(icmp) != size || size == offerSize && icmp.Ident() != offerIdent || !bytes.HasPrefix(icmp.Payload(), []byte(echoSummary)) {
		return nil
	}
	return icmp
}

// takeEcho handles a packet from a peer if it is a Tunnel's ping or its reply.
func (t *Tunnel) takeEcho(r *route, packet []byte) bool {
	icmp := ownEcho(packet)
	if icmp == nil {
		return false
	}
	if len(icmp) == offerSize {
		if icmp.Type() == header.ICMPv4Echo {
			t.reportOffer(r, offer(icmp))
		} else {
			t.noteDeclined(r)
		}
		return true
	}
	number := binary.BigEndian.Uint64(icmp[echoSize-8:])
	if icmp.Type() == header.ICMPv4EchoReply {
		r.keepAliveNow()
	}
	if icmp.Type() == header.ICMPv4Echo {
		if number == hailNumber {
			t.reportHail(r)
		} else if icmp.Ident() == wordIdent {
			t.reportWord(r, number)
		}
		if r.share.queued() < maxQueued+minQueued { // a flood for the peer leaves room for this
			t.enqueue(r, echo(t.address, r.address, header.ICMPv4EchoReply, icmp))
		}
	} else if p := t.pings[number]; icmp.Type() == header.ICMPv4EchoReply && p.to == r.address {
		delete(t.pings, number)
		close(p.answered)
	} else if sent := time.Duration(number); icmp.Type() == header.ICMPv4EchoReply && number%2 == 0 && sent > r.added.Sub(t.began) {
		r.measured = time.Now()
		r.roundTrip = max(0, r.measured.Sub(t.began)-sent)
	}
	return true
}
