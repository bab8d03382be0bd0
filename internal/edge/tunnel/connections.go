package tunnel

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tailscale/wireguard-go/device"
)

// Connections is a Device that knows its programs' connections. Neither method is called on a packet's path.
type Connections interface {
	// Connected returns the mesh addresses with which a connection is open.
	Connected() []netip.Addr
	// Cut resets the connections with some ranges of mesh addresses. They send nothing after it has returned.
	Cut(gone ...netip.Prefix)
}

// A prodder is a Device whose connections may send no keep-alives of their own.
type prodder interface {
	// Prod has each connection with some addresses send a segment, which a peer that has lost it answers with a reset.
	Prod(addresses []netip.Addr)
}

// A program that waits for bytes sends nothing, and the other end may be unable to dial. So a machine pings
// each address with which it has a connection, whenever that has been quiet. The ping is traffic like any
// other: it keeps the peer and a NAT's mapping, finds out a restart, and asks for a peer that was removed.
const (
	keepEvery, quietFor = time.Second, 2500 * time.Millisecond
	// While programs get nothing from a peer, the pause grows to a quarter of that time. The longest lets a radio sleep, and no NAT forgets so soon.
	quietShare, longestQuiet = 4, 25 * time.Second
	// An address that does not answer is pinged after a tenth of the time for which it has not.
	longestKeepPause = time.Minute
	// The device is asked every askEvery, or less often if that takes over a routineShare of the time. With removals it gets one part in askShare.
	askEvery, routineShare, askShare = 3 * time.Second, 200, 20
	// streamAt is how many packets in a row, other than TCP's, count as a connection, until none has come for IdleAfter.
	streamAt = 16
	// A prod or its answer may be lost, so a new session brings this many, with pauses that double.
	mostProds, firstProdPause = 10, keepEvery / 8
)

// A kept address has an open connection.
type kept struct {
	heard, pinged time.Time
	// session is when the peer was added, as of the last look at which it had been heard.
	session time.Time
	// prodded is when its connections last were, and prods how often since that session began.
	prodded time.Time
	prods   int
	// seen is the last look that found the connection.
	seen time.Time
}

// isProdDue counts the prod if it is.
func (k *kept) isProdDue(now time.Time) bool {
	if k.prods == mostProds || now.Sub(k.prodded) < firstProdPause<<k.prods {
		return false
	}
	k.prodded, k.prods = now, k.prods+1
	return true
}

// keep runs until the Tunnel is closed. Linux walks all its sockets to list the connections, which takes milliseconds.
// So a Tunnel without connections or routes rests until it is stirred, since no connection opens without a packet.
func (t *Tunnel) keep() {
	ticks := time.NewTicker(keepEvery)
	defer ticks.Stop()
	var open []netip.Addr
	var due time.Time
	var resting bool
	for {
		var removal bool
		select {
		case <-t.closedDevice:
			return
		case <-t.removed:
			removal = true
		case <-t.stirred:
			if resting {
				ticks.Reset(keepEvery)
			}
			resting = false
			continue
		case <-ticks.C:
		}
		if began := time.Now(); removal || !began.Before(due) {
			open = t.connections.Connected()
			due = began.Add(min(max(askEvery, time.Since(began)*routineShare), longestQuiet))
			t.prod(t.pingQuiet(open, removal))
			if idle := t.isIdle(); idle && !resting {
				resting = true
				ticks.Reset(longestKeepPause)
			} else if !idle && resting {
				resting = false
				ticks.Reset(keepEvery)
			}
			time.Sleep(min(time.Since(began)*askShare, askEvery))
		} else {
			t.prod(t.pingQuiet(open, false))
		}
	}
}

func (t *Tunnel) isIdle() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.routes)+len(t.kept) == 0
}

// stir ends the rest of keep.
func (t *Tunnel) stir() {
	select {
	case t.stirred <- struct{}{}:
	default:
	}
}

func (t *Tunnel) prod(addresses []netip.Addr) {
	if device, ok := t.connections.(prodder); ok && len(addresses) > 0 {
		device.Prod(addresses)
	}
}

