package trust

// Servers keep in memory each identity that a signer admits, each key that it records or withdraws, and most of its other records.
// The state counts those for each signer since its last refill, so a thief can make servers keep only so many.
const (
	// MaxIssued is the count at which a signer can record no more tokens or permits. That tells an honest one
	// to get a refill, long before MaxHoard stops its admissions, closures and cancellations.
	MaxIssued = 1_000_000
	MaxHoard  = 2_000_000
)

// Hoard returns how many things a signer has had servers keep since its last refill.
func (s *Summary) Hoard(id SignerID) uint32 {
	if int(id) >= len(s.Extension.Hoards) {
		return 0
	}
	return s.Extension.Hoards[id]
}

func (s *Summary) hasRoom(id SignerID, count, limit uint32) bool { return s.Hoard(id)+count <= limit }

// setHoard edits in place, since a run has a copy of its own.
func (r *run) setHoard(id SignerID, count uint32) {
	if extension := &r.summary.Extension; len(extension.Tickets) > 0 && count != r.summary.Hoard(id) {
		extension.Hoards = append(extension.Hoards, make([]uint32, max(0, int(id)+1-len(extension.Hoards)))...)
		extension.Hoards[id] = count
	}
}

func (r *run) hoard(id SignerID, count uint32) {
	r.setHoard(id, min(r.summary.Hoard(id)+count, MaxHoard))
}

// hoardRecord counts a record, or refuses it.
func (r *run) hoardRecord(id SignerID, record Record) Refusal {
	count, limit := 1, uint32(MaxHoard)
	switch record := record.(type) {
	case *Reason, *Sought, *Note:
		return 0 // servers keep those on disk alone
	case *TokenBatch:
		count, limit = len(record.Tokens), MaxIssued
	case *Charge:
		count = 1 + len(record.Machines)
	case *Permit:
		count, limit = 1+len(record.Depots), MaxIssued
	}
	if !r.summary.hasRoom(id, uint32(count), limit) {
		return ErrHoardFull
	}
	r.hoard(id, uint32(count))
	return 0
}

// refusesWithdrawal lets a recorded token be withdrawn whatever the count. Machines have no registry, so they leave this rule to the seal.
func (b *Builder) refusesWithdrawal(id SignerID, key PublicKey) Refusal {
	if !b.run.summary.hasRoom(id, 1, MaxHoard) && b.directory.Registry.Find(key) == nil {
		return ErrHoardFull
	}
	return 0
}
