package check

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// A revocation is all that shuts one identity out. The lab revokes or suspends a machine, and never both.
type revocation struct {
	// due is when it was first submitted, and height is its block.
	due    record.Time
	height uint64
	// resumed is the block that ended it, if it is a suspension, or 0.
	resumed uint64
	// denials are those that name the identity. One that came before due was somebody else's.
	denials []uint32
	// firstDenied is when any machine first enforced one of them.
	firstDenied record.Time
}

// indexRevocations takes those that the log came to hold.
func (c *checker) indexRevocations() {
	c.revocations = map[trust.PublicKey]*revocation{}
	for _, u := range c.inOrder() {
		height := c.log.blockedAt(u.Kind, u.Identity)
		if height == 0 || c.revocations[u.Identity] != nil {
			continue
		}
		r := &revocation{due: u.Due, height: height, firstDenied: never}
		if m := c.byIdentity[u.Identity]; m != nil && u.Kind == record.Suspend {
			m.suspended = spans{{u.Due, never}}
			if _, r.resumed = c.log.suspendedAt(u.Identity); r.resumed > 0 {
				m.suspended[0].to = c.sealedWhen(r.resumed)
			}
		}
		c.revocations[u.Identity] = r
	}
	first := slices.Repeat([]record.Time{never}, len(c.Denials))
	for i := range c.Progress {
		for _, step := range c.Progress[i].Denied {
			first[step.Subject] = min(first[step.Subject], step.At)
		}
	}
	byStart := map[[8]byte]*revocation{}
	for identity, r := range c.revocations {
		byStart[[8]byte(identity[:])] = r
	}
	for denial, identities := range c.Denials {
		for _, identity := range identities {
			if r := byStart[[8]byte(identity[:])]; r != nil {
				r.denials, r.firstDenied = append(r.denials, uint32(denial)), min(r.firstDenied, max(first[denial], r.due))
			}
		}
	}
}

// eachDenial passes each of m's steps that enforced the revocation before its block did.
func (c *checker) eachDenial(m *machine, r *revocation, take func(record.Step)) {
	for _, denial := range r.denials {
		for _, step := range m.stepsOf(denial) {
			if step.At.Add(c.clockSlack()) >= r.due {
				take(step)
			}
		}
	}
}

// enforcedAt returns m's sample for a revocation, or never.
func (c *checker) enforcedAt(m *machine, r *revocation) record.Time {
	return m.counts(c.closedAndStored(m, r))
}

// closedAndStored returns when m first had a revocation in force and on its disk, by a denial or by its block.
func (c *checker) closedAndStored(m *machine, r *revocation) (closed, stored record.Time) {
	closed, stored = m.firstEnforced.reached(r.height), m.stored.reached(r.height)
	c.eachDenial(m, r, func(step record.Step) {
		if closed = min(closed, step.At); step.Has(record.Stored) {
			stored = min(stored, step.At)
		}
	})
	return closed, stored
}

// enforcementStart is clockStart, but a fault on the submitter excuses nothing once the revocation is out.
func (c *checker) enforcementStart(u *update, r *revocation) record.Time {
	return c.submitterStruck(u).excuse(u.Due, min(r.firstDenied, c.sealedWhen(r.height)))
}

// enforcements are samples of enforced_ms, each also split into the network's delay and the rest.
type enforcements struct {
	whole, path, excess samples
	// wired and mobile split whole by the kind of machine.
	wired, mobile samples
	// excluded counts the machines that gave none because they were catching up.
	excluded int64
}

func newEnforcements() enforcements {
	return enforcements{whole: newSamples(), path: newSamples(), excess: newSamples(), wired: newSamples(), mobile: newSamples()}
}

func (e *enforcements) merge(other enforcements) {
	e.whole.merge(other.whole)
	e.path.merge(other.path)
	e.excess.merge(other.excess)
	e.wired.merge(other.wired)
	e.mobile.merge(other.mobile)
	e.excluded += other.excluded
}

// pathDelay is the one-way delay on the direct path from an update's signer to a machine.
func (c *checker) pathDelay(u *update, m *machine) (delay record.Time) {
	if delay = c.siteDelay(m); u.Signer != nil {
		delay += delayOf(c.run.Delays.Signers, *u.Signer)
	}
	return delay
}

