package trust_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// twoBranches returns networks that share two blocks. The servers were then restored, and live went on in a new run.
func twoBranches() (live, lost *trusttest.Network) {
	live, lost = trusttest.New(1, 4), trusttest.New(1, 4)
	for _, n := range []*trusttest.Network{live, lost} {
		n.BeginRun("first")
		n.Enrol(0, "oslo", 3)
	}
	live.BeginRun("restored")
	return live, lost
}

func commitEmpty(n *trusttest.Network, blocks int) {
	for range blocks {
		n.Commit()
	}
}

func TestStartsBeginARunOnlyIfTheyOutweighTheTolerance(t *testing.T) {
	startsBeginARunOnlyIfTheyOutweighTheTolerance(t, trusttest.New(1, 4, trusttest.ThirdRules))
	startsBeginARunOnlyIfTheyOutweighTheTolerance(t, trusttest.New(1, 4))
}

func startsBeginARunOnlyIfTheyOutweighTheTolerance(t *testing.T, n *trusttest.Network) {
	n.CommitWith(trust.Annex{Starts: n.Starts("alone", 2)})
	replayed := n.Starts("together", 0, 3)
	if runs := n.State.Lineage().Runs; len(runs) != 0 {
		t.Fatalf("one signer began %v", runs)
	}
	n.CommitWith(trust.Annex{Starts: replayed})
	if runs := n.State.Lineage().Runs; len(runs) != 1 || runs[0].First != 2 {
		t.Fatalf("two signers began %v", runs)
	}
	if state, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil || state.Head() != n.State.Head() {
		t.Fatalf("replay: %v", err)
	}
	short := &trust.Supersession{Stretches: []lineage.Stretch{{Last: 9}}}
	short.Votes = n.Quorum(short.Statement(n.ID, n.State.Summary.Extension.Lineage.Current()))[:2]
	unsuperseded := trust.ErrNoQuorum
	if n.State.Authority().HasTickets() {
		unsuperseded = trust.ErrOldForm
	}
	for want, annex := range map[error]trust.Annex{
		trust.ErrBadSignature: {Starts: replayed},
		trust.ErrMalformed:    {Starts: n.Starts("twice", 1, 1)},
		unsuperseded:          {Supersedes: short},
	} {
		if _, err := n.ProposeWith(annex); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	old := trusttest.New(1, 4, trusttest.FirstRules)
	if _, err := old.ProposeWith(trust.Annex{Starts: old.Starts("early", 0)}); !errors.Is(err, trust.ErrUnknownRule) {
		t.Errorf("before version 3 an annex gives %v", err)
	}
}

func TestAHeadAllowsOnlyADescendantOrWhatSupersedesIt(t *testing.T) {
	live, lost := twoBranches()
	common := lost.State
	commitEmpty(lost, 5)
	commitEmpty(live, 1)
	early := live.State
	commitEmpty(live, 9)
	switch {
	case !common.Allows(&live.State.Trail) || !common.Allows(&lost.State.Trail) || !early.Allows(&live.State.Trail):
		t.Fatal("a descendant is refused")
	case early.Allows(&lost.State.Trail) || lost.State.Allows(&live.State.Trail):
		t.Fatal("a higher rival is allowed")
	}
	superseded := lost.State
	live.Supersede(superseded)
	if commitEmpty(lost, 1); !superseded.Allows(&live.State.Trail) || lost.State.Allows(&live.State.Trail) {
		t.Error("only the head that was superseded may move, and not a later one of its branch")
	}
}

func TestFormerSignersCannotSupersedeTheBranchThatRemovedThem(t *testing.T) {
	replace := func(n *trusttest.Network) {
		for id := range trust.SignerID(2) {
			n.Commit(n.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, n.NewSigner()) }))
			n.Commit(n.Remove(id, 3, n.State.Height(), false))
		}
	}
	for _, repeated := range []bool{false, true} {
		other, own := twoBranches()
		if replace(own); repeated {
			replace(other)
		}
		other.Supersede(own.State)
		trail, err := own.State.Branch(own.Verifier, other.State.Proof())
		if err != nil || own.State.Allows(&trail) != repeated {
			t.Errorf("the other branch has the same signers: %t; allowed: %t, %v", repeated, !repeated, err)
		}
	}
}

func FuzzAnnex(f *testing.F) {
	live, lost := twoBranches()
	commitEmpty(lost, 2)
	live.Supersede(lost.State)
	for _, block := range live.Blocks {
		f.Add(block.Body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		block := trust.Block{Header: trust.Header{Body: sha256.Sum256(body)}, Body: body}
		if annex, err := block.Annex(); err == nil && !annex.Empty() && !bytes.HasSuffix(body, codec.Encode(&annex)) {
			t.Error("an annex has two encodings")
		}
	})
}

// A coordinator keeps the votes to supersede a branch. The servers are then restored to before its revocation was repeated.
func TestRestoredSignersSealNoSupersessionOfTheirEarlierRun(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	n.BeginRun("founding")
	kept := &trust.Supersession{Stretches: []lineage.Stretch{{Run: lineage.ID{1}, Last: 9}}}
	kept.Votes = n.Quorum(kept.Statement(n.ID, n.State.Summary.Extension.Lineage.Current()))
	if _, err := n.ProposeWith(trust.Annex{Starts: n.Starts("alone", 2), Supersedes: kept}); err != nil {
		t.Errorf("within the run: %v", err)
	}
	if _, err := n.ProposeWith(trust.Annex{Starts: n.Starts("restored", 0, 1, 2), Supersedes: kept}); !errors.Is(err, trust.ErrBadSignature) {
		t.Errorf("in the first block after the restore: %v", err)
	}
}
