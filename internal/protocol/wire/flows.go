package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"meshlock/internal/core/trust"
)

// The calls that access rules in trial would have refused travel inside polls and reports, as a Held does.
const (
	flowsRequest = "flow"
	// MaxFlows is the most that one machine gives.
	MaxFlows = 16
)

// AskFlows turns a random nonce into that of a poll for flows.
func AskFlows(nonce *[16]byte) { copy(nonce[:], flowsRequest) }

// AsksFlows reports whether AskFlows made the poll's nonce.
func (m *Poll) AsksFlows() bool { return bytes.HasPrefix(m.Nonce[:], []byte(flowsRequest)) }

// ShortHash names a version of the rules, or a set of tags, among the few that a server knows.
func ShortHash(text string) uint32 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint32(sum[:])
}

// A Flow counts the calls to one port of the machine that signs it, from machines with the same tags.
type Flow struct {
	// Rules and Tags come from ShortHash.
	Rules, Tags uint32
	// Caller is the slot of the latest caller, and Quiet the seconds since its call.
	Caller, Quiet uint32
	Calls         uint32
	Port          uint16
	Protocol      uint8
	// Rest marks the one that every answer has. It counts the calls for which there was no room, and has only Rules besides.
	Rest bool
	// Of counts the flows of the answer.
	Of uint8
}

// Report puts it in the shape that every agent relays. The callee signs its FlowStatement.
func (f Flow) Report(callee uint32) Report {
	r := Report{Slot: callee, SyncSummary: SyncSummary{Height: uint64(f.Calls)<<32 | uint64(f.Rules)}}
	binary.BigEndian.PutUint32(r.Head[0:], f.Tags)
	binary.BigEndian.PutUint32(r.Head[4:], f.Quiet)
	binary.BigEndian.PutUint32(r.Denials[0:], f.Caller)
	binary.BigEndian.PutUint16(r.Denials[4:], f.Port)
	r.Denials[6], r.Denials[7] = f.Protocol, f.Of
	if f.Rest {
		r.Conditions = 1
	}
	return r
}

// Flow undoes Flow.Report.
func (r *Report) Flow() Flow {
	return Flow{
		Rules: uint32(r.Height), Calls: uint32(r.Height >> 32), Tags: binary.BigEndian.Uint32(r.Head[0:]), Quiet: binary.BigEndian.Uint32(r.Head[4:]),
		Caller: binary.BigEndian.Uint32(r.Denials[0:]), Port: binary.BigEndian.Uint16(r.Denials[4:]), Protocol: r.Denials[6], Of: r.Denials[7], Rest: r.Conditions != 0,
	}
}

// FlowStatement is what a machine signs for a report that carries a Flow.
func (r *Report) FlowStatement(network trust.Hash, nonce [16]byte) trust.Statement {
	return r.statement("machine flow", network, nonce)
}