// pingQuiet pings those that are due. After a removal, those are only the ones without a peer.
// It returns the addresses to prod, which have a new session and so may have restarted.
func (t *Tunnel) pingQuiet(open []netip.Addr, removal bool) (renewed []netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept == nil {
		t.kept = map[netip.Addr]kept{}
	}
	now := time.Now()
	maps.DeleteFunc(t.streams, func(_ netip.Addr, seen time.Time) bool { return now.Sub(seen) >= t.config.IdleAfter })
	for _, address := range slices.AppendSeq(slices.Clip(open), maps.Keys(t.streams)) {
		k, known := t.kept[address]
		if k.seen.Equal(now) || !t.address.IsValid() {
			continue
		}
		if k.seen = now; !known {
			k.heard = now.Add(-quietFor)
		}
		r, pause := t.routes[address], quietFor
		if r != nil && !r.heard.IsZero() {
			if k.heard, pause = r.heard, t.pingPause(r); k.session != r.added {
				k.session, k.prodded, k.prods = r.added, time.Time{}, 0
			}
			if k.isProdDue(now) {
				renewed = append(renewed, address)
			}
		}
		quiet, busy := now.Sub(k.heard), r != nil && (removal || len(r.held) > 0)
		if !busy && quiet >= pause && now.Sub(k.pinged) >= min(quiet/10, longestKeepPause) {
			if k.pinged = now; pause > device.KeepaliveTimeout {
				r.keepAliveDue = true
			}
			t.routeTo(address, [][]byte{echoRequest(t.address, address, 0)}, now)
		}
		t.kept[address] = k
	}
	maps.DeleteFunc(t.kept, func(_ netip.Addr, k kept) bool { return !k.seen.Equal(now) })
	return renewed
}

// pingPause is how long a peer that has been heard may be quiet.
func (t *Tunnel) pingPause(r *route) time.Duration {
	unused := min(r.heard.Sub(r.added), r.heard.Sub(r.delivered))
	return max(quietFor, min(unused/quietShare, longestQuiet, t.config.IdleAfter/quietShare))
}

// PingEarly sends the rare pings now, while the machine's radio is awake for something else.
// Called more often than longestQuiet, it leaves neither end a reason to wake the radio for a connection.
// It reports whether the pings are all that any peer has lately carried.
func (t *Tunnel) PingEarly() (allQuiet bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	allQuiet = true
	for _, r := range t.peers {
		allQuiet = allQuiet && t.pingPause(r) > device.KeepaliveTimeout && time.Since(r.sent) > device.KeepaliveTimeout
	}
	for address := range t.kept {
		if r := t.routes[address]; r != nil && !r.heard.IsZero() && t.pingPause(r) > device.KeepaliveTimeout {
			r.keepAliveDue = true
			t.routeTo(address, [][]byte{echoRequest(t.address, address, 0)}, time.Now())
		}
	}
	return allQuiet
}

// keepAliveNow follows the reply to a ping. WireGuard would acknowledge that ten seconds later, and so halve the silence. It needs mu.
func (r *route) keepAliveNow() {
	if r.keepAliveDue {
		r.keepAliveDue = false
		go r.engine.sendKeepAlive(r.peer.Key)
	}
}

// noteRemoval has a removed peer asked for at once, if a connection needs it.
func (t *Tunnel) noteRemoval(address netip.Addr) {
	delete(t.kept, address)
	select {
	case t.removed <- struct{}{}:
	default:
	}
}

// noteStream counts a packet from a peer that no connection accounts for.
func (t *Tunnel) noteStream(r *route, now time.Time) {
	_, known := t.streams[r.address]
	if r.unprompted++; t.connections != nil && (known || r.unprompted >= streamAt) {
		t.streams[r.address] = now
	}
}

// Part ends what programs have with the machines at some mesh addresses, so that none of it reaches the next
// holder of one: held packets are dropped, and connections reset. No packet passes meanwhile. It does not block.
func (t *Tunnel) Part(gone netip.Prefix) {
	t.mu.Lock()
	defer t.mu.Unlock()
	addresses := []netip.Addr{gone.Addr()}
	if !gone.IsSingleIP() {
		addresses = slices.AppendSeq(slices.Collect(maps.Keys(t.routes)), maps.Keys(t.streams))
	}
	for _, address := range addresses {
		if !gone.Contains(address) {
			continue
		}
		delete(t.streams, address)
		if r := t.routes[address]; r != nil && r.admitted {
			t.dropHeld(r)
		} else if r != nil {
			t.forget(r)
		}
	}
	t.guards.forget(gone)
	if t.connections == nil {
		return
	}
	if t.parting = append(t.parting, gone); len(t.parting) == 1 {
		t.parted = make(chan struct{})
		go t.cut(t.parted)
	}
}

// AwaitParts returns once the connections of every earlier Part have been reset.
func (t *Tunnel) AwaitParts() {
	t.mu.Lock()
	parted := t.parted
	t.mu.Unlock()
	if parted != nil {
		<-parted
	}
}

func (t *Tunnel) cut(done chan<- struct{}) {
	defer close(done)
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.parting) > 0 {
		gone := slices.Clone(t.parting)
		t.mu.Unlock()
		t.connections.Cut(gone...)
		t.mu.Lock()
		t.parting = t.parting[len(gone):]
		for _, prefix := range gone {
			t.noteRemoval(prefix.Addr())
		}
	}
}

func (t *Tunnel) isParting(address netip.Addr) bool {
	return slices.ContainsFunc(t.parting, func(gone netip.Prefix) bool { return gone.Contains(address) })
}
