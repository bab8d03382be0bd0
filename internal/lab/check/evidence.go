package check

import (
	"slices"

	"meshlock/internal/lab/record"
)

// proofsOf returns what m has proved for a peer's slot, beyond its whole heads.
func (c *checker) proofsOf(m, peer *machine) []record.Proof {
	if l := c.log.lives[peer.Identity]; l != nil {
		return m.proofs[l.current.Slot]
	}
	return nil
}

// binds reports whether m still has a proof at a later time.
func (m *machine) binds(proof record.Proof, at record.Time) bool {
	return proof.Stored || !m.lostPowerBetween(proof.At, at)
}

// judgedAt returns the heights by which guard had to judge a peer from one time to another: the
// newest proved for the peer's slot, and none below guard's whole head or its own admission.
func (c *checker) judgedAt(guard, peer *machine, from, to record.Time) heights {
	held := guard.enforced.between(from, to)
	admitted, _ := c.log.membership(guard.Identity)
	held.low = max(held.low, guard.stored.heightAt(from), admitted)
	for _, proof := range c.proofsOf(guard, peer) {
		if proof.At <= from && guard.binds(proof, to) {
			held.low = max(held.low, proof.Height)
		}
		if proof.At <= to && guard.binds(proof, from) {
			held.high = max(held.high, proof.Height)
		}
	}
	return held
}

// newestBefore returns the height of the newest checkpoint, whole or not, that m must still have at a time.
func (m *machine) newestBefore(at record.Time) uint64 {
	newest := m.stored.heightAt(at - 1)
	for i, step := range m.sighted.list[:m.sighted.firstAfter(at-1)] {
		if step.Has(record.Stored) || !m.lostPowerBetween(step.At, at) {
			newest = max(newest, m.sighted.height(i))
		}
	}
	return newest
}

// checkEvidence checks P3 for checkpoints above the whole head: each is the log's, and
// the proved epoch never falls, but for what a power cut finds unstored.
func (c *checker) checkEvidence(m *machine, wrong []string) {
	keepsEpoch := func(at record.Time, height, before uint64) {
		c.order.expectf(c.log.authorityAt(height).from >= c.log.authorityAt(before).from,
			"machine %d went back to the authority of height %d at %.2f s, having proved that of %d", m.ID, height, c.seconds(at), before)
	}
	for i, step := range m.sighted.list {
		height := m.sighted.height(i)
		if wrong[step.Subject] != "" {
			c.order.failf("machine %d took as evidence %s at height %d", m.ID, wrong[step.Subject], height)
		} else if !step.Has(record.Stored) {
			keepsEpoch(step.At, height, max(m.newestBefore(step.At), m.enforced.heightAt(step.At)))
		}
	}
	for _, start := range m.starts[min(1, len(m.starts)):] {
		keepsEpoch(start.At, max(start.Height, start.Proved), m.newestBefore(start.At))
	}
}

// checkProofs requires each proof to be of a checkpoint that its machine has, or is about to tell of.
func (c *checker) checkProofs() {
	for _, proof := range c.Proofs {
		m := c.machine(proof.Machine)
		sighted := slices.ContainsFunc(m.sighted.list, func(step record.Step) bool { return c.Heads[step.Subject].Height >= proof.Height })
		c.complete.expectf(sighted || m.firstEnforced.reached(proof.Height) != never || m.lostPowerBetween(proof.At, never),
			"machine %d proved a slot at height %d, but is not recorded with so new a checkpoint", m.ID, proof.Height)
	}
}
