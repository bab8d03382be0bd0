package signer

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

var errDisk = errors.New("input/output error")

// recordingLink collects what a signer sends on a link that is no replica's.
type recordingLink struct {
	node.Link
	frames []wire.Frame
}

func (l *recordingLink) Send(frame wire.Frame)      { l.frames = append(l.frames, frame) }
func (l *recordingLink) SendFirst(frame wire.Frame) { l.Send(frame) }
func (l *recordingLink) Remote() netip.AddrPort     { return netip.AddrPort{} }
func (l *recordingLink) Peer() trust.PublicKey      { return trust.PublicKey{} }
func (l *recordingLink) Backlog() int               { return 0 }

// ask hands a signer a message as a replica would, and returns its reply or nil.
func (s *testSigner) ask(message wire.Message) wire.Message {
	link := new(recordingLink)
	(*replicaLinks)(s.Signer).Received(link, message)
	if _, vote := message.(*wire.SealRequest); vote {
		s.world.Run(time.Microsecond) // for its writer
	}
	if len(link.frames) == 0 {
		return nil
	}
	return trusttest.Must(wire.Read(bytes.NewReader(link.frames[0])))
}

func (s *testSigner) outcome(request *wire.SealRequest) sealing.Reply {
	if reply, ok := s.ask(request).(*wire.SealReply); ok {
		return reply.Reply
	}
	return sealing.Reply{Outcome: sealing.NotYet}
}

func prepare(block *trust.Block) *wire.SealRequest {
	return &wire.SealRequest{Request: sealing.Request{Height: block.Header.Height, Step: sealing.StepPrepare, Block: block}}
}

func (c *cluster) commit(block *trust.Block) *wire.SealRequest {
	prepares := trust.Certificate{Votes: c.net.Quorum(trust.PrepareStatement(c.net.ID, block.Head(), 0))}
	opening := sealing.Opening{Certificate: prepares, Prepared: new(block.Head().Hash)}
	return &wire.SealRequest{Request: sealing.Request{Height: block.Header.Height, Step: sealing.StepCommit, Block: block, Opening: opening}}
}

// blockOf builds the block after the head, taking signatures on trust.
func (c *cluster) blockOf(u trust.Update) *trust.Block {
	b := trust.NewBuilder(c.head(), c.newest().ledger.Directory(), nil)
	c.check(b.SetAnnex(c.starts()))
	trusttest.Must(b.Add(&u))
	return &b.Finish(0).Block
}

func (c *cluster) admissionBy(signer trust.SignerID) trust.Update {
	return c.steal(signer, c.net.Admit(signer, c.net.NewMachine("depot")))
}

// failAt makes a disk fail at its nth step of one kind, counting from 0.
func failAt(db *kvtest.Memory, kind kvtest.Op, n int, then func()) {
	db.SetFault(func(op kvtest.Op) error {
		if op == kind {
			if n--; n == -1 {
				then()
				return errDisk
			}
		}
		return nil
	})
}

func TestASignerVotesOnlyForABlockThatItCanRebuild(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	forged, unvouched := c.admissionBy(1), c.admissionBy(1)
	forged.Signature[0]++
	unvouched.Admissions[0].Vouch[0]++
	wrongState := c.blockOf(c.admissionBy(1))
	wrongState.Header.State[0]++
	for name, block := range map[string]*trust.Block{
		"forged update": c.blockOf(forged), "forged vouch": c.blockOf(c.steal(1, unvouched)), "wrong state": wrongState,
	} {
		if reply := s.outcome(prepare(block)); reply.Outcome != sealing.Invalid {
			t.Errorf("%s: %+v", name, reply)
		}
	}
	if reply := s.outcome(prepare(c.blockOf(c.admissionBy(1)))); reply.Outcome != sealing.Signed {
		t.Errorf("a good block: %+v", reply)
	}
}

func TestC23NoVoteLeavesBeforeItIsOnDisk(t *testing.T) {
	for _, kind := range []kvtest.Op{kvtest.OpWrite, kvtest.OpSync} {
		for cut := range 3 { // at the prepare, at the commit, and after both
			c := newCluster(t, 4)
			s, block, rival := c.signers[0], c.blockOf(c.admissionBy(1)), c.blockOf(c.admissionBy(2))
			c.stored(s) // or a write of its start would be counted as the prepare's
			failAt(s.db, kind, cut, s.node.PowerOff)
			prepared := s.outcome(prepare(block)).Outcome == sealing.Signed
			committed := s.outcome(c.commit(block)).Outcome == sealing.Signed
			if prepared != (cut > 0) || committed != (cut > 1) {
				t.Fatalf("cut %d: prepared %v, committed %v", cut, prepared, committed)
			}
			s.db.SetFault(nil)
			s.node.Restart()
			if locked := s.sealer.Standing().Lock != nil; committed && !locked {
				t.Fatalf("cut %d: the lock is forgotten", cut)
			}
			c.await("the signer", func() bool { return s.Status().Ready })
			if reply := s.outcome(prepare(rival)); prepared && reply.Outcome == sealing.Signed {
				t.Fatalf("cut %d: it prepared two blocks in one round", cut)
			}
		}
	}
}

