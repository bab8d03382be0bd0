package e2e

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// admitAsThief signs the first signer's next admission, without any of a signer's own checks.
func admitAsThief(head *trust.State, key trust.PrivateKey, applications ...trust.Application) *trust.Update {
	u := &trust.Update{Kind: trust.KindAdmit}
	for _, a := range applications {
		u.Admissions = append(u.Admissions, trust.Admission{Application: a, Vouch: key.Sign(a.VouchStatement(head.Network))})
	}
	u.Sign(head.Network, 0, head.Summary.Tallies[0].Sequences[trust.SequenceVouch], key)
	return u
}

func applyAs(head *trust.State, name string) trust.Application {
	identity := trust.GenerateKey(rand.Reader)
	return trust.NewApplication(head.Network, identity, name, "road", trust.NodeKey(identity.Public()), nowhere)
}

func TestG7AStolenSignerTakesNoNameOrAddress(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 4)
	thief := s.Signers[0]
	head, directory := stealLog(t, thief)
	harness.Must(s.Signers[1].Run(s.ctx, "", "revoke", "--yes", "laptop"))(t)
	replayed := func(name string) trust.Application {
		return trust.Application{Subject: directory.ByName(name).Subject, Claim: directory.ByName(name).Claim}
	}
	keys := harness.Must(thief.Dir.SignerKeys(""))(t)
	s.must(submit(s.ctx, head, keys.Sealing, admitAsThief(head, keys.Signing,
		applyAs(head, "till"), applyAs(head, "TILL"), applyAs(head, "till "), replayed("till"), replayed("laptop"),
		applyAs(head, "twin"), applyAs(head, "Twin"))))
	s.must(harness.Settle(s.ctx, s.Network))
	if machines := s.status(s.till).Machines; machines != 2 {
		t.Errorf("there are %d machines, and should be the till and one twin", machines)
	}
	if out := harness.Must(s.Signers[1].Run(s.ctx, "", "show", "twin"))(t); !strings.Contains(string(out), "100.64.0.3") {
		t.Errorf("the newcomer in the laptop's slot should have the next address:\n%s", out)
	}
}

// The coordinator builds each block on a doctored copy of the head, so the block is wrong in one thing alone.
func TestG7SignersVoteForNoBlockThatGivesOutWhatIsTaken(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 4)
	harness.Must(s.Signers[0].Run(s.ctx, "", "revoke", "--yes", "laptop"))(t)
	s.settle()
	head, directory := stealLog(t, s.Signers[0])
	key := harness.Must(s.Signers[0].Dir.SignerKeys(""))(t).Signing
	links, replies := make(chan node.Link, 16), make(chan sealing.Reply, 16)
	liar := impersonate(t, s.Replicas[0], head, func(link node.Link, message wire.Message) bool {
		if _, opens := message.(*wire.Introduce); opens && head.Authority().Lists(link.Peer()) {
			links <- link
		} else if m, votes := message.(*wire.SealReply); votes && m.Outcome != sealing.NotYet {
			replies <- m.Reply
		}
		return false
	})
	signer := harness.Must(receive(s, links))(t)
	propose := func(on trust.State, d *trust.Directory, name string, nextAddress uint32) sealing.Reply {
		on.Summary.Extension.NextAddress = nextAddress
		builder := trust.NewBuilder(&on, d, nil)
		s.must(harness.Must(builder.Add(admitAsThief(head, key, applyAs(head, name))))(t)[0].Refusal.Err())
		request := sealing.Request{Height: head.Height() + 1, Step: sealing.StepPrepare, Block: &builder.Finish(head.Header.Time).Block}
		liar.Post(func() { node.Send(signer, &wire.SealRequest{Request: request}) })
		return harness.Must(receive(s, replies))(t)
	}
	vacated, draft := *head, head.Roster.Edit()
	draft.Set(0, roster.Vacancy(0))
	vacated.Roster = draft.Finish()
	blind := trust.NewDirectory(head, nil)
	for taken, reply := range map[string]sealing.Reply{
		"the till's name":        propose(*head, blind, "till", 3),
		"the till's slot":        propose(vacated, trust.NewDirectory(&vacated, nil), "new", 3),
		"the till's address":     propose(*head, blind, "new", 1),
		"the laptop's address":   propose(*head, directory, "new", 2),
		"an address out of turn": propose(*head, directory, "new", uint32(roster.MaxHost)),
	} {
		if reply.Outcome != sealing.Invalid || !strings.Contains(reply.Reason, trust.ErrWrongState.Error()) {
			t.Errorf("a block that gives out %s gets %+v", taken, reply)
		}
	}
	if reply := propose(*head, directory, "new", 3); reply.Outcome != sealing.Signed {
		t.Errorf("a right block gets %+v", reply)
	}
}

func receive[T any](s *firm, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
		return value, nil
	case <-s.ctx.Done():
		return value, s.ctx.Err()
	}
}

// Asked for the office, the coordinator points to the laptop, also with a credential that a stolen signer has vouched for.
func TestG7ALyingCoordinatorRedirectsNoName(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 4)
	s.join("office")
	head, directory := stealLog(t, s.Signers[0])
	key := harness.Must(s.Signers[0].Dir.SignerKeys(""))(t).Signing
	renamed, moved := *directory.ByName("laptop"), *directory.ByName("office")
	renamed.Name, moved.Fresh = "office", renamed.Host()
	renamed.Vouch = key.Sign(renamed.VouchStatement(head.Network))
	for lie, shown := range map[string]*trust.Credential{"another machine": directory.ByName("laptop"), "a renamed machine": &renamed, "another address": &moved} {
		asked := make(chan bool, 64)
		liar := impersonate(t, s.Replicas[0], head, func(link node.Link, message wire.Message) bool {
			if m, looks := message.(*wire.Lookup); looks {
				node.Send(link, &wire.Found{Tag: m.Tag, Credential: shown})
				asked <- true
			}
			return false
		})
		s.rebootTillWithout("names")
		out, err := s.till.Run(s.ctx, "", "ping", "office")
		if _, unasked := receive(s, asked); errors.Join(err, unasked) != nil || !strings.Contains(string(out), "100.64.0.3") {
			t.Errorf("told of %s, the till says: %s%v", lie, out, errors.Join(err, unasked))
		}
		liar.Stop()
	}
}
