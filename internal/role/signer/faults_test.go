package signer

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

var seeds = flag.Uint64("seeds", 25, "random schedules to run")

// A storm is operators at work while nodes crash and signer 0 loses its disk.
// An operator whose signer crashes runs the same command again.
type storm struct {
	*cluster
	rand     *rand.Rand
	targets  []trust.Target
	token    *trust.Token
	backup   *kvtest.Memory
	commands []*command
	joins    []*result[*wire.JoinReply]
	revoked  []trust.Target
	admitted int
}

type command struct {
	signer   int
	run      func(done func(ledger.Receipt, error))
	receipt  ledger.Receipt
	finished bool
}

func TestEveryCommandTakesEffectOnceWhateverCrashes(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			net := trusttest.New(seed, 4)
			s := &storm{rand: rand.New(rand.NewPCG(seed, 1))}
			for _, m := range net.Enrol(0, "depot", 16) {
				s.targets = append(s.targets, net.Credential(m).Target())
			}
			s.cluster = startCluster(t, net, seed)
			s.token, s.backup = s.cluster.token(0, TokenSpec{Uses: 4, Lifetime: time.Hour}), s.signers[0].db.Clone()
			s.world.Network = sim.Network{Delay: time.Millisecond, Jitter: 20 * time.Millisecond, Reset: 0.002}
			for range 16 {
				s.work()
				s.world.Run(time.Duration(s.rand.ExpFloat64() * float64(60*time.Millisecond)))
				s.fault()
			}
			s.verify()
		})
	}
}

func (s *storm) work() {
	signer := s.rand.IntN(2)
	switch s.rand.IntN(4) {
	case 0:
		s.joins = append(s.joins, s.joinNew(s.token, "depot"))
	case 1:
		application := s.net.NewMachine("depot").Application
		s.admitted++
		s.start(signer, func(done func(ledger.Receipt, error)) {
			s.signers[signer].Admit(application, func(a Admitted, err error) { done(ledger.Receipt{Update: a.Update, Head: a.Head}, err) })
		})
	case 2:
		target := s.nextVictim()
		s.start(signer, func(done func(ledger.Receipt, error)) { s.signers[signer].Revoke([]trust.Target{target}, done) })
	default:
		k := s.net.Directory.Target(s.nextVictim())
		p := proposal.New(&s.net.State.Trail)
		s.check(p.Revoke([]trust.Credential{*k}, trust.Motive{}))
		s.check(errors.Join(p.Approve(s.net.Signers[2].Signing), p.Approve(s.net.Signers[3].Signing)))
		s.start(signer, func(done func(ledger.Receipt, error)) { s.signers[signer].Submit(p, done) })
	}
}

func (s *storm) nextVictim() trust.Target {
	s.revoked = s.targets[:len(s.revoked)+1]
	return s.revoked[len(s.revoked)-1]
}

func (s *storm) start(signer int, run func(done func(ledger.Receipt, error))) {
	s.commands = append(s.commands, &command{signer: signer, run: run})
	s.try(s.commands[len(s.commands)-1])
}

func (s *storm) try(c *command) {
	c.run(func(receipt ledger.Receipt, err error) {
		if errors.Is(err, ErrSignAgain) { // a restored signer has used a ticket twice
			s.try(c)
			return
		}
		if err != nil || c.finished {
			s.t.Errorf("a command on signer %d: error %v, finished before: %v", c.signer, err, c.finished)
		}
		c.receipt, c.finished = receipt, true
	})
}

func (s *storm) fault() {
	victim := 0
	switch s.rand.IntN(10) {
	case 0:
		s.signers[0].restartWith(kvtest.NewMemory())
	case 1:
		s.signers[0].restartWith(s.backup.Clone())
	case 2, 3:
		victim = s.rand.IntN(len(s.signers))
		s.signers[victim].node.Restart()
	case 4:
		s.replicas[s.rand.IntN(len(s.replicas))].node.Restart()
		return
	case 5:
		s.stopReplicas()
		s.world.Run(time.Duration(s.rand.IntN(3000)) * time.Millisecond)
		s.startReplicas()
		return
	default:
		s.backup = []*kvtest.Memory{s.backup, s.signers[0].db.Clone()}[s.rand.IntN(2)]
		return
	}
	for _, c := range s.commands {
		if c.signer == victim && !c.finished {
			s.try(c)
		}
	}
}

func (s *storm) verify() {
	joined := 0
	for _, join := range s.joins {
		if err := join.wait(); err == nil {
			joined++
		} else {
			s.want(err, trust.ErrTokenUsedUp)
		}
	}
	for _, c := range s.commands {
		s.await("a command", func() bool { return c.finished })
	}
	s.settle()
	log, head := s.newest().ledger, s.head()
	for _, c := range s.commands {
		if logged, err := log.Receipt(c.receipt.Update); err != nil || logged.Head != c.receipt.Head {
			s.t.Errorf("receipt %+v is not in the log: %v", c.receipt, err)
		}
	}
	for _, target := range s.revoked {
		s.want(s.gate(target), trust.ErrNoSuchMachine)
	}
	uses := int(log.Directory().Token(s.token.Grant.Key).Uses)
	if want := len(s.targets) - len(s.revoked) + s.admitted + joined; int(head.Summary.Machines) != want || joined != min(4, len(s.joins)) || uses != joined {
		s.t.Errorf("%d machines, not %d; %d of %d joined, with %d uses", head.Summary.Machines, want, joined, len(s.joins), uses)
	}
	for id, signer := range s.signers {
		s.await("nothing to be left over", func() bool { return len(signer.shelf.All())+signer.Denials().Len()+signer.Status().Applicants == 0 })
		if signer.node.Err != nil {
			s.t.Errorf("signer %d failed: %v", id, signer.node.Err)
		}
	}
}
