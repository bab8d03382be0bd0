package census_test

import (
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// A bench polls a network whose machines answer as they are told to.
type bench struct {
	*testing.T
	*trusttest.Network
	census   *census.Census
	machines []*trusttest.Machine
}

func onBench(t *testing.T, machines int, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		test(&bench{t, n, census.New(), n.Enrol(0, "oslo", machines)})
	})
}

// poll has the first machines answer from the head, and returns the stamp as a command gets it.
func (b *bench) poll(now time.Time, reports ...wire.Report) (stamp time.Time) {
	head := b.State.Head()
	poll := census.Poll{Network: b.ID, Asked: b.census.Stamp(now), Height: head.Height}
	for i := range reports {
		r := &reports[i]
		r.Slot, r.Height, r.Head = uint32(i), head.Height, [8]byte(head.Hash[:])
		r.Signature = b.machines[i].Identity.Sign(r.Statement(b.ID, poll.Nonce))
	}
	b.census.Sent(poll)
	b.census.Take(poll, reports, b.Directory)
	synctest.Wait()
	if err := json.Unmarshal(trusttest.Must(json.Marshal(poll.Asked)), &stamp); err != nil {
		b.Fatal(err)
	}
	return stamp
}

func (b *bench) expect(when string, q control.FleetQuery, server census.Server, want ...string) {
	b.Helper()
	q.All, q.Limit = true, 10
	fleet, got := b.census.Sum(q, server), []string{}
	for _, m := range fleet.Listed {
		got = append(got, m.Answer)
	}
	if !slices.Equal(got, want) || fleet.Enforcing()+fleet.Behind+fleet.Silent+fleet.Unreached+fleet.Unasked != fleet.Machines {
		b.Errorf("%s: %v, want %v; %+v", when, got, want, fleet.Tally)
	}
}

func TestAnOldAnswerNeverCountsWhateverTheClockDoes(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, 0, time.Hour} {
		onBench(t, 2, func(b *bench) {
			b.poll(time.Now(), wire.Report{}, wire.Report{})
			since := b.poll(time.Now().Add(step), wire.Report{})
			b.expect("after a step of "+step.String(), control.FleetQuery{Since: since}, serverOf(b.Network), yes, none)
		})
	}
}

func TestOnlyAMachineThatWasAskedIsUnreached(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		const unasked = control.Unasked
		b.expect("before any poll", control.FleetQuery{}, serverOf(b.Network), unasked, unasked)
		q := control.FleetQuery{Since: b.poll(time.Now(), wire.Report{})}
		b.Enrol(0, "oslo", 1)
		b.expect("after a join", q, serverOf(b.Network), yes, none, unasked)
		cut := serverOf(b.Network)
		cut.ReachesFleet = false
		b.expect("with no replica", q, cut, yes, unasked, unasked)
		b.expect("after a poll that went nowhere", control.FleetQuery{Since: b.census.Stamp(time.Now())}, serverOf(b.Network), unasked, unasked, unasked)
		b.census = census.New()
		b.expect("after a restart", q, serverOf(b.Network), unasked, unasked, unasked)
	})
}

func TestTheLockIsConfirmedOffOnlyOnceThatIsStored(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		b.poll(time.Now(), wire.Report{Conditions: wire.LockOff}, wire.Report{Conditions: wire.LockOff | wire.LockUnstored})
		b.expect("asked for the lock", control.FleetQuery{LockOff: true}, serverOf(b.Network), yes, no)
	})
}

func TestAMachineThatOthersRefuseIsNotCurrent(t *testing.T) {
	onBench(t, 4, func(b *bench) {
		server, denied := serverOf(b.Network), wire.Report{SyncSummary: wire.SyncSummary{Denials: [8]byte{1}}}
		server.Denials = denied.Denials
		server.Refused = func(k *trust.Credential) string {
			return map[uint32]string{2: control.StateCutOff, 3: control.StateBlocked}[k.Slot]
		}
		b.poll(time.Now(), denied, wire.Report{}, denied, denied)
		b.expect("asked for the head", control.FleetQuery{}, server, yes, yes, control.ShutOut, control.ShutOut)
		b.expect("asked for the denials", control.FleetQuery{Denials: true}, server, yes, no, control.ShutOut)
	})
}
