package trust

import (
	"slices"
	"sync"
	"sync/atomic"

	"meshlock/internal/core/parallel"
)

const (
	// crewBytes of bodies take one core about 10 ms, which is worth sharing out.
	crewBytes = 128 << 10
	// crewSignatures are checked in one batch. Larger batches are a little cheaper, and leave cores idle at the end.
	crewSignatures = 128
)

// A crew does the parts of a long replay that need no order, on all cores: it decodes the bodies beforehand, and checks the signatures
// while the rules are still being applied. The replay's result counts only if wait returns true.
type crew struct {
	bodies []body
	faults []error

	credulous bool
	checking  sync.WaitGroup
	refuted   atomic.Bool
}

// newCrew returns one for blocks that have passed screen, or nil if they are too small to need one.
func newCrew(v *Verifier, blocks []SealedBlock) *crew {
	if bodyBytes(blocks) < crewBytes {
		return nil
	}
	c := &crew{bodies: make([]body, len(blocks)), faults: make([]error, len(blocks)), credulous: v.credulous}
	parallel.For(len(blocks), func(i int) { c.bodies[i], c.faults[i] = blocks[i].open() })
	return c
}

// open returns the body of one of the blocks. A nil crew decodes it now.
func (c *crew) open(blocks []SealedBlock, i int) (body, error) {
	if c == nil {
		return blocks[i].open()
	}
	return c.bodies[i], c.faults[i]
}

// relieve starts to check whole batches of some signatures, and returns the rest. A nil crew returns them all.
func (c *crew) relieve(signatures []signed) []signed {
	if c == nil {
		return signatures
	}
	whole := len(signatures) / crewSignatures * crewSignatures
	c.check(signatures[:whole])
	return signatures[whole:]
}

// check starts to check some signatures, which must not change afterwards. It leaves the verdict to wait, and so returns true.
func (c *crew) check(signatures []signed) bool {
	for batch := range slices.Chunk(signatures, crewSignatures) {
		c.checking.Go(func() {
			for i := range batch {
				batch[i].recurring = false // this verifier would use a key's table only once
			}
			if !(&Verifier{credulous: c.credulous}).all(batch) {
				c.refuted.Store(true)
			}
		})
	}
	return true
}

// wait reports whether every signature that the crew was given is good.
func (c *crew) wait() bool {
	if c == nil {
		return true
	}
	c.checking.Wait()
	return !c.refuted.Load()
}
