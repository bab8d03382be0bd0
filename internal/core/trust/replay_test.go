package trust_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// randomBlock commits a few random updates, and keeps in to those admitted.
func randomBlock(n *trusttest.Network, r *rand.Rand, in *[]*trusttest.Machine) {
	active := n.State.Authority().ActiveIDs()
	r.Shuffle(len(active), func(i, j int) { active[i], active[j] = active[j], active[i] })
	r.Shuffle(len(*in), func(i, j int) { (*in)[i], (*in)[j] = (*in)[j], (*in)[i] })
	var updates []trust.Update
	if ms := *in; len(ms) > 3 {
		for _, u := range []trust.Update{n.Rotate(ms[0]), n.Leave(ms[1]), n.Order(ms[2], ms[3])} {
			if r.IntN(2) == 0 {
				updates = append(updates, u)
			}
		}
	}
	joining := []*trusttest.Machine{n.NewMachine("oslo"), n.NewMachine("rome"), n.NewMachine("rome")}[r.IntN(3):]
	updates = append(updates, n.Admit(active[0], joining...))
	switch r.IntN(15) {
	case 0:
		updates = append(updates, n.Change(func(c *trust.Change) {
			c.Authority.Signers = append(c.Authority.Signers, n.NewSigner())
			c.Authority.Policy.Rest = r.Uint32N(8)
		}))
	case 1:
		if len(active) > 3 {
			updates = append(updates, n.Remove(active[1], active[2], n.State.Height(), false))
		}
	}
	n.Commit(updates...)
	*in = slices.DeleteFunc(append(*in, joining...), func(m *trusttest.Machine) bool { return n.Credential(m) == nil })
}

// Building, replaying in any batches, skipping by checkpoints and reloading a
// directory all give the same state, and its gate passes the current
// credentials and no other that ever existed.
func TestEveryWayToAHeadAgrees(t *testing.T) {
	for seed := range uint64(12) {
		r, v := rand.New(rand.NewPCG(seed, 0)), new(trust.Verifier)
		n := trusttest.New(seed, 4, func(a *trust.Authority) { a.Policy.Rest, a.Policy.Budget = 5, 6 })
		var in []*trusttest.Machine
		for range 80 {
			randomBlock(n, r, &in)
		}
		state, current, issued := n.Begin(), map[trust.PublicKey]*trust.Credential{}, []*trust.Credential(nil)
		for state.Height() < n.State.Height() {
			next, applied, err := state.Replay(v, n.Blocks[state.Height():min(n.State.Height(), state.Height()+1+r.Uint64N(20))])
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for _, block := range applied {
				for _, e := range block.Effects {
					if e.New == nil {
						delete(current, e.Old.Identity)
					} else {
						current[e.New.Identity], issued = e.New, append(issued, e.New)
					}
				}
			}
			state = next
		}
		restored, err := trust.Restore(v, n.ID, state.Snapshot(), nil)
		if err != nil || !slices.Equal(restored.Snapshot(), n.State.Snapshot()) {
			t.Fatalf("seed %d: the states differ (%v)", seed, err)
		}
		for _, k := range issued {
			if err := restored.Gate(v, k); (err == nil) != (current[k.Identity] == k) {
				t.Fatalf("seed %d: the gate says %v of %s, generation %d", seed, err, k.Name, k.Generation)
			}
		}
		expectReloadedDirectoryAgrees(t, n, restored, slices.Collect(maps.Values(current)), issued)
	}
}

func expectReloadedDirectoryAgrees(t *testing.T, n *trusttest.Network, s *trust.State, current, issued []*trust.Credential) {
	t.Helper()
	directory := trust.NewDirectory(s, nil)
	var former []trust.PublicKey
	for _, k := range issued {
		if n.Directory.ByIdentity(k.Identity) == nil {
			former = append(former, k.Identity)
		}
	}
	directory.LoadFormer(former, nil)
	expect(t, "an unfilled directory", directory.Check(s), trust.ErrWrongState)
	directory.LoadCredentials(current)
	expect(t, "a filled directory", directory.Check(s), nil)
	if got := len(slices.Collect(n.Directory.Credentials())); got != len(current) {
		t.Errorf("the directory lists %d machines, want %d", got, len(current))
	}
	var joining []*trusttest.Machine
	for range 12 {
		joining = append(joining, n.NewMachine("oslo"))
	}
	proposal := trusttest.Must(n.Propose(n.Admit(s.Authority().ActiveIDs()[0], joining...)))
	_, err := trust.CheckProposal(s, directory, n.Verifier, &proposal.Block)
	expect(t, "a proposal checked on a reloaded directory", err, nil)
}

func TestNoByteOfASealedBlockCanChange(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 2)
	parent := n.State
	block := n.Commit(n.Rotate(ms[0]), n.Revoke(1, ms[1])).SealedBlock
	encoded := codec.Encode(&block)
	for i := range encoded {
		changed := slices.Clone(encoded)
		changed[i] ^= 1
		var b trust.SealedBlock
		if codec.Decode(changed, &b) != nil {
			continue
		}
		if _, _, err := parent.Replay(n.Verifier, []trust.SealedBlock{b}); err == nil {
			t.Errorf("replay took a change of byte %d", i)
		}
	}
}

