package main

import (
	"encoding/binary"
	mrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// This is a caller's part in the callee's rotation, as in the product's tunnel/standby.go.

// changedOver counts the callers that had a session with the new key when their heads showed it, and dropped the others.
var changedOver, dropped atomic.Int64

// spreadHead has each caller's head show the callee's new key at some moment within a time.
func spreadHead(within time.Duration) {
	for _, c := range callers {
		time.AfterFunc(mrand.N(within+1), func() {
			c.p.(*member).headMoved.Store(true)
			c.in <- make([]byte, 16)
		})
	}
}

// takeOffer reports whether an IP packet offers the callee's next key, and shakes hands with that.
func (m *member) takeOffer(p []byte) bool {
	const ident, length, claimAt = 24, 36, 44
	var claim trust.Claim
	if *old || len(p) < claimAt+128 || p[9] != icmp || binary.BigEndian.Uint16(p[ident:]) != 2 ||
		codec.Decode(p[claimAt:][:binary.BigEndian.Uint64(p[length:])], &claim) != nil {
		return false
	}
	m.standby = &member{caller: m.caller, m: m.m, tag: m.tag, via: m.via, session: session{key: claim.NodeKey}}
	m.standby.macs.Init(device.NoisePublicKey(claim.NodeKey))
	m.standby.initiate()
	return true
}

// openStandby takes the response to that handshake, and confirms the session with a keep-alive.
func (m *member) openStandby(b []byte) {
	if s := m.standby; s != nil && s.out == nil && b[0] == device.MessageResponseType {
		if s.open(b); s.out != nil {
			s.seal(nil)
		}
	}
}

// followHead gives up the old key's session once the head has moved. It reports whether the caller needs a new contact.
func (m *member) followHead() bool {
	if !m.headMoved.Swap(false) || m.key == rotated.Load().NodeKey {
		return false
	}
	s := m.standby
	if m.standby = nil; s == nil || s.out == nil {
		dropped.Add(1)
		return true
	}
	changedOver.Add(1)
	m.session, m.next = s.session, time.Now()
	m.macs.Init(device.NoisePublicKey(m.key))
	return false
}
