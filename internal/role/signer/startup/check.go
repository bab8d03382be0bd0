// Package startup finds out whether a signer's head is the latest, after the signer has started or woken.
//
// Its disk may be an old one. If a quorum of signers has kept running, their roll call settles that, and
// this package has nothing to do. Signers that start together cannot vouch for each other, so each asks machines:
//
//	dialling.go  whom to dial of those that miss the poll, without filling a depot's line
//	inquiry.go   one visit to a machine
//	replicas.go  the poll that all signers share, which reaches depots behind NAT too
//	held.go      what this signer and the others remember having held
//	survey.go    the wider asking that comes before a recovery
//	status.go    the wait, in words
//
// A [Check] holds no key and casts no vote. It only says, through [Check.MachinesAgree], when the signer may begin.
package startup

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/wire"
)

const (
	// The signer tries to catch up at each tick, and machines are dialled in rounds.
	tick, round = 50 * time.Millisecond, 250 * time.Millisecond
	// LongestWait is how long signers that start together wait for silent depots, unless they were restored.
	LongestWait = 20 * time.Second
)

// Config is what a Check needs of its signer.
type Config struct {
	Verifier *trust.Verifier
	Ledger   *ledger.Ledger
	Feed     *feed.Feed
	Bridge   *recovery.Bridge
	// Key is the signer's public sealing key.
	Key trust.PublicKey
	// Replicas returns the open links to replicas, and Broadcast writes to the other signers.
	Replicas  func() []node.Link
	Broadcast func(wire.Message)

	// RollCall returns the one that the signer has called since it started or woke.
	RollCall func() *sealing.RollCall
	// CatchUp has the signer try to begin voting, and Voting reports whether it has.
	CatchUp func()
	Voting  func() bool
	// Lock returns the block that the signer is locked on, or nil.
	Lock func() *sealing.Lock

	// Restored says that the store is known to be from a backup.
	Restored bool
	// Dials is how many machines may be dialled at once, or 0 for MostDials.
	Dials int
}

// A Check is one signer's start-up check. Call its methods only from its Env.
type Check struct {
	env node.Env
	cfg Config

	// canvass has the machines' answers.
	canvass confirm.Canvass
	// ticking is set from Begin until the signer votes.
	ticking  bool
	roundDue time.Duration
	// waived is set once approvers have ended the wait, and woken if the wait follows a pause.
	waived, woken bool
	// announced is set while the other servers have been told that the signer waits, as they first were at announcedAt.
	announced   bool
	announcedAt time.Duration
	// others are the other signers that wait.
	others confirm.Starters

	inquiries map[uint32]*inquiry
	// awaiting has when each replica last said that a machine owes it an answer.
	awaiting map[trust.PublicKey]time.Duration
	// kept has the replicas that have said that their stores were not restored, and settled those that have said that their machines' links have stood.
	kept, settled map[trust.PublicKey]bool
	// polled counts the answers that polls have brought in this round.
	polled int

	// held is a height that the signer has had, and seals prove it. It is 0 once the signer votes.
	held  uint64
	seals trust.Seals
	// memories are the other signers' words on what they have held.
	memories map[trust.SignerID]*memory
}

// New returns a Check that asks nobody until Begin.
func New(env node.Env, cfg Config) *Check {
	return &Check{
		env: env, cfg: cfg, canvass: confirm.Canvass{Everyone: cfg.Restored}, others: confirm.Starters{}, inquiries: map[uint32]*inquiry{},
		awaiting: map[trust.PublicKey]time.Duration{}, memories: map[trust.SignerID]*memory{},
		kept: map[trust.PublicKey]bool{}, settled: map[trust.PublicKey]bool{},
	}
}

func (c *Check) head() *trust.State { return c.cfg.Ledger.State() }

// Begin asks machines for as long as the signer does not vote.
func (c *Check) Begin() {
	if !c.ticking {
		c.ticking = true
		c.env.After(tick, c.tick)
	}
}

// Wake forgets every answer and begins again, after a pause. No depot need vouch then, so that a pause never takes approvers.
func (c *Check) Wake() {
	c.waived, c.woken = false, true
	for _, slot := range slices.Sorted(maps.Keys(c.inquiries)) {
		c.inquiries[slot].end()
	}
	c.canvass.Restart(c.env.Uptime())
	c.Begin()
}

// End follows the signer's first vote. What was known against its store no longer counts.
func (c *Check) End() {
	c.announce(false)
	c.canvass.Everyone, c.canvass.Settled, c.held = false, false, 0
	clear(c.settled)
	clear(c.memories)
}

