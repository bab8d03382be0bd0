package wire

import (
	"bytes"
	"encoding/binary"
	"math"

	"meshlock/internal/core/trust"
)

// A machine's unsealed revocations travel inside polls and reports.
// A poll asks for them by the start of its nonce, and each comes back in the shape of a Report, signed for another purpose.
const (
	heldRequest = "held"
	// MaxHeld is the most revocations that one machine names.
	MaxHeld = 64
)

// AskHeld turns a random nonce into that of a poll for the revocations behind the denial alarms of the machines up to a slot.
func AskHeld(nonce *[16]byte, lastSlot uint32) {
	binary.BigEndian.PutUint32(nonce[copy(nonce[:], heldRequest):], lastSlot)
}

// AsksHeld reports whether AskHeld made the poll's nonce, and with which slot.
func (m *Poll) AsksHeld() (lastSlot uint32, asks bool) {
	return binary.BigEndian.Uint32(m.Nonce[len(heldRequest):]), bytes.HasPrefix(m.Nonce[:], []byte(heldRequest))
}

// Held is one signer's part in a revocation that a machine holds and its log lacks.
type Held struct {
	// Slot and Since are those of the revocation's target. Identity is the start of its identity, or zero if that is unknown.
	Slot     uint32
	Since    uint64
	Identity [8]byte
	Signer   trust.SignerID
	// Fate is a blocklist.Fate. It is zero in the only answer of a machine that has nothing to name.
	Fate uint8
	// Of counts all that the machine holds, including those beyond MaxHeld.
	Of uint16
}

// NoHold is the Signer of a second Held for a revocation that has one signer, and that no release of that signer ends.
const NoHold trust.SignerID = math.MaxUint16

// Report puts it in the shape that every agent relays. The holder signs its HeldStatement.
func (h Held) Report(holder uint32) Report {
	r := Report{Slot: holder, SyncSummary: SyncSummary{Height: h.Since, Head: h.Identity}, Conditions: Condition(h.Fate)}
	binary.BigEndian.PutUint32(r.Denials[0:], h.Slot)
	binary.BigEndian.PutUint16(r.Denials[4:], uint16(h.Signer))
	binary.BigEndian.PutUint16(r.Denials[6:], h.Of)
	return r
}

// Held undoes Held.Report.
func (r *Report) Held() Held {
	return Held{
		Slot: binary.BigEndian.Uint32(r.Denials[0:]), Since: r.Height, Identity: r.Head, Fate: uint8(r.Conditions),
		Signer: trust.SignerID(binary.BigEndian.Uint16(r.Denials[4:])), Of: binary.BigEndian.Uint16(r.Denials[6:]),
	}
}

// HeldStatement is what a machine signs for a report that carries a Held.
func (r *Report) HeldStatement(network trust.Hash, nonce [16]byte) trust.Statement {
	return r.statement("machine holds", network, nonce)
}
