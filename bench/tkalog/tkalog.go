// Package tkalog writes logs for Tailscale's tailnet key authority (TKA), for
// the benchmarks to verify.
//
// TKA's log holds only changes to signers, so it has no update for a machine.
// Its cheapest signed update stands in: one that sets a key's metadata to the
// machine's name and key.
package tkalog

import (
	"fmt"

	"tailscale.com/tka"
	"tailscale.com/types/key"
	"tailscale.com/types/tkatype"
)

// Limit is the most updates that TKA can open or sync.
const Limit = 2000

// A Log is an authority with its private keys.
type Log struct {
	Genesis   tkatype.MarshaledAUM
	Signers   []key.NLPrivate
	Authority *tka.Authority

	storage *tka.Mem
	updates int
}

// New starts a log with one vote for each signer.
func New(signers int) (*Log, error) {
	l := &Log{storage: tka.ChonkMem()}
	state := tka.State{DisablementValues: [][]byte{tka.DisablementKDF([]byte("benchmark"))}}
	for range signers {
		signer := key.NewNLPrivate()
		l.Signers = append(l.Signers, signer)
		state.Keys = append(state.Keys, tka.Key{Kind: tka.Key25519, Public: signer.Public().Verifier(), Votes: 1})
	}
	authority, genesis, err := tka.Create(l.storage, state, l.Signers[0])
	l.Authority, l.Genesis = authority, genesis.Serialize()
	return l, err
}

// Append signs one update. TKA follows every fiftieth with a checkpoint.
func (l *Log) Append() ([]tkatype.MarshaledAUM, error) {
	l.updates++
	builder := l.Authority.NewUpdater(l.Signers[l.updates%len(l.Signers)])
	meta := map[string]string{fmt.Sprintf("machine-%d", l.updates): key.NewNode().Public().String()}
	if err := builder.SetKeyMeta(l.Signers[0].KeyID(), meta); err != nil {
		return nil, err
	}
	updates, err := builder.Finalize(l.storage)
	if err != nil {
		return nil, err
	}
	var encoded []tkatype.MarshaledAUM
	for _, update := range updates {
		encoded = append(encoded, update.Serialize())
	}
	return encoded, l.Authority.Inform(l.storage, updates)
}

// A Follower is one machine's own copy of a log, in memory.
type Follower struct {
	authority *tka.Authority
	storage   *tka.Mem
}

// Follow verifies a genesis.
func Follow(genesis tkatype.MarshaledAUM) (*Follower, error) {
	var first tka.AUM
	if err := first.Unserialize(genesis); err != nil {
		return nil, err
	}
	storage := tka.ChonkMem()
	authority, err := tka.Bootstrap(storage, first)
	return &Follower{authority, storage}, err
}

// Verify decodes, verifies and stores the next updates.
func (f *Follower) Verify(encoded []tkatype.MarshaledAUM) error {
	updates := make([]tka.AUM, len(encoded))
	for i := range updates {
		if err := updates[i].Unserialize(encoded[i]); err != nil {
			return err
		}
	}
	return f.authority.Inform(f.storage, updates)
}
