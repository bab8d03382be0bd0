package sealing

import (
	"io"
	"slices"

	"meshlock/internal/core/codec"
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
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.Key.Code(c)
	codec.Uint(c, &r.Height)
	r.Standing.Code(c)
	r.Signature.Code(c)
}

// Statement covers the round and the lock, so that a relay cannot hide them.
// It is not a status: anyone may call the roll, and must not be able to open
// rounds with the answers.
func (r *Report) Statement(network trust.Hash, nonce Nonce) trust.Statement {
	return trust.NewStatement("report", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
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
// once the node has that head, which it can only get with its seal.
type RollCall struct {
	Nonce    Nonce
	verifier *trust.Verifier
	reports  []*Report // one for each signer
}

// NewRollCall draws a nonce from a source that cannot fail.
func NewRollCall(entropy io.Reader, verifier *trust.Verifier) *RollCall {
	return &RollCall{Nonce: trust.GenerateKey(entropy).Seed(), verifier: verifier}
}

// Add takes a report. It ignores one that does not answer this roll call or is
// not from a signer of head, so keep asking until there is a result.
func (c *RollCall) Add(head *trust.State, report *Report) {
	b := ballotAfter(head, c.verifier)
	c.add(&b, report)
}

func (c *RollCall) add(b *ballot, report *Report) {
	// Any answer to the nonce will do. The lowest is the soonest to count.
	i := slices.IndexFunc(c.reports, func(r *Report) bool { return r.Key == report.Key })
	if i >= 0 && c.reports[i].Height <= report.Height || b.weightOfKey(report.Key) == 0 {
		return
	}
	if !c.verifier.Verify(report.Key, report.Statement(b.network, c.Nonce), report.Signature) {
		return
	}
	if i >= 0 {
		c.reports[i] = report
	} else {
		c.reports = append(c.reports, report)
	}
}

// Result returns the highest round and lock after head, once a quorum has
// reported no higher head. It may be asked again with a later head.
func (c *RollCall) Result(head *trust.State) (Standing, bool) {
	b := ballotAfter(head, c.verifier)
	return c.result(&b, Standing{})
}

func (c *RollCall) result(b *ballot, standing Standing) (Standing, bool) {
	var votes int
	c.reports = slices.DeleteFunc(c.reports, func(r *Report) bool {
		if r.Height == b.height {
			var err error
			if standing, _, err = b.merge(standing, &r.Standing); err != nil {
				return true // a relay may have spoiled the proof: make room for a good copy
			}
		}
		if r.Height <= b.height {
			votes += b.weightOfKey(r.Key)
		}
		return false
	})
	if votes < b.Quorum() {
		return Standing{}, false
	}
	return standing, true
}
