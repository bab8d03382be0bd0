package main

import (
	"cmp"
	"encoding/binary"
	mrand "math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"
)

// A protocol is one caller's tunnel.
type protocol interface {
	// connect returns once there is a session.
	connect()
	seal(packet []byte)
	// open returns the IP packet in a datagram, if any.
	open(datagram []byte) []byte
	// tick reports whether the session is lost.
	tick() (lost bool)
}

type caller struct {
	index    int
	address  netip.Addr
	own, to  netip.Addr
	in       chan []byte
	oob      []byte
	timer    *time.Timer
	p        protocol
	servedIn int64
	stream   atomic.Bool
	lastSeen atomic.Int64
	gap      atomic.Int64
	linked   bool

	// due is when it first calls, next when it pings, and unanswered the first ping since the last reply.
	due, next, unanswered time.Time
	established           bool
	// stalled is like unanswered, but lasts through new contacts.
	stalled time.Time
}

func (c *caller) send(to netip.AddrPort, b []byte) {
	_, _, _ = sockets[c.index%len(sockets)].WriteMsgUDPAddrPort(b, c.oob, to)
}

func (c *caller) receive(until time.Time) []byte {
	c.timer.Reset(time.Until(until))
	select {
	case b := <-c.in:
		return b
	case <-c.timer.C:
		return nil
	}
}

func sum(b []byte, s uint32) uint16 {
	for ; len(b) > 1; b = b[2:] {
		s += uint32(b[0])<<8 | uint32(b[1])
	}
	if len(b) == 1 {
		s += uint32(b[0]) << 8
	}
	for s>>16 != 0 {
		s = s&0xffff + s>>16
	}
	return ^uint16(s)
}

func (c *caller) ip(proto byte, body []byte) []byte {
	p := append(append([]byte{0x45, 0, 0, byte(20 + len(body)), 0, 0, 0x40, 0, 64, proto, 0, 0}, c.own.AsSlice()...), c.to.AsSlice()...)
	binary.BigEndian.PutUint16(p[10:], sum(p, 0))
	p = append(p, body...)
	if proto == 6 {
		binary.BigEndian.PutUint16(p[36:], sum(p[12:], uint32(6+len(body))))
	} else {
		binary.BigEndian.PutUint16(p[22:], sum(p[20:], 0))
	}
	return p
}

func (c *caller) ping() {
	sent.Add(1)
	c.p.seal(c.ip(1, binary.BigEndian.AppendUint64([]byte{8, 0, 0, 0, 0x12, 0x34, 0, 1}, uint64(time.Since(began)))))
}

func (c *caller) tcp(flags byte, seq, ack uint32) {
	h := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0x80, 0, 9000 >> 8, 9000 & 255}, seq), ack)
	c.p.seal(c.ip(6, append(h, 0x50, flags, 0xff, 0xff, 0, 0, 0, 0)))
}

// An agent probes a peer that has not answered, and after a silence makes a new contact.
const silence, probe = 1500 * time.Millisecond, 500 * time.Millisecond

func (c *caller) run() {
	time.Sleep(time.Until(c.due))
	for {
		c.p.connect()
		c.next, c.unanswered = time.Now(), time.Time{}
		for c.unanswered.IsZero() || time.Since(c.unanswered) < silence || c.stream.Load() {
			c.pingIfDue()
			b := c.receive(time.Now().Add(min(5*time.Second, time.Until(c.next))))
			if b != nil {
				c.take(c.p.open(b))
			}
			if c.p.tick() {
				c.stalled = cmp.Or(c.stalled, time.Now())
				break
			}
		}
	}
}

func (c *caller) pingIfDue() {
	now := time.Now()
	if now.Before(c.next) {
		return
	}
	if c.ping(); c.unanswered.IsZero() {
		c.unanswered, c.stalled = now, cmp.Or(c.stalled, now)
	}
	if *useTCP && !c.established {
		c.tcp(syn, 1, 0)
	}
	if c.next = now.Add(probe); c.stream.Load() {
		c.next = now.Add(time.Millisecond)
	}
}

const (
	icmp, tcp              = 1, 6
	echoReply, echoRequest = 0, 8
	syn, ack               = 0x02, 0x10
)

func (c *caller) take(p []byte) {
	if len(p) < 28 {
		return
	}
	switch p = p[:min(len(p), int(binary.BigEndian.Uint16(p[2:])))]; {
	case p[9] == tcp && p[33] == syn|ack:
		c.established = true
		c.tcp(ack, 2, binary.BigEndian.Uint32(p[24:])+1)
	case p[9] == icmp && p[20] == echoRequest:
		asked.Add(1)
		p[20], p[22], p[23] = echoReply, 0, 0
		c.p.seal(c.ip(icmp, p[20:]))
	case p[9] == icmp && p[20] == echoReply && len(p) == 36:
		c.replied(began.Add(time.Duration(binary.BigEndian.Uint64(p[28:]))))
	}
}

func (c *caller) replied(sentAt time.Time) {
	now := time.Now()
	replies.Add(1)
	c.unanswered = time.Time{}
	if last := c.lastSeen.Swap(now.UnixNano()); c.stream.Load() {
		c.gap.Store(max(c.gap.Load(), now.UnixNano()-last))
		if soon := now.Add(time.Millisecond); soon.Before(c.next) { // that ping left before the stream began
			c.next = soon
		}
		return
	}
	c.next = now.Add(cmp.Or(*every, time.Hour))
	mu.Lock()
	defer mu.Unlock()
	if !c.stalled.IsZero() && c.servedIn != 0 {
		longestStall = max(longestStall, now.Sub(c.stalled))
	}
	c.stalled = time.Time{}
	trips = append(trips, now.Sub(sentAt).Seconds()*1e3)
	if e := epoch.Load(); c.servedIn != e && !sentAt.Before(mark) {
		if c.servedIn == 0 && *every > 0 { // spreads the pings
			c.next = now.Add(mrand.N(*every))
		}
		c.servedIn, lastAt, waits = e, now, append(waits, min(now.Sub(c.due), now.Sub(mark)).Seconds()*1e3)
	}
}
