package store

import (
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const reserveSize = 4 << 10

var (
	// The files are written in turn, so that a torn write leaves the record before.
	reserveFiles = [2]string{"reserve-0", "reserve-1"}
	blankReserve [reserveSize]byte
)

// A Reserve is room that is set aside while the disk has some. When a head cannot
// be stored, it keeps whom that head shut out, so that a restart lets none back in.
// Nothing clears it: a record says nothing to a head that has reached it.
type Reserve struct {
	disk    disk.Disk
	record  exclusions
	turn    int // the file that does not hold the record
	missing [len(reserveFiles)]bool
}

// OpenReserve passes over what is unreadable, torn or of another network, which must stall nobody.
func OpenReserve(d disk.Disk, network trust.Hash) *Reserve {
	r := &Reserve{disk: d}
	for i, name := range reserveFiles {
		data, err := d.Read(name)
		r.missing[i] = err != nil || len(data) < reserveSize
		var e exclusions
		if found, _, whole := unframe(data); whole && found.kind == kindExclusions &&
			codec.Decode(found.body, &e) == nil && e.network == network && r.outdatedBy(e.from, e.to) {
			r.record, r.turn = e, 1-i
		}
	}
	if r.record.to > 0 {
		_ = d.Sync(reserveFiles[1-r.turn]) // the last run may have died before its own; it is true either way
	}
	return r
}

func (r *Reserve) outdatedBy(from, to uint64) bool {
	return from >= r.record.from && to >= r.record.to && (from > r.record.from || to > r.record.to)
}

// SetAside makes the files, unless they are there.
func (r *Reserve) SetAside() error {
	for i, name := range reserveFiles {
		if !r.missing[i] {
			continue
		}
		kept, _ := r.disk.Read(name) // it may be short and yet hold the record
		if err := disk.Replace(r.disk, name, kept, blankReserve[min(len(kept), reserveSize):]); err != nil {
			return err
		}
		r.missing[i] = false
	}
	return nil
}

// Keep durably notes whom next shuts out, after it could not follow the stored
// head. Applied is the blocks between, or nil after a jump.
func (r *Reserve) Keep(stored, next *trust.State, applied []trust.Applied) error {
	if !r.outdatedBy(stored.Height(), next.Height()) {
		return nil
	}
	e := excludedBetween(stored, next, applied, &r.record)
	e.shrinkTo(reserveSize - headerSize)
	pieces, _ := frame(kindExclusions, e.to, codec.Encode(&e))
	err := r.disk.Overwrite(reserveFiles[r.turn], pieces...)
	if err == nil {
		err = r.disk.Sync(reserveFiles[r.turn])
	}
	if err != nil {
		return fmt.Errorf("a restart would forget whom it shuts out: %w", err)
	}
	r.record, r.turn = e, 1-r.turn
	return nil
}

func (r *Reserve) incomplete() bool { return r.missing != [len(reserveFiles)]bool{} }

// Excluded returns whom the reserve names now.
func (r *Reserve) Excluded() Excluded { return Excluded{new(r.record)} }

// Excluded is whom a head that was verified before a restart, and not stored, shut out. It never changes.
type Excluded struct{ record *exclusions }

// Denies returns why that head shut a machine out, if it is above this one.
func (e Excluded) Denies(head *trust.Sight, k *trust.Credential) error {
	if e.record == nil || head.Height() >= e.record.to {
		return nil
	}
	if err := e.record.denies(k); err != nil {
		return fmt.Errorf("%w, as of head %d, which the disk could not store", err, e.record.to)
	}
	return nil
}
