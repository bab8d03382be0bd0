package store

import (
	"bytes"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// An entry is one thing in the journal or the tmpfs copy, and a record's body is a list of them. Its kind
// says which field it has. Except for denials, each replaces the last of its kind.
type entry struct {
	kind    entryKind
	network trust.Hash
	owed    Owed
	denial  trust.Denial
	// overflowing says that a denial had no room.
	overflowing bool
	beyond      beyond
	branch      lineage.Stretch

	// These are the parts of a summary.
	evidence evidence
	excluded exclusion.List
	// Only older versions put a jump in the journal.
	jump *jump

	// These are a tmpfs copy's own.
	revouched []trust.Credential
	record    uint64
}

type entryKind uint8

const (
	entryNetwork entryKind = 1 + iota
	entryOwed
	entryDenial
	entryEvidence
	entryUntagged // is read as entryExcluded
	entryExcluded
	entryOverflowing
	entryJump
	entryTmpfsCopy
	entryGivenUp
	entryBeyond
	entryRecord
	entryBranch
)

// Owed is what a machine knows that it has lost. It passes no traffic until that is made good.
type Owed struct {
	// Unknown says that the machine cannot tell what it has lost, so only the signers can make it good.
	Unknown bool
	// Height is that of a head or of evidence which it has enforced. A head as high makes that good, from any node, if it is of the same Branch.
	Height uint64
}

// beyond says how far the machine has been ahead of its file of heads, so that a start can tell whether it still has all that.
type beyond struct {
	height uint64
	// record is the number of the reserve's record that it relies on, or forever if not even a summary had room.
	record uint64
}

// Code implements codec.Value.
func (e *entry) Code(c *codec.Coder) {
	switch codec.Uint(c, &e.kind); e.kind {
	case entryNetwork:
		e.network.Code(c)
	case entryOwed:
		c.Bool(&e.owed.Unknown)
		c.Fixed(make([]byte, 8)) // older versions kept a digest here
		codec.Uint(c, &e.owed.Height)
	case entryDenial:
		trust.CodeDenial(c, &e.denial)
	case entryEvidence:
		parts := [3][]trust.Evidence{e.evidence} // older versions filled all three
		for i := range parts {
			codec.List(c, &parts[i], 1<<16)
		}
		e.evidence = slices.Concat(parts[:]...)
	case entryExcluded:
		e.excluded.Code(c)
	case entryUntagged:
		e.excluded.DecodeUntagged(c)
		e.kind = entryExcluded
	case entryJump:
		codec.Optional(c, &e.jump)
	case entryTmpfsCopy:
		e.excluded.Code(c)
		codec.List(c, &e.revouched, 1<<16)
	case entryGivenUp:
		new(trust.Hash).Code(c) // only 0.8.0 wrote it
	case entryOverflowing:
		c.Bool(&e.overflowing)
	case entryBeyond:
		codec.Uint(c, &e.beyond.height)
		codec.Uint(c, &e.beyond.record)
	case entryBranch:
		e.branch.Code(c)
	case entryRecord:
		codec.Uint(c, &e.record)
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
