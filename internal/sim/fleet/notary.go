package fleet

import (
	"slices"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A notary knows every block that was proposed and every honest vote that has
// arrived anywhere. It takes the liars, whose IDs follow those of the first
// honest signers, to have signed everything.
type notary struct {
	honest, liars int
	verifier      trust.Verifier

	blocks  map[trust.Hash]*trust.Block
	offered map[phase][]trust.Hash
	cast    map[ballot]trust.Signature
	votes   map[motion][]trust.Vote
	// sealed is the block that can be sealed at each height, whether or not
	// anyone has put its seal together.
	sealed []trust.Hash
}

type phase struct {
	height uint64
	round  uint64
	step   sealing.Step
}

// A ballot is one signer's chance to vote, and a motion is what it can vote for.
type (
	ballot struct {
		phase
		signer trust.SignerID
	}
	motion struct {
		phase
		block trust.Hash // zero for a status
	}
)

func newNotary(honest, liars int) notary {
	return notary{
		honest: honest, liars: liars, blocks: map[trust.Hash]*trust.Block{},
		offered: map[phase][]trust.Hash{}, cast: map[ballot]trust.Signature{}, votes: map[motion][]trust.Vote{},
	}
}

func motionOf(request *sealing.Request) motion {
	m := motion{phase: phase{request.Height, request.Opening.Round, request.Step}}
	switch {
	case request.Step == sealing.StepPrepare && request.Block != nil:
		m.block = request.Block.Header.Hash()
	case request.Step == sealing.StepCommit && request.Opening.Prepared != nil:
		m.block = *request.Opening.Prepared
	}
	return m
}

func (m motion) statement(network trust.Hash) trust.Statement {
	switch head := (trust.Head{Height: m.height, Hash: m.block}); m.step {
	case sealing.StepPrepare:
		return trust.PrepareStatement(network, head, m.round)
	case sealing.StepCommit:
		return trust.CommitStatement(network, head, m.round)
	default:
		return sealing.StatusStatement(network, m.height, m.round)
	}
}

func (n *notary) hearRequest(request *sealing.Request) {
	m := motionOf(request)
	if slices.Contains(n.offered[m.phase], m.block) {
		return
	}
	n.offered[m.phase] = append(n.offered[m.phase], m.block)
	if request.Step == sealing.StepPrepare && request.Block != nil {
		n.blocks[m.block] = request.Block
	}
}

func (f *fleet) hearVote(s *server, reply *sealing.Reply) {
	if reply.Outcome != sealing.Signed {
		return
	}
	n, at := &f.notary, phase{reply.Height, reply.Round, reply.Step}
	earlier, again := n.cast[ballot{at, s.id}]
	if again && earlier == reply.Signature {
		return
	}
	if again && at.height > s.excusedAbove && at.height <= s.excusedUpTo {
		f.note("excused double vote", "%s, %+v", s.Name, at)
	} else if again {
		f.fail("P3: %s voted twice in %+v", s.Name, at)
	}
	n.cast[ballot{at, s.id}] = reply.Signature
	offered := n.offered[at]
	i := slices.IndexFunc(offered, func(block trust.Hash) bool {
		return len(offered) == 1 || n.verifier.Verify(s.Key, motion{at, block}.statement(f.network.ID), reply.Signature)
	})
	m, vote := motion{at, offered[i]}, trust.Vote{Signer: s.id, Signature: reply.Signature}
	if !slices.Contains(n.votes[m], vote) {
		n.votes[m] = append(n.votes[m], vote)
	}
	if at.step == sealing.StepCommit {
		f.countCommits(m)
	}
}

func (f *fleet) countCommits(m motion) {
	n := &f.notary
	voters, weight := f.truthAt(m.height-1).signers, n.liars
	for _, vote := range n.votes[m] {
		if slices.Contains(voters, vote.Signer) {
			weight++
		}
	}
	switch tolerance := (len(voters) - 1) / 3; {
	case 2*weight <= len(voters)+tolerance:
	case m.height == uint64(len(n.sealed)):
		n.sealed = append(n.sealed, m.block)
		f.note("sealed", "height %d, round %d, %.8s", m.height, m.round, m.block)
		if m.round > 0 {
			f.result.Counts["sealed above round 0"]++
		}
		f.truthAt(m.height)
	case n.sealed[m.height] != m.block:
		f.fail("P3: fork: two blocks can be sealed at height %d", m.height)
	}
}

// checkHead requires a head that a node holds to be on the one sealed log.
func (f *fleet) checkHead(who string, head trust.Head) bool {
	if sealed := f.notary.sealed; head.Height >= uint64(len(sealed)) || sealed[head.Height] != head.Hash {
		f.fail("P3: %s holds a block at height %d that no quorum sealed", who, head.Height)
	}
	return !f.failed()
}

// hearProof judges the blocks that an honest replica sends with its receipts.
func (f *fleet) hearProof(proof *wire.Proof) {
	// Later blocks may come along only for their seal.
	height, copies := proof.Blocks[0].Header.Height, 0
	for _, r := range f.replicas {
		if r.noteHeight(); r.everStored >= height {
			copies++
		}
	}
	if 2*copies <= len(f.network.Replicas) {
		f.fail("P2: a receipt for height %d, which %d replicas have stored", height, copies)
	}
}

// acknowledged takes an update that its author was told is saved. The end of the
// run requires every node to hold every sealed block, and so this update.
func (f *fleet) acknowledged(owner string, update trust.Hash) {
	f.note("receipt", "%s has one for %.8s", owner, update)
	if _, ok := f.newest().updates[update]; !ok {
		f.fail("P2: %s has a receipt for an update that is in no sealed block", owner)
	}
}
