package store

import (
	"bytes"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// An entry is one thing in the journal, and a record's body is a list of them. Its kind says which
// field it has. Except for denials, each replaces the last of its kind.
type entry struct {
	kind     entryKind
	network  trust.Hash
	owed     Owed
	denial   trust.Denial
	evidence evidence
	excluded []exclusions
	unsure   bool
	jump     *jump
	// These are a tmpfs copy's own.
	ended     []exclusions
	revouched []trust.Credential
	givenUp   trust.Hash
}

type entryKind uint8

const (
	entryNetwork entryKind = 1 + iota
	entryOwed
	entryDenial
	entryEvidence
	entryUntagged // is read as entryExcluded
	entryExcluded
	entryUnsure
	entryJump
	entryTmpfsCopy
	entryGivenUp
)

// Owed is what a machine once had on its disk and has lost. It passes no traffic until that is made good.
type Owed struct {
	// Denials says that some may be lost. Digest is that of the open ones, or zero if none is known of.
	Denials bool
	Digest  [8]byte
	// Height is that of lost evidence.
	Height uint64
}

// Code implements codec.Value.
func (e *entry) Code(c *codec.Coder) {
	switch codec.Uint(c, &e.kind); e.kind {
	case entryNetwork:
		e.network.Code(c)
	case entryOwed:
		c.Bool(&e.owed.Denials)
		c.Fixed(e.owed.Digest[:])
		codec.Uint(c, &e.owed.Height)
	case entryDenial:
		e.denial.Code(c)
	case entryEvidence:
		for i := range e.evidence {
			codec.List(c, &e.evidence[i], 1<<16)
		}
	case entryExcluded:
		codec.List(c, &e.excluded, 1<<16)
	case entryUntagged:
		var found []untagged
		codec.List(c, &found, 1<<16)
		for _, one := range found {
			e.excluded = append(e.excluded, exclusions(one))
		}
		e.kind = entryExcluded
	case entryJump:
		codec.Optional(c, &e.jump)
	case entryTmpfsCopy:
		codec.List(c, &e.ended, 1<<16)
		codec.List(c, &e.revouched, 1<<16)
	case entryGivenUp:
		e.givenUp.Code(c)
	case entryUnsure:
		c.Bool(&e.unsure)
	default:
		c.Reject("unknown kind of entry %d", e.kind)
	}
}

func (e *entry) key() trust.Hash {
	if e.kind == entryDenial {
		return e.denial.ID()
	}
	return trust.Hash{byte(e.kind)}
}

// bodyOf lists encoded entries.
func bodyOf(entries ...[]byte) [][]byte {
	count := codec.Encode(codec.Func(func(c *codec.Coder) { codec.Uint(c, new(uint32(len(entries)))) }))
	return append([][]byte{count}, entries...)
}

// entriesOf decodes a record's body, and keeps none of its memory.
func entriesOf(body []byte) (entries []entry, err error) {
	if err := codec.Decode(bytes.Clone(body), codec.Func(func(c *codec.Coder) { codec.List(c, &entries, 1<<20) })); err != nil {
		return nil, err
	}
	return entries, nil
}
