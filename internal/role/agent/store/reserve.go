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
// it works on a full disk. Its size does not follow the roster's: the journal keeps a summary of what does not fit.
//
// A base holds the head as a snapshot if that fits, and otherwise as a jump from the file of heads. A record that is added holds a jump.
// Every record holds all the evidence, so only the last record's evidence counts.
type reserve struct {
	log halves
	// kept is what the last record amounts to.
	kept reserved
	// verified is the number of the last record that the start could verify.
	verified uint64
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
	if len(body) < 4 || int64(binary.BigEndian.Uint32(body)) > int64(len(body)-4) {
		return nil, ErrDamaged
	}
	end := 4 + int(binary.BigEndian.Uint32(body))
	return body[end:], codec.Decode(bytes.Clone(body[4:end]), r)
}

// openReserve loads the records that verify. It does not judge damage: HeightFile and the journal tell what the reserve once held.
func openReserve(d disk.Disk, v *trust.Verifier, filed *trust.State, pool *roster.Pool) (*reserve, error) {
	r := &reserve{log: halves{disk: d, name: ReserveFile}}
	data, err := readOrLose(d, ReserveFile, HeightFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	run, _ := r.log.read(data)
	for _, stored := range run {
		if r.replay(v, filed, pool, stored.Body) != nil {
			r.log.sound = false
			break
		}
		r.verified = stored.Height
	}
	r.log.unsure = bytes.Clone(r.log.unsure) // so that the rest of the file can be collected
	return r, nil
}

func (r *reserve) replay(v *trust.Verifier, filed *trust.State, pool *roster.Pool, body []byte) error {
	var next reserveRecord
	snapshot, err := next.decode(body)
	head := r.kept.head
	switch {
	case err != nil:
	case len(snapshot) > 0:
		head, err = trust.Restore(v, filed.Network, snapshot, pool)
	case next.jump == nil:
	case head != nil:
		head, err = next.jump.from(v, head)
	case next.jump.height() > filed.Height():
		head, err = next.jump.from(v, filed)
	case next.jump.height() == filed.Height():
		head = filed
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

// put durably replaces the contents. Filed is the durable head in the file of heads, or nil.
func (r *reserve) put(next reserved, filed *trust.State) error {
	defer r.log.release()
	var err error
	if added := r.additionFor(next, filed); added != nil {
		err = r.log.put(record.Added, added)
	} else if base := next.base(r.log.room, filed); sizeOf(base)+record.HeaderSize <= r.log.room {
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
func (r *reserve) additionFor(next reserved, filed *trust.State) [][]byte {
	if next.head == nil || r.kept.head == nil || filed != nil && filed.Height() > r.kept.head.Height() {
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

// base returns the body of a record that holds the contents, in some room if that can be done.
func (c reserved) base(room int, filed *trust.State) [][]byte {
	base := reserveRecord{revouched: c.revouched, evidence: c.evidence}
	if c.head == nil {
		return base.body()
	}
	whole := base.body(c.head.SnapshotPieces()...)
	if sizeOf(whole)+record.HeaderSize > room && filed != nil {
		base.jump = jumpBetween(filed, c.head, room/leastChange)
	}
	if base.jump == nil {
		return whole
	}
	return base.body()
}

func (r *reserve) missing() bool { return r.log.room == 0 }

// setAside makes the file, with whatever could be read of a damaged one.
func (r *reserve) setAside() error {
	if !r.missing() {
		return nil
	}
	base := r.kept.base(fullRoom, nil)
	if err := r.log.create(roomFor(sizeOf(base)), base); err != nil {
		return fmt.Errorf("setting room aside for a head: %w", err)
	}
	return nil
}

// roomFor returns the size of a half that holds a body with a quarter to spare.
func roomFor(size int) int {
	room := fullRoom
	for room < size+size/4 {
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
