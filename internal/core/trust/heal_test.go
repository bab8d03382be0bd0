package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAHealNeedsAQuorumsVoteForItsOwnRunEpochAndTurn(t *testing.T) {
	for name, spoil := range map[string]func(*trusttest.Network, *trust.Update){
		"too few votes":   func(_ *trusttest.Network, u *trust.Update) { u.Heal.Votes = u.Heal.Votes[1:] },
		"another machine": func(_ *trusttest.Network, u *trust.Update) { u.Heal.Ends[0].Machine.Slot++ },
		"a new run":       func(n *trusttest.Network, _ *trust.Update) { n.BeginRun("restored") },
		"a new epoch":     func(n *trusttest.Network, _ *trust.Update) { n.Commit(n.Change(func(*trust.Change) {})) },
		"a second time":   func(n *trusttest.Network, u *trust.Update) { n.Commit(*u) },
	} {
		n := trusttest.New(1, 4)
		machines := n.Enrol(0, "oslo", 2)
		u := n.VoteFor(&trust.Heal{Ends: []trust.HealEnd{{Machine: n.Credential(machines[0]).Target().Ref()}}})
		if _, err := n.Propose(u); err != nil {
			t.Fatal(err)
		}
		spoil(n, &u)
		if _, err := n.Propose(u); !errors.Is(err, trust.ErrBadSignature) && !errors.Is(err, trust.ErrNoQuorum) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAHealIsVoidInABlockThatBeginsARun(t *testing.T) {
	n := trusttest.New(1, 4)
	u := n.VoteFor(&trust.Heal{Final: new(trust.Healing)})
	if _, err := n.ProposeWith(trust.Annex{Starts: n.Starts("alone", 2)}, u); err != nil {
		t.Errorf("within the run: %v", err)
	}
	if _, err := n.ProposeWith(trust.Annex{Starts: n.Starts("restored", 0, 1, 2)}, u); !errors.Is(err, trust.ErrBadSignature) {
		t.Errorf("in the first block after a restore: %v", err)
	}
}

func TestAHealThatOpensAnEpochEndsItsBlock(t *testing.T) {
	n := trusttest.New(1, 4)
	machines := n.Enrol(0, "oslo", 1)
	u := n.VoteFor(&trust.Heal{Final: &trust.Healing{NewEpoch: true}})
	if _, err := n.Propose(u, n.Leave(machines[0])); !errors.Is(err, trust.ErrBlockFull) {
		t.Errorf("an update after it gives %v", err)
	}
	n.Commit(u)
	if restored, err := trust.Restore(n.Verifier, n.ID, n.State.Snapshot(), nil); err != nil || restored.EpochAfter() != 1 {
		t.Errorf("its checkpoint cannot be followed: %v", err)
	}
}

func FuzzHeal(f *testing.F) {
	n := trusttest.New(1, 4)
	machine := n.Credential(n.Enrol(0, "oslo", 1)[0]).Target().Ref()
	f.Add(codec.Encode(&trust.Heal{Ends: []trust.HealEnd{{Machine: machine}}, Tokens: []trust.PublicKey{{1}}, Final: &trust.Healing{NewEpoch: true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h trust.Heal
		if codec.Decode(data, &h) != nil {
			return
		}
		if proposal, err := n.Propose(n.VoteFor(&h)); err == nil {
			if _, _, err := n.State.Replay(n.Verifier, []trust.SealedBlock{{Block: proposal.Block, Seal: n.Seal(&proposal.Block)}}); err != nil {
				t.Errorf("a block that voters build does not replay: %v", err)
			}
		}
	})
}
