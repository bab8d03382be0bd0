package main

import (
	"crypto/rand"
	mrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// These are the timers of package meet, on a path without delay.
const resendAfter, shortestLead, longestLead, busyLead = 200 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second, 10 * time.Second

var relayKey = sync.OnceValue(func() trust.PublicKey { return machine(fl.Real[real]).Credential.Identity })

// An attempt is one Call with its copies.
type attempt struct {
	*member
	outgoing *greeting.Outgoing
	replyKey [32]byte
	// request is the Call in its envelope for the relay.
	request []byte
	// receipted says that the relay has sent something back.
	receipted bool

	began, next time.Time
	wait        time.Duration
	copies      int
}

func (m *member) calleeFingerprint() [16]byte {
	if k := rotated.Load(); k != nil {
		return k.Fingerprint()
	}
	return m.callee.Credential.Fingerprint()
}

// call returns the Confirm once the callee has answered, or nil if another attempt is needed.
func (m *member) call() []byte {
	callee, own := m.calleeFingerprint(), &m.m.Credential
	a := &attempt{member: m, began: time.Now(), wait: resendAfter}
	a.outgoing = m.party.Call(greeting.Caller{Slot: own.Slot, Fingerprint: own.Fingerprint(), Since: 1}, callee)
	rand.Read(a.replyKey[:])
	for m.calleeFingerprint() == callee && time.Since(a.began) < busyLead {
		if !time.Now().Before(a.next) {
			a.transmit()
		}
		if confirm := a.take(m.receive(a.next)); confirm != nil {
			return confirm
		}
	}
	return nil
}

func (a *attempt) transmit() {
	if *relayed { // an agent seals each copy afresh
		a.request = a.party.SealRequest(&greeting.Request{Credential: a.m.Credential, Callee: a.callee.Credential.Slot, ReplyKey: a.replyKey, Datagram: a.outgoing.Call}, relayKey())
		if a.receipted {
			lane.MaxTag.Mark(a.request) // it needs no further receipt
		}
		a.send(relayAddress, a.request)
	} else {
		a.send(a.callee.Credential.Address, a.outgoing.Call)
	}
	if a.copies++; a.copies > 2 {
		a.wait = min(2*a.wait, max(4*resendAfter, time.Since(a.began)/4))
	}
	a.next = time.Now().Add(a.wait)
}

// take returns the Confirm if a datagram brings the Answer.
func (a *attempt) take(b []byte) []byte {
	a.receipted = a.receipted || lane.TypeOf(b) == lane.Reply
	if lane.TypeOf(b) == 0 || greeting.IDOf(b) != greeting.IDOf(a.outgoing.Call) {
		return nil
	}
	if a.tag = 0; *relayed {
		reply := greeting.OpenReply(b, &a.replyKey)
		if reply == nil {
			return nil
		}
		b, a.tag = reply.Datagram, reply.Tag
	}
	switch lane.TypeOf(b) {
	case lane.Decline:
		a.declined(a.outgoing.ReadDecline(b))
	case lane.Answer:
		return a.answered(b)
	}
	return nil
}

func (a *attempt) declined(reason greeting.Reason) {
	since := time.Since(a.began)
	if reason != greeting.Busy || *relayed && since > longestLead {
		a.wouldLink()
	}
	if reason == greeting.Busy {
		busy.Add(1)
		a.copies, a.wait = 0, resendAfter
		least, most := resendAfter/2, min(resendAfter+since, longestLead/2)
		if !*old && !*relayed {
			least, most = longestLead/2, longestLead
		}
		a.next = time.Now().Add(least + mrand.N(most-least))
	}
}

func (a *attempt) answered(answer []byte) []byte {
	theirs, channel := a.outgoing.ReadAnswer(answer)
	if channel == nil {
		return nil
	}
	if a.channel, a.via = channel, netip.AddrPortFrom(theirs.Address.Addr(), theirs.TunnelPort); *relayed {
		a.via = relayAddress
	}
	if a.key != theirs.Credential.NodeKey {
		a.key = theirs.Credential.NodeKey
		a.macs.Init(device.NoisePublicKey(a.key))
	}
	own := &a.m.Credential
	return channel.Confirm(&greeting.Greeting{Credential: *own, Summary: theirs.Summary, Denials: theirs.Denials, Address: own.Address, TunnelPort: uint16(*port), Relayed: *relayed})
}

func (m *member) connect() {
	for m.out = nil; m.out == nil; {
		called := time.Now()
		if confirm := m.call(); confirm != nil {
			contacts.Add(1)
			m.confirm(confirm, min(time.Since(called), resendAfter))
		}
	}
	m.alive = time.Now().Add(-mrand.N(10 * time.Second))
}

// confirm repeats the Confirm and WireGuard's initiation until there is a session, or an agent would call again.
func (m *member) confirm(confirm []byte, trip time.Duration) {
	m.post(confirm)
	m.initiate()
	start, pause, noted := time.Now(), max(50*time.Millisecond, trip*5/4), false
	again, confirmAgain, end := start.Add(pause), start.Add(resendAfter), start.Add(shortestLead)
	for m.out == nil && time.Now().Before(end) {
		if now := time.Now(); now.After(again) {
			pause *= 2
			again = now.Add(pause)
			m.post(m.initiation)
		} else if now.After(confirmAgain) {
			if confirmAgain = now.Add(max(resendAfter, now.Sub(start))); !noted {
				m.post(confirm)
			}
		}
		b := m.receive(slices.MinFunc([]time.Time{again, confirmAgain, end}, time.Time.Compare))
		if lane.TypeOf(b) == lane.Note {
			noted = m.takeNote(b) || noted
		} else if b != nil {
			m.open(b)
		}
	}
}

// takeNote reports whether the callee has let the caller in.
func (m *member) takeNote(datagram []byte) bool {
	note, _, fresh := m.channel.ReadNote(datagram)
	if fresh && note.Kind == greeting.Refused {
		refused.Add(1)
	}
	return fresh && note.Kind != greeting.Refused
}
