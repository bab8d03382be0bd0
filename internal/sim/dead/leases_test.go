package dead

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/crypto/nacl/box"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// keepApprovals plays a thief that has the first signer's keys, and has the second signer's approvals boxed to a key of its own.
// The coordinator lets no other request through. Kept gets each expiry that the thief could submit.
func (w *world) keepApprovals(kept func(trust.Update)) {
	stolen := w.net.Signers[0]
	public, private, err := box.GenerateKey(w.net.Entropy)
	w.check(err)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		mail, _ := m.(*wire.Mail)
		switch body := mailed(m).(type) {
		case *wire.AskExpiry:
			body.ReplyKey = *public
			body.Signature = stolen.Sealing.Sign(body.Statement(w.net.ID))
			mail.Body = wire.Encode(body)
			return mail.From == stolen.Sealing.Public()
		case *wire.ExpiryApproval:
			if opened, ok := box.OpenAnonymous(nil, body.Box[:], public, private); ok && mail.From == w.net.Signers[1].Sealing.Public() {
				own := stolen.Signing.Sign(trust.ExpiryStatement(w.net.ID, body.Machines, body.Lease))
				kept(trust.Update{Kind: trust.KindRevoke, Targets: body.Machines, Leases: []trust.Lease{body.Lease, body.Lease},
					Approvals: []trust.Vote{{Signature: own}, {Signer: 1, Signature: trust.Signature(opened)}}})
			}
		}
		return true
	}
}

// useApprovals has the thief send them out as a denial, and submit them to the log.
func (w *world) useApprovals(kept trust.Update) {
	w.t.Helper()
	if len(kept.Approvals) == 0 {
		w.t.Fatal("the thief has no approval")
	}
	stolen, head := w.net.Signers[0], w.signers[0].Ledger().State()
	votes := []trust.Vote{{Signature: stolen.Signing.Sign(trust.RevokeStatement(w.net.ID, kept.Targets))}, kept.Approvals[1]}
	if err := w.signers[0].Feed().Deny(&trust.Denial{Kind: trust.DenyApproved, Targets: kept.Targets, Approvals: votes}); err == nil {
		w.t.Error("the approvals make a denial")
	}
	kept.Sign(w.net.ID, 0, head.Summary.Tallies[0].Sequences[trust.SequenceControl], stolen.Signing)
	w.Add("thief", netip.AddrPort{}, stolen.Sealing.Public(), func(env node.Env) error {
		client.New(env, client.Config{Coordinators: head.Authority().Coordinators, State: func() *trust.State { return head }, Verifier: w.net.Verifier}).
			Submit(&kept, func(client.Receipt, error) {})
		return nil
	})
	w.Run(2 * time.Second)
	if w.signers[2].Ledger().State().Summary.Tallies[0].Sequences[trust.SequenceControl] != kept.Position() {
		w.t.Fatal("the log has not judged the thief's update")
	}
}

func TestAStolenSignerCannotKeepApprovalsForAMachineThatComesBack(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		late, kept := w.leeds[3], trust.Update{}
		w.keepApprovals(func(u trust.Update) { kept = u })
		late.PowerOff()
		w.Run(limit * 5 / 4)
		late.Restart()
		w.Run(2 * period)
		w.wantExpired()
		w.useApprovals(kept)
		w.wantExpired()
	})
}

// firstApproval switches a machine off, and runs the world until the thief has an approval for it.
func (w *world) firstApproval(late *machine) (kept trust.Update) {
	w.keepApprovals(func(u trust.Update) { kept = u })
	late.PowerOff()
	for end := w.Elapsed() + limit*5/4; kept.Approvals == nil && w.Elapsed() < end; {
		w.Run(time.Second)
	}
	return kept
}

func TestAnApprovalLapsesThoughItsSignerCrashesJustAfterGivingIt(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		late := w.leeds[3]
		kept := w.firstApproval(late)
		w.signers[1].Crash()
		w.signers[1].Restart()
		late.Restart()
		w.Run(2 * period)
		w.useApprovals(kept)
		w.wantExpired()
	})
}

// This is an expected failure. The coordinator could as well have had the expiry sealed while the machine was due, and have shown nobody the block until now.
func TestAHijackedCoordinatorCannotPutOffAnExpiryUntilTheMachineIsBack(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		late := w.leeds[3]
		kept := w.firstApproval(late)
		w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			_, submits := m.(*wire.Submit)
			return !submits || from != w.signers[1].Node
		}
		late.Restart()
		w.Run(2 * period)
		w.useApprovals(kept)
		w.expectFailure(late)
	})
}
