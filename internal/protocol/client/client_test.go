package client_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A script says what a stand-in replica sends back for a submission.
type script func(tag uint64) []wire.Message

type standIn struct {
	script script
	asked  int
	links  int
}

func (s *standIn) Opened(node.Link)        { s.links++ }
func (s *standIn) Closed(node.Link, error) { s.links-- }

func (s *standIn) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Ping:
		node.Send(link, m)
	case *wire.Submit:
		s.asked++
		for _, reply := range s.script(m.Tag) {
			node.Send(link, reply)
		}
	}
}

type fixture struct {
	*sim.World
	network  *trusttest.Network
	update   trust.Update
	standIns []*standIn
	nodes    []*sim.Node
	client   *client.Client

	answers int
	receipt client.Receipt
	err     error
}

// newFixture has a log whose second block holds f.update, and three silent replicas.
func newFixture(seed uint64, standing bool) *fixture {
	f := &fixture{World: sim.NewWorld(seed), network: trusttest.New(1, 4)}
	f.update = f.network.Rotate(f.network.Enrol(0, "depot", 1)[0])
	f.network.Commit(f.update)
	coordinators := f.network.State.Authority().Coordinators
	for i, c := range coordinators {
		s := &standIn{script: func(uint64) []wire.Message { return nil }}
		f.standIns = append(f.standIns, s)
		f.nodes = append(f.nodes, f.Add(fmt.Sprint("replica-", i), netip.MustParseAddrPort(c.Address), c.Key, func(env node.Env) error {
			env.Accept(s)
			return nil
		}))
	}
	f.Add("client", netip.AddrPort{}, trust.PublicKey{1}, func(env node.Env) error {
		f.client = client.New(env, client.Config{Coordinators: coordinators, State: f.network.Begin, Verifier: &trust.Verifier{}, Standing: standing})
		return nil
	})
	return f
}

func (f *fixture) submit() *client.Call {
	return f.client.Submit(&f.update, func(receipt client.Receipt, err error) { f.answers, f.receipt, f.err = f.answers+1, receipt, err })
}

func proving(blocks ...trust.SealedBlock) script {
	return func(tag uint64) []wire.Message {
		return []wire.Message{&wire.Proof{Blocks: blocks}, &wire.Receipt{Tag: tag}}
	}
}

func refusing(tag uint64) []wire.Message {
	return []wire.Message{&wire.Refusal{Tag: tag, Reason: trust.ErrNoSuchMachine}}
}

func TestOneGoodReplicaOutweighsABadOne(t *testing.T) {
	for name, spoil := range map[string]func(f *fixture){
		"silent":        func(*fixture) {},
		"dead":          func(f *fixture) { f.nodes[0].Crash() },
		"frozen":        func(f *fixture) { f.nodes[0].Pause() },
		"refusing":      func(f *fixture) { f.standIns[0].script = refusing },
		"empty proof":   func(f *fixture) { f.standIns[0].script = proving() },
		"another block": func(f *fixture) { f.standIns[0].script = proving(f.network.Blocks[0]) },
		"no seal":       func(f *fixture) { f.standIns[0].script = proving(trust.SealedBlock{Block: f.network.Blocks[1].Block}) },
		"unchained seal": func(f *fixture) {
			invented := f.network.Blocks[1]
			invented.Header.Height = 9
			f.standIns[0].script = proving(invented, f.network.Blocks[1])
		},
	} {
		for seed := range uint64(10) {
			f := newFixture(seed, seed%2 == 0)
			f.standIns[1].script = proving(f.network.Blocks[1])
			spoil(f)
			f.submit()
			if f.Run(2 * time.Second); f.answers != 1 || f.err != nil || f.receipt.Head != f.network.State.Head() || len(f.receipt.Outcomes) != 1 {
				t.Fatalf("%s, seed %d: %d answers, the last %v, %v", name, seed, f.answers, f.receipt.Head, f.err)
			}
		}
	}
}

func TestTheFirstReplicaToComeUpCannotRefuseAlone(t *testing.T) {
	for seed := range uint64(200) {
		f := newFixture(seed, true)
		f.standIns[0].script, f.standIns[1].script = refusing, proving(f.network.Blocks[1])
		f.submit()
		if f.Run(2 * time.Second); f.answers != 1 || f.err != nil {
			t.Fatalf("seed %d: %d answers, the last %v", seed, f.answers, f.err)
		}
	}
}

func TestRefusalStandsWhenNoReplicaContradictsIt(t *testing.T) {
	for refusers := 1; refusers <= 3; refusers++ {
		f := newFixture(1, false)
		for _, s := range f.standIns[:refusers] {
			s.script = refusing
		}
		f.submit()
		if f.Run(2 * time.Second); f.answers != 1 || !errors.Is(f.err, trust.ErrNoSuchMachine) {
			t.Fatalf("%d refusers: %d answers, the last %v", refusers, f.answers, f.err)
		}
	}
}

func TestRetriesBackOffAndEndWithTheCall(t *testing.T) {
	f := newFixture(1, false)
	for _, s := range f.standIns {
		s.script = func(tag uint64) []wire.Message { return []wire.Message{&wire.Pushback{Tag: tag, Reason: "busy"}} }
	}
	call := f.submit()
	f.Run(time.Minute)
	asked := f.standIns[0].asked
	if asked < 10 || asked > 30 || errors.Is(call.Problem(), client.ErrUnanswered) {
		t.Fatalf("a replica was asked %d times in a minute, and the problem is %v", asked, call.Problem())
	}
	call.Cancel()
	if f.Run(time.Minute); f.standIns[0].asked != asked || f.standIns[0].links != 0 || f.answers != 0 {
		t.Fatalf("after cancelling: %+v, %d answers", f.standIns[0], f.answers)
	}
}

func TestStandingClientReturnsSoonAfterALongOutage(t *testing.T) {
	f := newFixture(1, true)
	f.Run(time.Second)
	f.nodes[0].Crash()
	f.nodes[1].Pause()
	f.nodes[2].PowerOff()
	f.submit()
	if f.Run(10 * time.Minute); len(f.client.Links()) != 0 {
		t.Fatal("silent links were kept")
	}
	f.standIns[0].script = proving(f.network.Blocks[1])
	f.nodes[0].Restart()
	if f.Run(500 * time.Millisecond); f.answers != 1 {
		t.Fatal("no receipt half a second after the replica came back")
	}
}