// Waive ends the wait for machines, until the signer next starts or wakes.
func (c *Check) Waive() { c.waived = true }

// Waived reports whether the wait was ended so.
func (c *Check) Waived() bool { return c.waived }

// MachinesAgree reports whether the machines have had their say, and none has shown more than the signer's head.
func (c *Check) MachinesAgree() bool {
	if c.waived {
		return true
	}
	if !c.announced || c.SetBack() || c.Outranked() {
		return false
	}
	enough := c.canvass.Enough(c.depotsLacking() == 0, c.env.Uptime())
	return (enough || c.waitedLongEnough()) && !c.listening()
}

// waitEnds reports whether the wait for machines has a limit. It has one if nothing says that the
// disk is old, and if the log could supersede a branch that turns up later.
func (c *Check) waitEnds() bool { return !c.canvass.Everyone && c.head().Authority().HasRecords() }

// waitedLongEnough gives up the silent depots. Machines that have yet to be dialled, or are answering, still have their say.
func (c *Check) waitedLongEnough() bool {
	return c.waitEnds() && c.env.Uptime()-c.announcedAt >= LongestWait
}

// HighestSealed is above the signer's own height if the signer has been shown that it is behind.
func (c *Check) HighestSealed() uint64 {
	if shown := c.cfg.Feed.Shown(); shown != nil {
		return max(shown.Height(), c.cfg.Feed.Furthest().Height())
	}
	return c.cfg.Feed.Furthest().Height()
}

// Outranked reports whether a sealed head above the signer's own is known.
func (c *Check) Outranked() bool { return c.HighestSealed() > c.head().Height() }

// VotesSoon reports whether the signer has only to listen for a few seconds more.
func (c *Check) VotesSoon() bool { return c.announced && !c.SetBack() && c.depotsLacking() == 0 }

// followFurthest has the canvass ask about the highest roster at hand. A sample will do if most signers have kept running.
func (c *Check) followFurthest() {
	c.canvass.Widen(!c.mostKeptRunning())
	c.canvass.Follow(c.cfg.Feed.Furthest(), c.env.Rand(), c.env.Uptime())
}

func (c *Check) mostKeptRunning() bool { return c.cfg.RollCall().MostCaughtUp(c.head()) }

// depotsLacking is none after a pause, and none if most signers have kept running, since they cannot then all have been restored.
func (c *Check) depotsLacking() int {
	c.followFurthest()
	if c.woken || c.mostKeptRunning() {
		return 0
	}
	return c.canvass.Lacking()
}

// listening reports whether a machine may yet answer, or is answering this signer or a replica, or a locked block is on its way.
func (c *Check) listening() bool {
	now := c.env.Uptime()
	return c.canvass.Listening(now, c.env.Now()) || !c.canvass.Overdue(now) && (c.cfg.Bridge.AwaitsProof() || len(c.cfg.RollCall().Holders(c.head())) > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.inquiries)), (*inquiry).underWay) ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.awaiting)), func(at time.Duration) bool { return now-at < confirm.WordLasts }))
}

func (c *Check) tick() {
	c.cfg.CatchUp()
	if c.cfg.Voting() {
		c.ticking = false
		c.canvass.Rest()
		return
	}
	c.env.After(tick, c.tick)
	if c.env.Uptime() < c.roundDue {
		return
	}
	switch {
	case c.Outranked():
		c.announce(false)
		c.lookForBlocks()
	case c.cfg.RollCall().Answered(c.head()):
		c.askMachines()
	default:
		return // a signer that has yet to hear a quorum has no head to ask about
	}
	c.roundDue = c.env.Uptime() + round
}

// announce tells every other server that the signer waits for machines, or once that it no longer does.
func (c *Check) announce(waits bool) {
	if waits || c.announced {
		c.tellReplicas(&wire.Starting{Over: !waits})
		c.cfg.Broadcast(&wire.Starting{Over: !waits})
	}
	if waits && !c.announced {
		c.announcedAt = c.env.Uptime()
	}
	c.announced = waits
}

// Announced reports whether the signer has told the other servers that it waits for machines.
func (c *Check) Announced() bool { return c.announced }

// NoteStarting takes another signer's word on whether it waits for machines.
func (c *Check) NoteStarting(sender trust.SignerID, m *wire.Starting) {
	c.others.Note(sender, m, c.env.Uptime())
}

// Starters lists the other signers that wait for machines.
func (c *Check) Starters() []trust.SignerID { return c.others.List(c.env.Uptime()) }
