package sealing

import (
	"cmp"
	"io"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// A Nonce shows that a report was made after the question.
type Nonce [32]byte

// A Report is a signer's answer to a roll call.
type Report struct {
	// Key is the signer's sealing key.
	Key trust.PublicKey
	// Height is the height that it votes on, one above its head.
	Height    uint64
	Standing  Standing
	Signature trust.Signature
	// Head says which branch the signer is on. It is nil unless the nonce has the headMark, and the signer knows that mark.
	Head *lineage.Point
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.Key.Code(c)
	codec.Uint(c, &r.Height)
	r.Standing.Code(c)
	r.Signature.Code(c)
	if c.Decoding() && !c.AtEnd() {
		r.Head = new(lineage.Point)
	}
	if r.Head != nil {
		r.Head.Code(c)
	}
}

// Statement covers the round and the lock, so that a relay cannot hide them.
// It is not a status: anyone may call the roll, and must not be able to open
// rounds with the answers.
func (r *Report) Statement(network trust.Hash, nonce Nonce) trust.Statement {
	return r.statement(network, nonce, true)
}

// statement differs for a signer that has not caught up, so that nobody takes it for one that has.
func (r *Report) statement(network trust.Hash, nonce Nonce, caughtUp bool) trust.Statement {
	purpose := "report"
	if !caughtUp {
		purpose = "report at start"
	}
	if r.Head != nil {
		purpose += " with head"
	}
	return trust.NewStatement(purpose, network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
		if r.Head != nil {
			r.Head.Code(c)
		}
		codec.Uint(c, &r.Height)
		codec.Uint(c, &r.Standing.Opening.Round)
		if lock := r.Standing.Lock; lock != nil {
			hash := lock.Block.Header.Hash()
			codec.Uint(c, &lock.Prepares.Round)
			hash.Code(c)
		}
	}))
}

// A RollCall finds out where sealing stands, for a node that may have started
// from an old disk.
//
// Whoever committed a block reports a lock at its height, or a higher head.
// Every quorum holds an honest signer that did. So if a quorum reports no head
// above ours, the only later block that can have been sealed is the one of the
// highest lock. A report of a higher head is not believed or doubted: it counts
// once the node has that head, which it can only get with its seal. A report
// from another branch of the log does not count.
//
// That holds only of signers that remember what they committed. One that has just
// started may not, so its report counts only where machines bear the head out.
type RollCall struct {
	Nonce    Nonce
	verifier *trust.Verifier
	answers  []answer      // for each signer, one from before it caught up and one from after
	blocks   []trust.Block // for the locks that brief reports name
}

type answer struct {
	*Report
	caughtUp bool
}

// NewRollCall draws a nonce from a source that cannot fail.
func NewRollCall(entropy io.Reader, verifier *trust.Verifier) *RollCall {
	c := &RollCall{Nonce: trust.GenerateKey(entropy).Seed(), verifier: verifier}
	copy(c.Nonce[len(briefMark):], headMark)
	return c
}

// Add takes a report. It ignores one that does not answer this roll call or is
// not from a signer of head, so keep asking until there is a result.
func (c *RollCall) Add(head *trust.State, report *Report) {
	b := ballotAfter(head, c.verifier)
	c.add(&b, report)
}

func (c *RollCall) add(b *ballot, report *Report) {
	if b.weightOfKey(report.Key) == 0 {
		return
	}
	c.supply(b, report.Standing.Lock)
	for _, caughtUp := range []bool{true, false} {
		// Any answer to the nonce will do. The lowest on this branch is the soonest to count.
		i := slices.IndexFunc(c.answers, func(a answer) bool { return a.Key == report.Key && a.caughtUp == caughtUp })
		switch {
		case i >= 0 && (b.excludes(report) || c.answers[i].Height <= report.Height && !b.excludes(c.answers[i].Report)):
			return
		case !c.verifier.Verify(report.Key, report.statement(b.network, c.Nonce, caughtUp), report.Signature):
			continue
		case i >= 0:
			c.answers[i].Report = report
		default:
			c.answers = append(c.answers, answer{report, caughtUp})
		}
		return
	}
}

// Result returns the highest round and lock after head, once a quorum of signers that
// have caught up has reported no higher head. It may be asked again with a later head.
func (c *RollCall) Result(head *trust.State) (Standing, bool) {
	b := ballotAfter(head, c.verifier)
	standing := c.merge(&b, Standing{})
	if !c.quorate(&b, true) {
		return Standing{}, false
	}
	return standing, true
}

// Confirms reports whether head holds every block that was sealed before the call: a quorum of signers that have caught up
// has reported no higher head, and no lock after it. Any seal would have locked one of them, so the others' locks do not matter.
func (c *RollCall) Confirms(head *trust.State) bool {
	b, votes := ballotAfter(head, c.verifier), 0
	for _, a := range c.answers {
		if a.caughtUp && !b.excludes(a.Report) && (a.Height < b.height || a.Height == b.height && a.Standing.Lock == nil) {
			votes += b.weightOfKey(a.Key)
		}
	}
	return votes >= b.Quorum()
}

// Answered reports whether a quorum of any signers has reported no higher head.
func (c *RollCall) Answered(head *trust.State) bool {
	b := ballotAfter(head, c.verifier)
	return c.quorate(&b, false)
}

// MostCaughtUp reports whether signers with most of the votes have caught up, and reported no higher head.
func (c *RollCall) MostCaughtUp(head *trust.State) bool {
	b := ballotAfter(head, c.verifier)
	return 2*c.votes(&b, true) > b.TotalVotes()
}

// Awaited names the voting signers that have not reported, or only a higher head.
func (c *RollCall) Awaited(head *trust.State) (names []string) {
	b := ballotAfter(head, c.verifier)
	counted := c.counted(&b, false)
	for _, id := range b.ActiveIDs() {
		if signer := &b.Signers[id]; b.Weight(id) > 0 && !slices.Contains(counted, signer.SealingKey) {
			names = append(names, signer.Name)
		}
	}
	return names
}

// merge raises a standing to the highest that was reported and proved.
func (c *RollCall) merge(b *ballot, standing Standing) Standing {
	c.answers = slices.DeleteFunc(c.answers, func(a answer) bool {
		var err error
		if claim := a.Standing; a.Height == b.height && !c.lacks(b, a) {
			if claim.Lock != nil {
				claim.Lock = cmp.Or(c.whole(claim.Lock), claim.Lock)
			}
			standing, _, err = b.merge(standing, &claim)
		}
		return err != nil // a relay may have spoiled the proof: make room for a good copy
	})
	return standing
}

func (c *RollCall) counted(b *ballot, onlyCaughtUp bool) (keys []trust.PublicKey) {
	for _, a := range c.answers {
		if a.Height <= b.height && !b.excludes(a.Report) && (a.caughtUp || !onlyCaughtUp) && !c.lacks(b, a) && !slices.Contains(keys, a.Key) {
			keys = append(keys, a.Key)
		}
	}
	return keys
}

func (c *RollCall) quorate(b *ballot, onlyCaughtUp bool) bool {
	return c.votes(b, onlyCaughtUp) >= b.Quorum()
}

func (c *RollCall) votes(b *ballot, onlyCaughtUp bool) (votes int) {
	for _, key := range c.counted(b, onlyCaughtUp) {
		votes += b.weightOfKey(key)
	}
	return votes
}
