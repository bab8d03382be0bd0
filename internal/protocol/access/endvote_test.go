package access

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
)

func TestOnlyAQuorumsWordOnItsOwnAdmissionEndsAMachine(t *testing.T) {
	net := trusttest.New(1, 4)
	own := net.Credential(net.Enrol(0, "york", 1)[0])
	elsewhere := own.Target()
	elsewhere.Slot++
	vote := func(signer trust.SignerID, target trust.Target) trust.Vote {
		return trust.Vote{Signer: signer, Signature: net.Signers[signer].Sealing.Sign(wire.EndStatement(net.ID, target))}
	}
	ended := false
	l := New(nil, net.Verifier, Config{
		Head: func() *trust.Sight { return &net.State.Sight }, Own: func() []trust.Credential { return []trust.Credential{*own} }, VotedOut: func(*trust.Trail) { ended = true },
	}).newLink(nil)
	forged := vote(0, own.Target())
	forged.Signer = 2
	for i, v := range []trust.Vote{vote(0, own.Target()), vote(1, own.Target()), vote(1, own.Target()), vote(2, elsewhere), forged, {Signer: 9}} {
		if (*events)(l).Received(nil, &wire.EndVote{Vote: v}); ended {
			t.Fatalf("vote %d has ended it", i)
		}
	}
	if (*events)(l).Received(nil, &wire.EndVote{Vote: vote(2, own.Target())}); !ended {
		t.Error("three of four signers have not ended it")
	}
}
