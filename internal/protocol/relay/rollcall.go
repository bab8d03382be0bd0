package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
)

// A machine that has only its keys knows no address but the replicas', and they may be dead or
// lying. So each parent calls the children that do not follow it, and each root calls a root of the
// next depot. A call is a probe that wants no answer, so where all is well it costs a depot two datagrams.

const (
	// callEvery is the least time between calls to one machine.
	callEvery = 1500 * time.Millisecond
	// maxAnswers bounds the visits that calls can have under way. Forged calls can take all, so neighbours need none.
	maxAnswers = 3
)

// rollCall is a machine's state as one that calls, and as one that is called.
type rollCall struct {
	// empty is set until the machine has a roster.
	empty bool
	wards feed.Wards
	// foundAt is the membership that gave the wards, and reviewDue the earliest time to find them again.
	foundAt   membership
	reviewDue time.Duration
	timer     node.Timer

	answering []netip.AddrPort
	caller    uint32
	homing    node.Timer
}

// A membership changes whenever a machine comes or goes.
type membership struct{ admissions, machines uint64 }

func (c *rollCall) stop() {
	for _, timer := range []node.Timer{c.timer, c.homing} {
		if timer != nil {
			timer.Stop()
		}
	}
}

// startRollCall gives children that are starting too the time to come by themselves.
func (r *Relay) startRollCall() {
	c := &r.rollCall
	if c.empty = r.feed.State().Height() == 0; !c.empty && r.mayHaveWards() {
		c.timer = r.env.After(node.Jitter(r.env, callEvery/2, callEvery), r.call)
	}
}

// beginCalling follows a first roster at once, since the children may be as empty as this machine was.
func (r *Relay) beginCalling() {
	if r.rollCall.empty = r.feed.State().Height() == 0; !r.rollCall.empty && !r.main.stopped && r.mayHaveWards() {
		r.rollCall.timer = r.env.After(0, r.call)
	}
}

// mayHaveWards spares most machines reading the roster to find that they have none.
func (r *Relay) mayHaveWards() bool {
	if r.feed.Followers() > 0 {
		return true
	}
	if r.placedAt == 0 {
		return !r.main.hasParent()
	}
	return r.place.Rank < firstRanks
}

// reviewWards is for a machine that had none.
func (r *Relay) reviewWards() {
	if c := &r.rollCall; c.timer == nil && !c.empty && r.mayHaveWards() {
		r.call()
	}
}

func (r *Relay) call() {
	c, state := &r.rollCall, r.feed.State()
	if now := (membership{state.Summary.Admissions, uint64(state.Summary.Machines)}); now != c.foundAt && r.env.Uptime() >= c.reviewDue {
		c.wards, c.foundAt = feed.WardsOf(state.Roster, r.config.Slot, r.depot), now
		c.reviewDue = r.env.Uptime() + node.Jitter(r.env, reviewEvery/2, reviewEvery)
	}
	if c.timer = nil; !c.wards.Any() {
		return
	}
	c.timer = r.env.After(node.Jitter(r.env, callEvery, callEvery*4/3), r.call)
	aboveIsOff := r.place.Rank == 1 && r.side.current == nil || r.place.Rank == feed.Roots && (r.main.current == nil || r.main.current.replica)
	for _, address := range r.feed.Missing(c.wards, aboveIsOff && !r.config.Direct) {
		r.gossip.probe(address, true)
	}
}

// answerCall visits a caller for a first roster, if the replicas do not give the machine its place first.
// A second source would double the work of a fleet that starts empty.
func (r *Relay) answerCall(from netip.AddrPort) {
	c := &r.rollCall
	if len(c.answering) >= maxAnswers && !slices.Contains(r.config.Neighbours, from) || slices.Contains(c.answering, from) {
		return
	}
	c.answering = append(c.answering, from)
	done := func() {
		c.answering = slices.DeleteFunc(c.answering, func(other netip.AddrPort) bool { return other == from })
	}
	r.env.After(node.Jitter(r.env, grace/2, grace), func() {
		if !c.empty || r.main.stopped || r.main.hasParent() || r.feed.Jumping() {
			done()
			return
		}
		r.visitBeside(candidate{address: from.String(), beat: machineBeat}, done)
	})
}

// calledBy looks for a better parent if one machine of the depot keeps calling. Ranks shift as machines
// come and go, and the calls end only once this one has followed. A whole depot may be called at once, so it takes its time.
func (r *Relay) calledBy(slot uint32) {
	c, current := &r.rollCall, r.main.current
	again := c.caller == slot+1
	c.caller = slot + 1
	if !again || c.homing != nil || r.config.Direct || current == nil || current.address == r.machine(slot).address {
		return
	}
	c.homing = r.env.After(node.Jitter(r.env, reviewEvery/4, reviewEvery), func() {
		c.homing, c.caller = nil, 0
		r.main.search()
		r.side.search()
	})
}