// With one of four signers down, nothing is sealed until the victim is back.
func TestC23ASignerThatTheQuorumNeedsFailsAtEveryStepOfItsDisk(t *testing.T) {
	for _, kind := range []kvtest.Op{kvtest.OpRead, kvtest.OpWrite, kvtest.OpSync} {
		for n, hit := 0, true; hit; n++ {
			c := newCluster(t, 4)
			targets, victim := c.enrol(1, 2), c.signers[0]
			c.signers[3].node.Crash()
			hit = false
			var reported uint64
			failAt(victim.db, kind, n, func() { hit, reported = true, victim.ledger.Stored() })
			if kind == kvtest.OpRead {
				victim.node.Restart()
			}
			c.revoke(1, targets[0]).must()
			c.revoke(2, targets[1]).must()
			c.await("the victim", func() bool {
				return victim.node.Up() && victim.Status().Ready && victim.state().Head() == c.head().Head()
			})
			c.settle()
			if hit != errors.Is(victim.node.Err, errDisk) || victim.state().Height() < reported || victim.state().Summary.Machines != 0 {
				t.Fatalf("step %d of kind %d: error %v, status %+v", n, kind, victim.node.Err, victim.Status())
			}
			if !hit && n < 5 {
				t.Fatalf("only %d steps of kind %d", n, kind)
			}
		}
	}
}

func TestAFullDiskAcknowledgesNothing(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.db.SetFault(func(op kvtest.Op) error { return map[kvtest.Op]error{kvtest.OpWrite: errDisk}[op] })
	c.stopReplicas() // or the others would hand the proposal back
	for _, act := range []func(){
		func() { c.end(0, admit.Withdrawal{Keys: []trust.PublicKey{{1}}}) },
		func() { c.propose(0, refill("signer-1")).must() },
	} {
		act()
		s.ledger.Disk.Then("", func() { t.Error("it was acknowledged") })
		c.await("the failure", func() bool { return !s.node.Up() })
		c.want(s.node.Err, errDisk)
		c.await("the restart", s.node.Up)
	}
	c.startReplicas()
	c.admit(1, c.net.NewMachine("depot")).must()
	s.db.SetFault(nil)
	c.await("the restart", s.node.Up)
	c.enrol(0, 1)
	if len(c.entries(trust.KindWithdraw))+len(s.Proposals()) > 0 {
		t.Fatal("what failed is listed")
	}
}

func TestASignerWithAnOldDiskVotesOnlyAfterAQuorumHasAnswered(t *testing.T) {
	c := newCluster(t, 4)
	s, old := c.signers[0], c.signers[0].db.Clone()
	rival := c.blockOf(c.admissionBy(2))
	c.enrol(1, 1)
	c.signers[2].node.Crash()
	c.signers[3].node.Crash()
	s.restartWith(old)
	if reply := s.outcome(prepare(rival)); reply.Outcome != sealing.NotYet {
		t.Fatalf("a rival of a sealed block: %+v", reply)
	}
	c.world.Run(10 * time.Second)
	if status := s.Status(); status.Ready || status.Head != c.head().Head() {
		t.Fatalf("with no quorum: %+v", status)
	}
	c.signers[2].node.Restart()
	c.enrol(0, 1)
}

func TestEverythingStartsAtOnceAndTheReplicasHaveLostTheirDisks(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 5)
	receipt := c.revoke(0, targets[0]).must()
	for _, r := range c.replicas {
		r.db = kvtest.NewMemory()
		r.node.Restart()
	}
	for _, s := range c.signers {
		s.node.Restart()
	}
	c.revoke(1, targets[1]).must()
	for _, r := range c.replicas {
		c.await("a replica's log", func() bool { return r.Ledger().State().Head() == c.head().Head() })
		if found := trusttest.Must(r.Ledger().Receipt(receipt.Update)); found.Head != receipt.Head {
			t.Fatalf("the revocation moved to %v", found.Head)
		}
	}
}

func TestALocalOverrideReplacesTheAuthoritysCoordinators(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	s.override = c.head().Authority().Coordinators[2:]
	s.node.Restart()
	c.enrol(0, 1)
	if links := s.client.Links(); len(links) != 1 || links[0].Peer() != s.override[0].Key {
		t.Fatalf("it has %d links", len(links))
	}
}

func TestABeaconIsSignedOnlyForTheHeadAndThePresent(t *testing.T) {
	c := newCluster(t, 4)
	s, old := c.signers[0], c.head().Head()
	c.enrol(0, 1)
	now := uint64(s.env.Now().UnixMilli())
	for _, request := range []wire.BeaconRequest{{Head: old, Time: now}, {Head: c.head().Head(), Time: now + 3_600_000}, {Head: c.head().Head(), Time: 1 << 63}} {
		if s.ask(&request) != nil {
			t.Errorf("it signed %+v", request)
		}
	}
	c.world.Run(2 * time.Minute)
	if s.Status().Stale {
		t.Fatal("no beacon was made")
	}
}

func TestABlockThatWasVotedForStillNeedsItsSeal(t *testing.T) {
	c := newCluster(t, 4)
	s, block := c.signers[0], c.blockOf(c.admissionBy(1))
	s.ask(prepare(block))
	seal := c.net.Seal(block)
	for _, bad := range []trust.Certificate{{}, {Votes: seal.Votes[1:]}, {Round: 1, Votes: seal.Votes}} {
		s.ask(&wire.Blocks{Blocks: []trust.SealedBlock{{Block: *block, Seal: bad}}})
		if c.world.Run(time.Millisecond); s.state().Height() != 0 {
			t.Fatalf("it took the seal %+v", bad)
		}
	}
	if s.ask(&wire.Blocks{Blocks: []trust.SealedBlock{{Block: *block, Seal: seal}}}); s.state().Head() != block.Head() {
		t.Fatal("it did not take a good seal")
	}
}
