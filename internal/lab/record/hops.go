package record

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"

	"meshlock/internal/core/trust"
)

const (
	hopsSuffix = ".hops"
	hopBytes   = 4 + 4 + 8 + 8 + 6*4
)

// A Hop is how a denial first came to one machine, and how long that machine took over it.
// Following each Hop's Sender leads back to the signer.
type Hop struct {
	// Denial indexes Record.Denials.
	Denial uint32
	Way    Way
	Sender Sender
	// Taken is when the agent began to verify it.
	Taken Time
	// Verified and PassedOn count the microseconds after that.
	Verified, PassedOn uint32
	// Entered and Due count those before it. They, Line and Repair are the fields of a netem.Arrival, and are 0 inside a depot.
	Entered, Due, Line, Repair uint32
}

// A Way is what carried a denial to a machine.
type Way uint8

// The ways.
const (
	Unknown Way = iota
	SignerDatagram
	ParentDatagram
	Shout
	Link
)

// A Sender is the source of a datagram, or the start of the key at a link's other end.
type Sender [8]byte

// SenderAt names a sender by the IPv4 address that the receiver saw.
func SenderAt(address netip.AddrPort) (s Sender) {
	copy(s[:4], address.Addr().Unmap().AsSlice())
	binary.BigEndian.PutUint16(s[4:], address.Port())
	return s
}

// SenderWith names a sender by its key.
func SenderWith(key trust.PublicKey) Sender { return Sender(key[:]) }

func (h *Hop) durations() [6]*uint32 {
	return [...]*uint32{&h.Verified, &h.PassedOn, &h.Entered, &h.Due, &h.Line, &h.Repair}
}

// AddHop records a machine's first taking of a denial in one of its lives.
func (w *Writer) AddHop(machine MachineID, hop Hop) {
	s := w.lockShard(machine)
	defer s.mu.Unlock()
	s.hops = binary.LittleEndian.AppendUint32(s.hops, machine+uint32(hop.Way)*MaxMachineID)
	s.hops = binary.LittleEndian.AppendUint32(s.hops, hop.Denial)
	s.hops = append(s.hops, hop.Sender[:]...)
	s.hops = binary.LittleEndian.AppendUint64(s.hops, uint64(hop.Taken))
	for _, d := range hop.durations() {
		s.hops = binary.LittleEndian.AppendUint32(s.hops, *d)
	}
	if len(s.hops) >= shardBytes {
		w.flush(s)
	}
}

func decodeHop(data []byte) (MachineID, Hop) {
	first := binary.LittleEndian.Uint32(data)
	hop := Hop{
		Way: Way(first / MaxMachineID), Denial: binary.LittleEndian.Uint32(data[4:]),
		Sender: Sender(data[8:]), Taken: Time(binary.LittleEndian.Uint64(data[16:])),
	}
	for i, d := range hop.durations() {
		*d = binary.LittleEndian.Uint32(data[24+4*i:])
	}
	return first % MaxMachineID, hop
}

func (p *part) readHops(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(data) != p.Hops*hopBytes {
		return fmt.Errorf("%s has %d bytes, but %d hops were written", path, len(data), p.Hops)
	}
	for ; len(data) > 0; data = data[hopBytes:] {
		machine, hop := decodeHop(data)
		if int(hop.Denial) >= len(p.Denials) || hop.Way > Link {
			return fmt.Errorf("%s: machine %d has a hop with an unknown denial or way", path, machine)
		}
		progress := p.progressOf(machine)
		progress.Hops = append(progress.Hops, hop)
	}
	return nil
}
