package trust

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/chain"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
)

// The versions of the validity rules. Policy.Rules says which one is in force.
const (
	// RulesRecovery added recoveries to the first version.
	RulesRecovery = 2
	// RulesRecords added records, settings, sealed denials, the lineage and bindings.
	RulesRecords = 3
	// RulesTickets replaced budgets by tickets and approvals by mandates, and added suspension, reinstatement, tags and access rules.
	RulesTickets = 4
	// Rules is the newest version that this program knows.
	Rules = RulesTickets
)

// HasRecords reports whether the next block is under version 3 of the rules, or a later one.
func (a *Authority) HasRecords() bool { return a.Policy.Rules >= RulesRecords }

// HasTickets reports whether the next block is under version 4 of the rules, or a later one.
func (a *Authority) HasTickets() bool { return a.Policy.Rules >= RulesTickets }

// beginTickets gives a state under version 4 that version's part of the extension, if it has none yet. The block that switches
// leaves that to the next, so that every program of the version before can replay it.
func (s *Summary) beginTickets() {
	if s.Authority.HasTickets() && len(s.Extension.Tickets) == 0 {
		s.Extension.Settings.Binds = true
		s.grantTickets()
	}
}

// maxExtension is the most that agents of 0.9.1 accept.
const maxExtension = 1 << 16

// An Extension is the state that was added after the first version of the rules. A summary holds it as
// one string of bytes, which a program that is too old to read it can still hash.
//
// States share its slices, so a change replaces a slice and never edits one.
//
// The fields after Recovered are left out if all of them are zero, and then Recovered too if that is 0.
type Extension struct {
	// Recovered is the height of the latest recovery, or 0. It is all that version 2 has.
	Recovered uint64

	Settings Settings
	// DenialsFrom holds, by SignerID, the first epoch whose single-signer denials still count.
	// Signers beyond its end have 0.
	DenialsFrom []uint32
	Lineage     lineage.Lineage
	// NextAddress is the number of the mesh address that the next admission tries first.
	// It is zero until the first admission with a binding.
	NextAddress uint32

	// The fields from here on are those of version 4, and so are some of the Settings.

	// Tickets is indexed by SignerID. Use Summary.Tickets.
	Tickets []Tickets
	// Dismissed is the first epoch whose orders and removals no dismissal has ended.
	Dismissed uint32
	// History commits to the hash of every earlier block, from the one that switched to version 4.
	History chain.History
	Healed  Healed
	// Amended is the greatest that any binding has had.
	Amended uint64
	// Hoards is indexed by SignerID. Use Summary.Hoard.
	Hoards []uint32
	// HostsBeforeRuns has the LastHost before each of the Lineage's latest runs. Use Summary.LastHostBy.
	HostsBeforeRuns []roster.Host
	// Later is room for later versions.
	Later []byte
}

func (e *Extension) codeRecords(c *codec.Coder) {
	e.Settings.Code(c)
	codec.ListOf(c, &e.DenialsFrom, MaxSigners, codec.Uint)
	e.Lineage.Code(c)
	codec.Uint(c, &e.NextAddress)
	var fourth []byte // to agents of 0.9.1, a string of bytes like the whole extension
	if len(e.Tickets) > 0 {
		fourth = codec.Encode(codec.Func(e.codeTickets))
	}
	if c.Bytes(&fourth, maxExtension); c.Decoding() && len(fourth) > 0 {
		if err := codec.Decode(fourth, codec.Func(e.codeTickets)); err != nil {
			c.Reject("%v", err)
		}
	}
}

func (e *Extension) codeTickets(c *codec.Coder) {
	codec.List(c, &e.Tickets, MaxSigners)
	codec.Uint(c, &e.Dismissed)
	e.Settings.codeTickets(c)
	e.History.Code(c)
	e.Healed.Code(c)
	codec.Uint(c, &e.Amended)
	codec.ListOf(c, &e.Hoards, MaxSigners, codec.Uint)
	codec.ListOf(c, &e.HostsBeforeRuns, lineage.MaxRuns, codec.Uint)
	c.Bytes(&e.Later, maxExtension)
}

var noRecords = codec.Encode(codec.Func(new(Extension).codeRecords))

// bytes leaves out the parts that are zero, so the states of earlier versions keep their hashes.
func (e *Extension) bytes() []byte {
	recovered := binary.AppendUvarint(nil, e.Recovered)
	switch records := codec.Encode(codec.Func(e.codeRecords)); {
	case !bytes.Equal(records, noRecords):
		return append(recovered, records...)
	case e.Recovered > 0:
		return recovered
	default:
		return nil
	}
}

// Code implements codec.Value. A decoded extension shares no memory with its input.
func (e *Extension) Code(c *codec.Coder) {
	data := e.bytes()
	c.Bytes(&data, maxExtension)
	if !c.Decoding() {
		return
	}
	*e = Extension{}
	recovered, size := binary.Uvarint(data)
	e.Recovered = recovered
	if size > 0 && size < len(data) {
		if err := codec.Decode(slices.Clone(data[size:]), codec.Func(e.codeRecords)); err != nil {
			c.Reject("extension: %v", err)
		}
	}
	if !bytes.Equal(e.bytes(), data) {
		c.Reject("extension not in its shortest form")
	}
}

// Recovered returns the height of the latest recovery, or 0.
func (s *Summary) Recovered() uint64 { return s.Extension.Recovered }

// Settings returns the settings at the head. They must not be changed.
func (t *Trail) Settings() *Settings { return &t.Summary.Extension.Settings }
