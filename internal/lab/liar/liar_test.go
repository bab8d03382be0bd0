package liar

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/host"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A peer is a bare feed on a real host. It stands in for a replica, a machine or a signer.
type peer struct {
	host *host.Host
	feed *feed.Feed
	// refused holds why the feed turned a source's messages down, and other the rest of the messages.
	refused []error
	other   []wire.Message
	link    node.Link
}

func newPeer(t *testing.T, key trust.PrivateKey, listen string, state *trust.State) *peer {
	p := new(peer)
	p.host = trusttest.Must(host.New(host.Config{Key: key, Listen: listen, Log: slog.New(refusals{slog.DiscardHandler, p})}))
	t.Cleanup(p.host.Stop)
	p.do(func() {
		p.feed = feed.New(p.host, new(trust.Verifier), newStore(state), feed.Config{})
		p.host.Accept(p)
	})
	return p
}

func (p *peer) do(f func()) { _ = p.host.Do(f) } // the host outlives the test

func (p *peer) follow(front *netem.Front, key trust.PublicKey) {
	p.do(func() {
		p.link = p.host.Dial(front.Address().String(), key, p)
		p.feed.Attach(p.link, feed.Upstream)
	})
}

func (p *peer) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline, held := time.Now().Add(time.Minute), false; ; time.Sleep(5 * time.Millisecond) {
		if p.do(func() { held = holds() }); held {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func (p *peer) Opened(node.Link)               {}
func (p *peer) Closed(link node.Link, _ error) { p.feed.Detach(link) }

func (p *peer) Received(link node.Link, m wire.Message) {
	if submit, ok := m.(*wire.Submit); ok {
		node.Send(link, &wire.Receipt{Tag: submit.Tag})
	} else if !p.feed.Handle(link, m) {
		p.other = append(p.other, m)
	}
}

func received[M wire.Message](p *peer) (first M) {
	for _, m := range p.other {
		if typed, ok := m.(M); ok {
			return typed
		}
	}
	return first
}

type refusals struct {
	slog.Handler
	peer *peer
}

func (refusals) Enabled(_ context.Context, level slog.Level) bool { return level == slog.LevelWarn }

func (r refusals) Handle(_ context.Context, line slog.Record) error {
	line.Attrs(func(a slog.Attr) bool {
		if err, ok := a.Value.Any().(error); ok {
			r.peer.refused = append(r.peer.refused, err)
		}
		return true
	})
	return nil
}

// A stage has a replica, a victim that is usually one block behind it, and a liar between them.
type stage struct {
	network *trusttest.Network
	victim  *peer
	held    *trust.State
	front   *netem.Front
	liar    *Liar
}

func newStage(t *testing.T, mode string) *stage {
	s := &stage{network: trusttest.New(1, 4)}
	machines, key := s.network.Enrol(0, "depot", 3), s.network.Replicas[0]
	s.held = s.network.State
	if mode != scenario.SplitView { // a rival is to the block after the newest
		s.network.Commit(s.network.Rotate(machines[1]))
	}
	hidden := newPeer(t, key, "127.0.0.1:0", s.network.State).host.Address()
	s.front = trusttest.Must(netem.NewFront(netem.FrontConfig{Public: "127.0.0.1:0", Hidden: hidden.String()}))
	t.Cleanup(func() { s.front.Close() })
	everyone := func(netip.Addr) bool { return true }
	s.liar = trusttest.Must(Start(Config{mode, s.network.Genesis, []Replica{{key, s.front, hidden, true}}, everyone, everyone}))
	t.Cleanup(func() { s.liar.Stop() })
	s.victim = newPeer(t, machines[0].Identity, "127.0.0.1:0", s.held)
	s.victim.follow(s.front, key.Public())
	return s
}

// The forgeries must get as far as the check that is meant to stop them. One
// that failed on its form would test nothing.
var stoppedBy = map[string][]error{
	scenario.Withhold:    nil,
	scenario.Rollback:    nil,
	scenario.FakeDisable: nil,
	scenario.Forge:       {trust.ErrBadSignature, trust.ErrWrongState},
	scenario.SplitView:   {trust.ErrNoQuorum, trust.ErrBadSignature},
}

func TestC5NoLieMovesAMachine(t *testing.T) {
	for mode, checks := range stoppedBy {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, mode)
			v := s.victim
			v.do(func() { node.Send(v.link, &wire.Submit{Tag: 7, Update: trust.Update{Kind: trust.KindLeave}}) })
			v.await(t, "the real replica's receipt", func() bool { return received[*wire.Receipt](v) != nil })
			v.await(t, "four lies", func() bool { return s.liar.Result().Lies >= 4 })
			for _, check := range checks {
				v.await(t, check.Error(), func() bool {
					return slices.ContainsFunc(v.refused, func(err error) bool { return errors.Is(err, check) })
				})
			}
			v.do(func() {
				head, mark := v.feed.State().Head(), v.feed.SyncSummary()
				toldTruth := mode == scenario.FakeDisable && head == s.network.State.Head()
				if head != s.held.Head() && !toldTruth || mark.Forked || mark.Denials != feed.New(v.host, nil, newStore(s.held), feed.Config{}).SyncSummary().Denials {
					t.Errorf("the victim holds %+v", mark)
				}
			})
			s.liar.Stop()
			v.follow(s.front, s.network.Replicas[0].Public())
			v.await(t, "the true head after the lie", func() bool { return v.feed.State().Head() == s.network.State.Head() })
		})
	}
}

func TestRivalIsValidAndOnlyTrueVotesCount(t *testing.T) {
	s := newStage(t, scenario.SplitView)
	keys := s.network.Signers[0]
	signer := newPeer(t, keys.Sealing, "127.0.0.1:0", s.network.State)
	signer.follow(s.front, s.network.Replicas[0].Public())
	signer.await(t, "a request for a vote", func() bool { return received[*wire.SealRequest](signer) != nil })
	signer.do(func() {
		rival := received[*wire.SealRequest](signer).Block
		if _, err := trust.CheckProposal(s.network.State, s.network.Directory, s.network.Verifier, rival); err != nil {
			t.Errorf("no signer would vote for the rival: %v", err)
		}
		statement := trust.PrepareStatement(s.network.ID, rival.Head(), 0)
		for _, key := range []trust.PrivateKey{keys.Signing, keys.Sealing, keys.Sealing} {
			node.Send(signer.link, &wire.SealReply{Reply: sealing.Reply{Height: rival.Header.Height, Step: sealing.StepPrepare, Signature: key.Sign(statement)}})
		}
		node.Send(signer.link, &wire.Submit{Update: trust.Update{Kind: trust.KindLeave}})
	})
	signer.await(t, "the answer that follows the votes", func() bool { return received[*wire.Receipt](signer) != nil })
	if votes := s.liar.Result().RivalVotes; votes != 1 {
		t.Errorf("counted %d votes, want 1", votes)
	}
}
