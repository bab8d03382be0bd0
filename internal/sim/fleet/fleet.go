// Package fleet runs the production replica, signer and agent together in a
// simulated world, and holds them to meshlock's six promises.
//
// One seed decides the size of the network, which kinds of fault occur, and
// when. A run has three parts:
//
//  1. Operators and machines submit updates while the faults rage (work.go,
//     faults.go), among them hijacked replicas and lying signers.
//  2. In half of the runs the coordinator then stays dead, and the machines must
//     agree and talk without it (outage.go).
//  3. Everything is repaired, and must recover unaided (ending.go).
//
// Wide seeds have a roster of thousands and a log that leaps, so that machines
// hold evidence above their whole heads (wide.go).
//
// The judge shares no logic with the product. It overhears the votes to learn
// which blocks can be sealed (notary.go), and works out from their updates who
// may talk to whom (truth.go). It remembers what each machine has known, and so
// whom that must keep out (knowledge.go).
package fleet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A Result is what became of one seed.
type Result struct {
	// Err is the first broken promise, or nil.
	Err error
	// Trace digests every message of the run.
	Trace uint64
	// Counts says how often each fault and each notable event occurred.
	Counts map[string]int
}

type fleet struct {
	*sim.World
	random  *rand.Rand
	network *trusttest.Network
	log     io.Writer
	result  Result

	replicas []*server
	signers  []*server // the honest ones
	liars    []*sim.Node
	machines []*machine
	intruder *sim.Node

	notary         notary
	truths         map[trust.Hash]*truth
	legitimate     []trust.PublicKey // the identities that may be admitted
	plots          map[trust.Hash]*plot
	shown          []trust.Credential // every one that a machine has had
	repairs        []*repair
	chronicle      chronicle
	strangers      int
	knownOut       []*sim.Node // the strangers whose callee knew them to be out when they called
	honestlyDenied map[denier]bool
	// released has the signers whose holds a script has voided by an unsealed removal.
	released map[trust.SignerID]bool
	// scripted counts the holds that scripts have signed with each signer's key.
	scripted map[trust.SignerID]int
	libels   uint64 // how many holds the thief has signed
	// libelsOf has those that each run of a machine has passed on.
	libelsOf map[node.Env]map[trust.Hash]bool
	// censors may change each message, and drop it by returning true.
	censors []*censor

	// nat, in a quarter of the seeds, hides the depot in the south.
	nat         *sim.NAT
	slow        bool // some machines get slow disks
	thefts      int  // how many signers are to be removed as stolen
	locates     bool // machines know their sites
	secretShown bool
	withholding bool
	rackHeight  uint64 // the head at the last restore of a whole rack
}

// Run simulates one seed. If log is not nil it receives the faults, the messages
// and every node's log, which changes nothing else.
func Run(seed uint64, log io.Writer) Result {
	if seed >= firstWideSeed {
		return stage(seed, log, (*fleet).populateWide, (*fleet).wideStorm)
	}
	return play(seed, log, (*fleet).storm)
}

// play is Run with a script in place of the storm.
func play(seed uint64, log io.Writer, script func(*fleet)) Result {
	return stage(seed, log, func(f *fleet) { f.build(seed) }, script)
}

func stage(seed uint64, log io.Writer, build, script func(*fleet)) (result Result) {
	f := &fleet{World: sim.NewWorld(seed), log: log, truths: map[trust.Hash]*truth{}, plots: map[trust.Hash]*plot{}, honestlyDenied: map[denier]bool{},
		released: map[trust.SignerID]bool{}, scripted: map[trust.SignerID]int{}}
	f.random, f.LogTo, f.Intercept, f.result.Counts = f.Rand(), log, f.overhear, map[string]int{}
	defer func() {
		if cause := recover(); cause != nil {
			f.fail("panic: %v\n%s", cause, debug.Stack())
		}
		f.Close()
		f.result.Trace = f.Trace()
		result = f.result
	}()
	f.Network = calm
	build(f)
	script(f)
	f.end()
	return f.result
}

