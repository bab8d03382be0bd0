package trust

import (
	"bytes"
	"encoding/binary"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Tally is what the state remembers of one signer's activity.
type Tally struct {
	Sequences [Sequences]Position
	// Spent is the part of its budget that the signer has used.
	Spent uint32
	// LastVouch is the height of the signer's latest vouch.
	LastVouch uint64
}

// Code implements codec.Value.
func (t *Tally) Code(c *codec.Coder) {
	for i := range t.Sequences {
		t.Sequences[i].Code(c)
	}
	codec.Uint(c, &t.Spent)
	codec.Uint(c, &t.LastVouch)
}

// A Summary is the whole state but for the roster's pages.
type Summary struct {
	Authority Authority
	// Tallies is indexed by SignerID.
	Tallies []Tally
	// Admissions counts all there ever were, and Machines those still in.
	Admissions uint64
	Machines   uint32
	Slots      uint32
	Roster     Hash
	Extension  Extension
}

func (s *Summary) codeRest(c *codec.Coder) {
	codec.List(c, &s.Tallies, MaxSigners)
	codec.Uint(c, &s.Admissions)
	codec.Uint(c, &s.Machines)
	codec.Uint(c, &s.Slots)
	s.Roster.Code(c)
	s.Extension.Code(c)
}

// Code implements codec.Value.
func (s *Summary) Code(c *codec.Coder) {
	s.Authority.Code(c)
	s.codeRest(c)
	s.Extension.Settings.codeAccess(c)
}

// wellFormed reports whether the lists that go by signer have a place for each, and any access rules are the right ones.
func (s *Summary) wellFormed() bool {
	signers, tickets := len(s.Authority.Signers), len(s.Extension.Tickets)
	return len(s.Tallies) == signers && (tickets == 0 || tickets == signers) && s.Extension.Settings.accessFits()
}

// hash takes the authority's hash, which changes only with the epoch.
func (s *Summary) hash(authority Hash) Hash {
	return HashOf("state", codec.Func(func(c *codec.Coder) {
		authority.Code(c)
		s.codeRest(c)
	}))
}

// A Checkpoint is a sealed header with the summary that it hashes.
type Checkpoint struct {
	SealedHeader
	Summary Summary
}

// Code implements codec.Value.
func (k *Checkpoint) Code(c *codec.Coder) {
	k.SealedHeader.Code(c)
	k.Summary.Code(c)
}

// NewGenesis returns the checkpoint at height 0. Its header's hash is the
// network's name. The time is in Unix milliseconds.
func NewGenesis(authority Authority, time uint64) (Checkpoint, error) {
	if authority.Epoch != 0 || len(authority.ActiveIDs()) != len(authority.Signers) {
		return Checkpoint{}, ErrBadAuthority.with("a genesis is in epoch 0 and has no removed signer")
	}
	if err := authority.Check(); err != nil {
		return Checkpoint{}, err
	}
	genesis := Checkpoint{Summary: Summary{Authority: authority, Tallies: make([]Tally, len(authority.Signers))}}
	settings := &genesis.Summary.Extension.Settings
	settings.Binds, settings.OldAgentsEnded = authority.HasRecords(), authority.HasTickets()
	genesis.Summary.beginTickets()
	genesis.Header = Header{Time: time, State: genesis.Summary.hash(authority.Hash())}
	return genesis, nil
}

// A State is a verified head with its whole roster. It never changes.
type State struct {
	Sight
	Roster roster.Roster
}

func (t Trail) with(table roster.Roster) *State {
	return &State{Sight{Trail: t, Known: table.Part()}, table}
}

// Begin returns the state at the genesis of a network. The pool is nil unless
// one process holds many machines.
func Begin(network Hash, genesis Checkpoint, pool *roster.Pool) (*State, error) {
	rebuilt, err := NewGenesis(genesis.Summary.Authority, genesis.Header.Time)
	if err != nil {
		return nil, err
	}
	if rebuilt.Header.Hash() != network {
		return nil, ErrWrongNetwork
	}
	trail := Trail{Network: network, Checkpoint: rebuilt, Epochs: []Checkpoint{rebuilt}, lasting: []int{0}, hash: network, authority: rebuilt.Summary.Authority.Hash()}
	return trail.with(pool.Empty()), nil
}

// Snapshot encodes the state for Restore.
func (s *State) Snapshot() []byte { return bytes.Join(s.SnapshotPieces(), nil) }

// SnapshotPieces returns Snapshot in pieces, without copying the roster. They
// must not be changed.
func (s *State) SnapshotPieces() [][]byte {
	count := s.Roster.Pages()
	pieces := append(make([][]byte, 0, 1+2*count), codec.Encode(codec.Func(func(c *codec.Coder) {
		codec.List(c, new(s.Proof()), maxProof)
		codec.Uint(c, &count)
	})))
	for i := range count {
		page := s.Roster.Page(i)
		pieces = append(pieces, binary.AppendUvarint(nil, uint64(len(page))), page)
	}
	return pieces
}

const maxProof = 1 << 20

type snapshot struct {
	checkpoints []Checkpoint
	pages       [][]byte
}

func (s *snapshot) Code(c *codec.Coder) {
	codec.List(c, &s.checkpoints, maxProof)
	codec.ListOf(c, &s.pages, roster.MaxPages, func(c *codec.Coder, page *[]byte) { c.Bytes(page, roster.MaxPageBytes) })
}

// Restore verifies a Snapshot from the genesis on. It keeps no part of data.
func Restore(v *Verifier, network Hash, data []byte, pool *roster.Pool) (*State, error) {
	var stored snapshot
	if err := codec.Decode(data, &stored); err != nil {
		return nil, ErrMalformed.with("%v", err)
	}
	return Assemble(v, network, stored.checkpoints, stored.pages, pool)
}

// Assemble verifies a Trail's Proof and every page of its roster.
func Assemble(v *Verifier, network Hash, proof []Checkpoint, pages [][]byte, pool *roster.Pool) (*State, error) {
	if len(proof) == 0 {
		return nil, ErrMalformed.with("no genesis")
	}
	first, err := Begin(network, proof[0], pool)
	if err != nil {
		return nil, err
	}
	trail, err := first.Follow(v, proof[1:])
	if err != nil {
		return nil, err
	}
	draft := first.Roster.Edit()
	for i, page := range pages {
		if err := draft.SetPage(uint32(i), page); err != nil {
			return nil, ErrWrongState.with("%v", err)
		}
	}
	return trail.Complete(draft)
}
