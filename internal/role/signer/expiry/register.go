package expiry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

const (
	// pagePrefix starts the rows of the register, by the number of the page. Losing them only makes the counts start again.
	pagePrefix = "Sl"
	pageSlots  = 1024
	// dateKey is the row with the time of the last roll call.
	dateKey = "SL"
)

// A record is what the signer knows of the machine in one slot.
type record struct {
	// admitted and generation are those of the credential that the rest is about. Any other is a sign of life.
	admitted   uint64
	generation uint32
	// seen is the Unix time of its last sign of life that the signer could date, or 0. It is only for reports.
	seen uint64
	// silence is how long the signer had called the roll without a sign of it, as of the last roll call.
	// Absence is the part of that which counts toward expiry.
	silence, absence time.Duration
	proof

	// heardAt is the uptime of its last sign of life, or 0 if there has been none since the signer started.
	heardAt time.Duration
}

// A proof shows that the signer can ask a machine without the coordinator. Unlike the rest of a record, it outlasts a rotation.
type proof struct {
	// summoned says that the machine has answered a summons, and has not since answered a roll call's poll alone.
	summoned bool
	// age is how long the signer has called the roll since that answer.
	age time.Duration
	// company is the size of the machine's depot at that answer.
	company uint32
	// witnessed is the height at the last roll call that the machine answered, or at which witnesses spoke for it.
	witnessed uint64
}

// isProved reports whether the machine answered a summons at or near its last sign of life.
// The silence of any other machine may be the coordinator's doing. Near allows for a rotation just after a long weekend.
func (r *record) isProved(limit time.Duration) bool { return r.summoned && r.age-r.silence <= limit/8 }

// Code implements codec.Value.
func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.admitted)
	codec.Uint(c, &r.generation)
	codec.Uint(c, &r.seen)
	c.Bool(&r.summoned)
	codec.Uint(c, &r.company)
	codec.Uint(c, &r.witnessed)
	for _, span := range []*time.Duration{&r.silence, &r.absence, &r.age} {
		seconds := uint32(*span / time.Second)
		codec.Uint(c, &seconds)
		if c.Decoding() {
			*span = time.Duration(seconds) * time.Second
		}
	}
}

func (r *record) isOf(k *trust.Credential) bool {
	return r.admitted == k.Admitted && r.generation == k.Generation
}

// A register holds the records by slot.
type register []record

// Code implements codec.Value, for one page.
func (g *register) Code(c *codec.Coder) { codec.List(c, (*[]record)(g), pageSlots) }

// of returns a machine's record. That starts again, at an uptime, if the machine is new or has rotated.
func (g *register) of(k *trust.Credential, now time.Duration) *record {
	if missing := int(k.Slot) + 1 - len(*g); missing > 0 {
		*g = append(*g, make(register, missing)...)
	}
	r := &(*g)[k.Slot]
	if r.admitted != k.Admitted {
		r.proof = proof{}
	}
	if !r.isOf(k) {
		*r = record{admitted: k.Admitted, generation: k.Generation, proof: r.proof, heardAt: now}
	}
	return r
}

func pageKey(page int) []byte { return binary.BigEndian.AppendUint32([]byte(pagePrefix), uint32(page)) }

// loadRegister stops at the first page that is missing or unreadable.
func loadRegister(db kv.Reader) (g register, countedOn time.Time, _ error) {
	date, err := db.Get([]byte(dateKey))
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, countedOn, err
	} else if len(date) == 8 {
		countedOn = time.Unix(int64(binary.BigEndian.Uint64(date)), 0)
	}
	err = db.Scan([]byte(pagePrefix), kv.PrefixEnd([]byte(pagePrefix)), func(key, row []byte) bool {
		var page register
		if !bytes.Equal(key, pageKey(len(g)/pageSlots)) || codec.Decode(row, &page) != nil {
			return false
		}
		g = append(g, page...)
		return true
	})
	return g, countedOn, err
}

func (g register) rows(countedOn time.Time) *kv.Batch {
	var batch kv.Batch
	for page := range slices.Chunk(g, pageSlots) {
		batch.Set(pageKey(batch.Len()), codec.Encode(&page))
	}
	batch.Set([]byte(dateKey), binary.BigEndian.AppendUint64(nil, uint64(countedOn.Unix())))
	return &batch
}