func TestNoByteOfASnapshotCanChangeTheState(t *testing.T) {
	n := trusttest.New(1, 2)
	n.Enrol(0, "oslo", 2)
	n.Commit(n.Remove(0, 1, 1, false))
	n.Enrol(1, "oslo", 1)
	snapshot := n.State.Snapshot()
	for i := range snapshot {
		changed := slices.Clone(snapshot)
		changed[i] ^= 1
		if s, err := trust.Restore(n.Verifier, n.ID, changed, nil); err == nil && !slices.Equal(s.Snapshot(), snapshot) {
			t.Errorf("a change of byte %d restored another state", i)
		}
	}
}

func TestOnlyAQuorumOfCommitsIsASeal(t *testing.T) {
	n := trusttest.New(1, 12)
	p := trusttest.Must(n.Propose(n.Admit(0, n.NewMachine("oslo"))))
	votes := n.Seal(&p.Block).Votes
	for what, c := range map[string]struct {
		seal trust.Certificate
		want error
	}{
		"eight":         {trust.Certificate{Votes: votes}, nil},
		"none":          {trust.Certificate{}, trust.ErrNoQuorum},
		"seven":         {trust.Certificate{Votes: votes[1:]}, trust.ErrNoQuorum},
		"one twice":     {trust.Certificate{Votes: append(votes[:7:7], votes[0])}, trust.ErrNoQuorum},
		"a stranger":    {trust.Certificate{Votes: append(votes[:7:7], trust.Vote{Signer: 9999})}, trust.ErrNoQuorum},
		"another round": {trust.Certificate{Round: 1, Votes: votes}, trust.ErrBadSignature},
		"prepares":      {trust.Certificate{Votes: n.Quorum(trust.PrepareStatement(n.ID, p.Head(), 0))}, trust.ErrBadSignature},
	} {
		_, _, err := n.State.Replay(n.Verifier, []trust.SealedBlock{{Block: p.Block, Seal: c.seal}})
		expect(t, what, err, c.want)
		_, _, err = p.Seal(n.Verifier, c.seal)
		expect(t, what, err, c.want)
	}
}

func TestReplayDropsTheSealsThatItDidNotCheck(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Enrol(0, "oslo", 1)
	n.Commit(n.Remove(0, 1, 1, false))
	n.Enrol(1, "oslo", 1)
	n.Enrol(1, "oslo", 1)
	_, applied, err := n.Begin().Replay(n.Verifier, n.Blocks)
	expect(t, "replay", err, nil)
	for i, block := range applied {
		if block.Seal.Empty() != (i%2 == 0) {
			t.Errorf("block %d: seal kept is %v", i+1, !block.Seal.Empty())
		}
	}
	n.Blocks[1].Seal = trust.Certificate{}
	_, _, err = n.Begin().Replay(n.Verifier, n.Blocks)
	expect(t, "an unsealed authority change", err, trust.ErrNoQuorum)
	_, err = n.Begin().Follow(n.Verifier, []trust.Checkpoint{n.State.Checkpoint})
	expect(t, "a skipped epoch", err, trust.ErrWrongEpoch)
}

func TestNewerRulesStopReplayButNotCheckpoints(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Rules = trust.Rules + 1 }))
	old := n.State
	n.Commit()
	_, _, err := old.Replay(n.Verifier, n.Blocks[2:])
	expect(t, "replay", err, trust.ErrUnknownRule)
	trail := trusttest.Must(old.Follow(n.Verifier, []trust.Checkpoint{n.State.Checkpoint}))
	expect(t, "the gate", trusttest.Must(trail.Complete(old.Roster.Edit())).Gate(n.Verifier, n.Credential(m)), nil)
}

func TestAPinRulesOutOlderHeadsAndOtherHistories(t *testing.T) {
	n, rival := trusttest.New(1, 4), trusttest.New(1, 4)
	n.Commit(n.Remove(0, 1, 0, true))
	early := n.State
	n.Enrol(1, "oslo", 1)
	rival.Commit(rival.Remove(1, 0, 0, true))
	rival.Enrol(0, "oslo", 1)
	if pin := n.State.Pin(); !n.State.Reaches(pin) || early.Reaches(pin) || rival.State.Reaches(pin) {
		t.Error("only the pinned head should reach the pin")
	}
	expect(t, "rival seals", n.State.CheckFork(n.Verifier, &trust.Fork{Ours: early.SealedHeader, Rival: rival.State.Epochs[1].SealedHeader}), nil)
	expect(t, "one log", n.State.CheckFork(n.Verifier, &trust.Fork{Ours: early.SealedHeader, Rival: n.State.SealedHeader}), trust.ErrNotAFork)
	unsealed := trust.SealedHeader{Header: rival.Blocks[0].Header}
	expect(t, "an unsealed rival", n.State.CheckFork(n.Verifier, &trust.Fork{Ours: early.SealedHeader, Rival: unsealed}), trust.ErrNoQuorum)
}
