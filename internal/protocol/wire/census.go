package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// MaxReports is the most reports in one message.
const MaxReports = 1024

func init() {
	define[Poll](32)
	define[Reports](MaxReports * 160)
}

// A Poll travels down the relay tree and asks each machine for a Report: one at
// once, and another on reaching Height if it is below that.
type Poll struct {
	Nonce  [16]byte
	Height uint64
}

// Kind implements Message.
func (*Poll) Kind() Kind { return 120 }

// Code implements codec.Value.
func (m *Poll) Code(c *codec.Coder) {
	c.Fixed(m.Nonce[:])
	codec.Uint(c, &m.Height)
}

// Condition is a set of things that a machine has to report.
type Condition uint16

// The conditions.
const (
	LockOff Condition = 1 << iota
	Stale
	CloneAlarm
	ForkAlarm
	DiskFailing
	NoTraffic
	ClockSkewed
	RotationLate
	BadAddress
	RangeClash
	InterfaceDamaged
	DenialAlarm
	// LockUnstored goes with LockOff while a restart would switch the lock on again.
	LockUnstored
	ForwardAlarm
	// KnowsMore says that the machine has verified a later head than the one that it reports.
	KnowsMore
	// ShortOfRelays is from a depot's root that nobody can dial, and that has links to fewer than two relays.
	ShortOfRelays
)

// A Report is a machine's own word on its state, signed by its identity key.
type Report struct {
	Slot uint32
	SyncSummary
	Conditions Condition
	Signature  trust.Signature
}

func (r *Report) codeSigned(c *codec.Coder) {
	codec.Uint(c, &r.Slot)
	r.SyncSummary.Code(c)
	codec.Uint(c, &r.Conditions)
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.codeSigned(c)
	r.Signature.Code(c)
}

// Statement ties the report to one poll, so that an old one cannot be replayed.
func (r *Report) Statement(network trust.Hash, nonce [16]byte) trust.Statement {
	return r.statement("machine report", network, nonce)
}

// SightStatement is signed instead for a second report, which has only the height of the newest head that the machine
// has verified. Whoever counts stored heads, as 0.7.0 does, finds that signature bad and passes over it.
func (r *Report) SightStatement(network trust.Hash, nonce [16]byte) trust.Statement {
	return r.statement("machine sight", network, nonce)
}

func (r *Report) statement(purpose string, network trust.Hash, nonce [16]byte) trust.Statement {
	return trust.NewStatement(purpose, network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
		r.codeSigned(c)
	}))
}

// Reports travel back along the links that brought their poll.
type Reports struct {
	Nonce   [16]byte
	Reports []Report
}

// Kind implements Message.
func (*Reports) Kind() Kind { return 121 }

// Code implements codec.Value.
func (m *Reports) Code(c *codec.Coder) {
	c.Fixed(m.Nonce[:])
	codec.List(c, &m.Reports, MaxReports)
}
