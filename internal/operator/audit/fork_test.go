package audit_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

func TestOnlyTwoRivalSealsProveAFork(t *testing.T) {
	n := trusttest.New(1, 4)
	block := trusttest.Must(n.Propose(n.Admit(1, n.NewMachine("york")))).Block
	rival := trust.SealedHeader{Header: block.Header, Seal: n.Seal(&block)}
	n.Enrol(0, "leeds", 1)
	ours := n.State.SealedHeader
	check := func(rival trust.SealedHeader) (*audit.ForkReport, error) {
		return audit.VerifyFork(audit.ExportFork(n.State, &trust.Fork{Ours: ours, Rival: rival}), n.ID)
	}
	if report, err := check(rival); err != nil || len(report.Both) != 3 || !report.SameRound {
		t.Errorf("a real fork: %+v, %v", report, err)
	}
	if _, err := check(ours); !errors.Is(err, trust.ErrNotAFork) {
		t.Errorf("one block twice: %v", err)
	}
	if _, err := check(trust.SealedHeader{Header: rival.Header, Seal: ours.Seal}); err == nil {
		t.Error("a rival with the other block's seal passed")
	}
	// A seal with a spare vote that is forged must not put the blame on its signer.
	for id := range trust.SignerID(6) {
		padded := rival
		padded.Seal.Votes = append(rival.Seal.Votes[:3:3], trust.Vote{Signer: id})
		if _, err := check(padded); err == nil {
			t.Errorf("a forged vote of signer %d passed", id)
		}
	}
}
