package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
)

// ReserveFile is the name of the reserve.
const ReserveFile = "reserve"

// A reserve is room that is set aside for what the file of heads does not hold: the verified head
// itself while that file takes no writes, and the evidence above the head. It is written in place, so
// it works on a full disk. Each half has room for a snapshot, and grows with the roster while it can.
//
// A base holds a snapshot, unless the file of heads has the head. A record that is added holds a jump.
// Every record holds all the evidence, so only the last record's evidence counts.
type reserve struct {
	log halves
	// kept is what the last record amounts to.
	kept reserved
}

// reserved is the contents of a reserve.
type reserved struct {
	// head is nil if the file of heads had it.
	head *trust.State
	// revouched is the re-vouched credentials that came with that head, which no start could work out.
	revouched []trust.Credential
	evidence  evidence
}

// evidence is checkpoints and pages above a whole head, the oldest first.
type evidence []trust.Evidence

// over returns a sight with as much of the evidence as verifies.
func (e evidence) over(v *trust.Verifier, s *trust.Sight) *trust.Sight {
	for i := range e {
		if next, err := s.Learn(v, &e[i]); err == nil {
			s = next
		}
	}
	return s
}

func (e evidence) height() (height uint64) {
	for _, one := range e {
		if n := len(one.Checkpoints); n > 0 {
			height = max(height, one.Checkpoints[n-1].Header.Height)
		}
	}
	return height
}

// A reserveRecord is the start of a record's body, after its length in four bytes. The rest is a snapshot, or nothing.
type reserveRecord struct {
	jump      *jump
	revouched []trust.Credential
	evidence  []trust.Evidence
}

// Code implements codec.Value.
func (r *reserveRecord) Code(c *codec.Coder) {
	codec.Optional(c, &r.jump)
	codec.List(c, &r.revouched, 1<<16)
	codec.List(c, &r.evidence, 1<<16)
}

func (r *reserveRecord) body(snapshot ...[]byte) [][]byte {
	encoded := codec.Encode(r)
	return append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded}, snapshot...)
}

// decode keeps none of a body's memory, except in the snapshot that it returns.
func (r *reserveRecord) decode(body []byte) (snapshot []byte, err error) {
	if len(body) < 4 || int(binary.BigEndian.Uint32(body)) > len(body)-4 {
		return nil, ErrDamaged
	}
	end := 4 + int(binary.BigEndian.Uint32(body))
	return body[end:], codec.Decode(bytes.Clone(body[4:end]), r)
}

// openReserve loads the records that verify. It does not judge damage: HeightFile and the journal tell what the reserve once held.
func openReserve(d disk.Disk, v *trust.Verifier, network trust.Hash, pool *roster.Pool) (*reserve, error) {
	r := &reserve{log: halves{disk: d, name: ReserveFile}}
	data, err := readOrLose(d, ReserveFile, HeightFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	run, _ := r.log.read(data)
	for _, stored := range run {
		if r.replay(v, network, pool, stored.Body) != nil {
			r.log.sound = false
			break
		}
	}
	r.log.unsure = bytes.Clone(r.log.unsure) // so that the rest of the file can be collected
	return r, nil
}

func (r *reserve) replay(v *trust.Verifier, network trust.Hash, pool *roster.Pool, body []byte) error {
	var next reserveRecord
	snapshot, err := next.decode(body)
	head := r.kept.head
	switch {
	case err != nil:
	case len(snapshot) > 0:
		head, err = trust.Restore(v, network, snapshot, pool)
	case next.jump != nil && head == nil:
		err = ErrDamaged
	case next.jump != nil:
		head, err = next.jump.from(v, head)
	}
	if err == nil {
		r.kept = reserved{head, next.revouched, next.evidence}
	}
	return err
}

// confirm makes what was loaded durable.
func (r *reserve) confirm() error {
	if r.log.room == 0 {
		return ErrDamaged
	}
	defer r.log.release()
	return r.log.open()
}

// put durably replaces the contents.
func (r *reserve) put(next reserved) error {
	defer r.log.release()
	var err error
	if added := r.additionFor(next); added != nil {
		err = r.log.put(record.Added, added)
	} else if base := next.base(); sizeOf(base)+record.HeaderSize <= r.log.room {
		err = r.log.put(record.Base, base)
	} else {
		err = r.log.create(roomFor(sizeOf(base)), base)
	}
	if err == nil {
		r.kept = next
	}
	return err
}

// additionFor returns the body of a record that leads to some contents, or nil if that takes a base.
func (r *reserve) additionFor(next reserved) [][]byte {
	if next.head == nil || r.kept.head == nil {
		return nil
	}
	added := reserveRecord{revouched: next.revouched, evidence: next.evidence}
	if next.head != r.kept.head {
		added.jump = shortJump(r.kept.head, next.head)
		if added.jump == nil {
			return nil
		}
	}
	if body := added.body(); r.log.takes(sizeOf(body)) {
		return body
	}
	return nil
}

func (c reserved) base() [][]byte {
	base := reserveRecord{revouched: c.revouched, evidence: c.evidence}
	if c.head == nil {
		return base.body()
	}
	return base.body(c.head.SnapshotPieces()...)
}

// grow replaces the file by a larger one with the same contents, unless it has room for a snapshot of some size.
func (r *reserve) grow(snapshotSize int) error {
	if !r.tooSmallFor(snapshotSize) {
		return nil
	}
	base := r.kept.base()
	if err := r.log.create(roomFor(max(snapshotSize, sizeOf(base))), base); err != nil {
		return fmt.Errorf("setting room aside for a head: %w", err)
	}
	return nil
}

func (r *reserve) tooSmallFor(snapshotSize int) bool { return r.log.room < roomFor(snapshotSize) }

// roomFor returns the size of a half that holds a snapshot with a quarter to spare, and some evidence.
func roomFor(snapshotSize int) int {
	room := fullRoom
	for room < snapshotSize+snapshotSize/4+fullRoom/2 {
		room *= 2
	}
	return room
}

func sizeOf(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}