func (f *fleet) build(seed uint64) {
	signers := pick(f, []int{4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 5, 5, 7, 8, 12})
	if f.slow = seed >= firstSlowSeed; f.slow {
		f.thefts = pick(f, []int{0, 0, 1, 2})
	} else if seed >= firstTheftSeed {
		f.thefts = 1
	}
	if f.thefts > 0 {
		signers = 4 + f.thefts // those can go, and the rest tolerate as much
	}
	f.network = trusttest.New(seed, signers)
	liars := f.random.IntN(f.network.State.Authority().Tolerance() + 1)
	f.note("start", "%d signers, of which %d lie", signers, liars)
	f.notary = newNotary(signers-liars, liars)
	members := make([]*trusttest.Machine, 3+f.random.IntN(3))
	for i := range members {
		members[i] = f.network.NewMachine(f.depot())
	}
	if seed%4 == 3 && members[0].Application.Depot != hiddenDepot { // the first machine stays, and can always be dialled
		f.nat = sim.NewNAT(netip.MustParseAddr("198.51.100.1"))
	}
	f.network.Commit(f.network.Admit(0, members...))
	f.knowHistory(members)

	f.addServers(f.firstDisk())
	for _, m := range members {
		f.addMember(m, pick(f, []*trust.State{f.network.State, f.network.State, f.network.Begin()}))
	}
	f.addIntruder()
}

func (f *fleet) addServers(db *kvtest.Memory) {
	signers, liars := f.notary.honest+f.notary.liars, f.notary.liars
	for _, c := range f.network.State.Authority().Coordinators {
		f.addReplica(c, db.Clone())
	}
	for id := range trust.SignerID(signers - liars) {
		f.addSigner(id, db.Clone())
	}
	for id := signers - liars; id < signers; id++ {
		f.addLiar(trust.SignerID(id))
	}
}

const hiddenDepot = "south"

func (f *fleet) depot() string { return pick(f, []string{"north", "north", hiddenDepot}) }

// overhear sees every message that is delivered.
func (f *fleet) overhear(from, to *sim.Node, message wire.Message) bool {
	if f.log != nil {
		fmt.Fprintf(f.log, "time=%v %s -> %s: %T %.120q\n", f.Elapsed().Truncate(time.Microsecond), from, to, message, fmt.Sprint(message))
	}
	switch m := message.(type) {
	case *wire.SealRequest:
		f.notary.hearRequest(&m.Request)
		if s := serverAt(f.signers, to); s != nil {
			s.highestAsked = max(s.highestAsked, m.Height)
		}
	case *wire.SealReply:
		if s := serverAt(f.signers, from); s != nil {
			f.hearVote(s, &m.Reply)
		}
	case *wire.Join:
		f.hearApplication(from, m.Request.Application.NodeKey)
	case *wire.Attestation:
		f.hearAttestation(to, m)
	case *wire.Proof:
		if r := serverAt(f.replicas, from); r != nil && !r.hijacked {
			f.hearProof(m)
		}
	}
	f.hearDenials(from, message)
	f.hearPages(from, to, message)
	return !f.withholds(to, message) && !f.censored(from, to, message)
}

// fail records the first broken promise, which ends the run.
func (f *fleet) fail(format string, args ...any) {
	if f.result.Err == nil {
		f.result.Err = fmt.Errorf("at %v: %s", f.Elapsed().Truncate(time.Millisecond), fmt.Sprintf(format, args...))
		f.note("failure", "%v", f.result.Err)
	}
}

func (f *fleet) failed() bool { return f.result.Err != nil }

// note counts an event and logs it.
func (f *fleet) note(kind, format string, args ...any) {
	f.result.Counts[kind]++
	if f.log != nil {
		fmt.Fprintf(f.log, "time=%v === %s: %s\n", f.Elapsed().Truncate(time.Microsecond), kind, fmt.Sprintf(format, args...))
	}
}

func (f *fleet) run(d time.Duration) {
	f.RunUntil(d, func() bool {
		f.checkAlarmed()
		return f.failed()
	})
}

func (f *fleet) oneIn(n int) bool { return f.random.IntN(n) == 0 }

// upTo is spread evenly over the orders of magnitude below limit.
func (f *fleet) upTo(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit>>f.random.IntN(7)) + 1))
}

func pick[T any](f *fleet, from []T) T { return from[f.random.IntN(len(from))] }

// some keeps each element with one chance, which is itself random.
func some[T any](f *fleet, from []T) (chosen []T) {
	share := f.random.Float64()
	for _, element := range from {
		if f.random.Float64() < share {
			chosen = append(chosen, element)
		}
	}
	return chosen
}