func delayOf(delays []int64, site int) record.Time {
	if site < 0 || site >= len(delays) {
		return 0
	}
	return record.Time(delays[site])
}

// isLone reports whether a revocation is the load's. Those of an event are due at its start.
func (c *checker) isLone(u *update) bool {
	return !slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		do := c.event(f).Do
		return f.Start == u.Due && (do == scenario.RevokeMachines || do == scenario.SuspendMachines || do == scenario.ConcurrentSigners)
	})
}

// sampleEnforcement takes one sample for each connected machine, and counts those
// that were catching up. P2 has failed a machine that gives none.
func (c *checker) sampleEnforcement(u *update) enforcements {
	taken := newEnforcements()
	r := c.revocations[u.Identity]
	if r == nil {
		return taken // its receipt is false, which P2 reports
	}
	start := c.enforcementStart(u, r)
	taken.excluded = c.eachEnforcement(r, start, func(m *machine, at record.Time) {
		delay := c.pathDelay(u, m)
		taken.whole.add(start, at)
		if m.Handheld {
			taken.mobile.add(start, at)
		} else {
			taken.wired.add(start, at)
		}
		taken.path.add(0, delay)
		taken.excess.add(start+delay, at)
	})
	return taken
}

// eachEnforcement passes the sample of each connected machine, and counts those that were catching up.
func (c *checker) eachEnforcement(r *revocation, start record.Time, take func(*machine, record.Time)) (excluded int64) {
	deadline := c.sealedWhen(r.height).Add(spreadLimit)
	for _, m := range c.members {
		switch at, away := c.enforcedAt(m, r), m.absent.next(start); {
		case away == start && m.catchingUp(start):
			excluded++
		case away == start, away < at && away <= deadline, at == never:
		default:
			take(m, at)
		}
	}
	return excluded
}

// checkShutOut reports whether guard could still pass a payload of peer's at a
// time on its own clock. What it enforced binds it until a power cut, and what it stored for good,
// or until it has verified a resumption.
func (c *checker) checkShutOut(guard, peer *machine, at record.Time) bool {
	r := c.revocations[peer.Identity]
	if r == nil || guard.Role == record.Intruder || c.excusedByLock(guard, at) {
		return true
	}
	if r.resumed > 0 && c.judgedAt(guard, peer, at, at).high >= r.resumed {
		return true
	}
	since := guard.stored.reached(r.height)
	bind := func(from record.Time, stored bool) {
		if stored || !guard.lostPowerBetween(from, at) {
			since = min(since, from)
		}
	}
	bind(guard.firstEnforced.reached(r.height), false)
	for _, proof := range c.proofsOf(guard, peer) {
		if proof.Height >= r.height {
			bind(proof.At, proof.Stored)
		}
	}
	c.eachDenial(guard, r, func(step record.Step) { bind(step.At, step.Has(record.Stored)) })
	return c.gate.expectf(at <= since, "machine %d passed a payload of revoked machine %d at %.3f s, having shut it out at %.3f s",
		guard.ID, peer.ID, c.seconds(at), c.seconds(since))
}

// sampleLastPayloads times the end of each transfer that was flowing when its machine's revocation was due.
func (c *checker) sampleLastPayloads() {
	transfers, last := map[uint64]record.Exchange{}, map[trust.PublicKey]record.Time{}
	for _, e := range c.Exchanges {
		if from := c.machine(e.From); e.Purpose == record.Transfer && c.flowed(e) && !c.apart(from, c.machine(e.To)).cover(from.shutOut()-1) {
			transfers[e.ID] = e
		}
	}
	for _, d := range c.Deliveries {
		if e, found := transfers[d.Exchange]; found && d.From.Machine == e.From {
			identity := c.machine(e.From).Identity
			last[identity] = max(last[identity], d.To.At)
		}
	}
	taken := newSamples()
	for _, u := range c.inOrder() {
		if at, r := last[u.Identity], c.revocations[u.Identity]; at != 0 && r != nil && u.Kind == record.Revoke && u.isSaved() {
			taken.add(c.enforcementStart(u, r), at)
			delete(last, u.Identity) // a rival may have been given the same receipt
		}
	}
	c.report.LastPayload = taken.summary()
}
