package record

import (
	"encoding/binary"
	"slices"
	"sync"

	"meshlock/internal/core/trust"
)

const (
	// MaxMachineID bounds a machine's number, which shares four bytes with a step's flags.
	MaxMachineID = 1 << 24

	stepBytes  = 4 + 4 + 8
	shardBytes = 1024 * stepBytes
)

// A Step is one machine enforcing or storing a head, a checkpoint or a denial. There are
// millions, so they have a file of their own.
//
// A step is 16 bytes, little-endian: 3 of machine, 1 of Flags, 4 of Subject and 8 of time. One machine's steps are in one file,
// in order, and a boot gives the steps for what it finds.
type Step struct {
	At Time
	// Subject indexes Record.Heads, or Record.Denials.
	Subject uint32
	Flags   Flags
}

// Flags qualify a Step.
type Flags uint8

// The flags.
const (
	Stored   Flags = 1 << iota // it is on the disk, and not only enforced
	Replayed                   // the machine verified every update since its last head
	OwnPage                    // the evidence proves the machine's own slot at this checkpoint
	denial                     // the subject is no head
	evidence                   // the subject is the newest checkpoint, which need not be whole
)

// Has reports whether the step has a flag.
func (s Step) Has(flag Flags) bool { return s.Flags&flag != 0 }

func decodeStep(data []byte) (MachineID, Step) {
	first := binary.LittleEndian.Uint32(data)
	return first % MaxMachineID, Step{Time(binary.LittleEndian.Uint64(data[8:])), binary.LittleEndian.Uint32(data[4:]), Flags(first / MaxMachineID)}
}

// Adopt records that a machine has verified, enforced and stored a whole head, or has
// found it on its disk at a start. All of one machine's steps go to one Writer.
func (w *Writer) Adopt(machine MachineID, at Time, head Head) { w.stepTo(machine, at, head, Stored) }

// Enforce records that a machine's gate and tunnel go by a whole head, stored or not.
// It takes Replayed.
func (w *Writer) Enforce(machine MachineID, at Time, head Head, flags Flags) {
	w.stepTo(machine, at, head, flags&Replayed)
}

// Sight records a machine's newest checkpoint, while it has evidence above its whole head. It takes Stored and OwnPage.
func (w *Writer) Sight(machine MachineID, at Time, head Head, flags Flags) {
	w.stepTo(machine, at, head, evidence|flags&(Stored|OwnPage))
}

// Deny records that a machine has closed its tunnel to those whom a denial names. It takes Stored.
func (w *Writer) Deny(machine MachineID, at Time, number uint32, flags Flags) {
	s := w.lockShard(machine)
	defer s.mu.Unlock()
	w.add(s, machine, Step{at, number, denial | flags&Stored})
}

// Denial returns the number of an unsealed revocation, for Deny.
func (w *Writer) Denial(machines []trust.Ref) uint32 { return w.denials.number(machines) }

// A shard buffers the steps of some machines, in order, so that thousands
// of machines that take one head at once do not queue for one lock.
type shard struct {
	mu        sync.Mutex
	buffer    []byte
	hops      []byte
	last      Head
	lastIndex uint32
	hasLast   bool
}

func (w *Writer) lockShard(machine MachineID) *shard {
	s := &w.shards[machine%uint32(len(w.shards))]
	s.mu.Lock()
	return s
}

func (w *Writer) stepTo(machine MachineID, at Time, head Head, flags Flags) {
	s := w.lockShard(machine)
	defer s.mu.Unlock()
	if !s.hasLast || s.last != head {
		s.last, s.lastIndex, s.hasLast = head, w.indexOf(head), true
	}
	w.add(s, machine, Step{at, s.lastIndex, flags})
}

func (w *Writer) add(s *shard, machine MachineID, step Step) {
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer, machine+uint32(step.Flags)*MaxMachineID)
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer, step.Subject)
	s.buffer = binary.LittleEndian.AppendUint64(s.buffer, uint64(step.At))
	if len(s.buffer) >= shardBytes {
		w.flush(s)
	}
}

func (w *Writer) indexOf(head Head) uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	index, known := w.indexes[head]
	if !known {
		index = uint32(len(w.totals.Heads))
		w.indexes[head] = index
		w.totals.Heads = append(w.totals.Heads, head)
	}
	return index
}

func (w *Writer) flush(s *shard) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.done {
		_, err := w.steps.Write(s.buffer)
		w.keep(err)
		w.totals.Steps += len(s.buffer) / stepBytes
		_, err = w.hops.Write(s.hops)
		w.keep(err)
		w.totals.Hops += len(s.hops) / hopBytes
	}
	s.buffer, s.hops = s.buffer[:0], s.hops[:0]
}

// A denialTable numbers sets of machines, so that revoking a thousand at once is one step.
type denialTable struct {
	mu sync.RWMutex
	// byFirst finds the sets that begin with a machine.
	byFirst map[trust.PublicKey][]uint32
	sets    [][]trust.PublicKey
}

// padded returns as much of an identity as a denial names, followed by zeros.
func padded(machine trust.Ref) (identity trust.PublicKey) {
	copy(identity[:], machine.Identity[:])
	return identity
}

func (t *denialTable) number(machines []trust.Ref) uint32 {
	t.mu.RLock()
	number, known := t.find(machines)
	t.mu.RUnlock()
	if known {
		return number
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if number, known = t.find(machines); known {
		return number
	}
	set := make([]trust.PublicKey, len(machines))
	for i := range machines {
		set[i] = padded(machines[i])
	}
	number = uint32(len(t.sets))
	t.sets, t.byFirst[set[0]] = append(t.sets, set), append(t.byFirst[set[0]], number)
	return number
}

func (t *denialTable) find(machines []trust.Ref) (number uint32, known bool) {
	for _, number := range t.byFirst[padded(machines[0])] {
		if slices.EqualFunc(t.sets[number], machines, func(id trust.PublicKey, m trust.Ref) bool { return id == padded(m) }) {
			return number, true
		}
	}
	return 0, false
}

func (t *denialTable) all() [][]trust.PublicKey {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.sets
}
