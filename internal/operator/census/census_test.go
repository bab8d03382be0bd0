package census_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

const yes, no, none = control.Confirmed, control.Behind, control.Unreached

func serverOf(n *trusttest.Network) census.Server {
	headAt := func(height uint64) (trust.Head, error) {
		if height > n.State.Height() {
			return trust.Head{}, ledger.ErrNotFound
		}
		return n.HeadAt(height), nil
	}
	return census.Server{Head: n.State.Head(), HeadAt: headAt, Machines: slices.Collect(n.Directory.Credentials()),
		Refused: func(*trust.Credential) string { return "" }, ReachesFleet: true}
}

func TestOnlyAMachinesOwnAnswerToThisPollConfirmsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := trusttest.New(1, 1)
		ms := append(n.Enrol(0, "oslo", 4), n.Enrol(0, "rome", 3)...)
		head, poll := n.State.Head(), census.Poll{Network: n.ID, Nonce: [16]byte{1}, Asked: time.Now(), Height: n.State.Height()}
		current := wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:])}
		sign := func(slot, by int, nonce byte, mark wire.SyncSummary, conditions wire.Condition) wire.Report {
			r := wire.Report{Slot: uint32(slot), SyncSummary: mark, Conditions: conditions}
			r.Signature = ms[by].Identity.Sign(r.Statement(n.ID, [16]byte{nonce}))
			return r
		}
		c := census.New()
		c.Sent(poll)
		c.Take(poll, []wire.Report{
			sign(0, 0, 1, current, 0), sign(0, 0, 1, wire.SyncSummary{Height: 1}, 0), // overtaken on the way
			sign(1, 1, 1, wire.SyncSummary{Height: 1}, wire.Stale),
			sign(2, 0, 1, current, 0), // by its relay
			sign(3, 3, 2, current, 0), // for another poll
			sign(4, 4, 1, wire.SyncSummary{Height: head.Height}, 0),
			sign(5, 5, 1, current, wire.LockOff),
			sign(99, 0, 1, current, 0),
		}, n.Directory)
		synctest.Wait()

		answers := func(q control.FleetQuery) (answers []string) {
			q.Height, q.All, q.Limit = head.Height, true, 10
			for _, m := range c.Sum(q, serverOf(n)).Listed {
				answers = append(answers, m.Answer)
			}
			return answers
		}
		c.Sent(census.Poll{Asked: poll.Asked.Add(1), Height: head.Height}) // which nobody answers
		for _, c := range []struct {
			query control.FleetQuery
			want  []string
		}{
			{control.FleetQuery{}, []string{yes, no, none, none, no, yes, none}},
			{control.FleetQuery{LockOff: true}, []string{no, no, none, none, no, yes, none}},
			{control.FleetQuery{Depot: "ROME", Since: poll.Asked.Add(1)}, []string{none, none, none}},
		} {
			if got := answers(c.query); !slices.Equal(got, c.want) {
				t.Errorf("%+v: %v, want %v", c.query, got, c.want)
			}
		}

		// A head counts only on the server's own chain, whether it is lower, as high or higher.
		older := n.HeadAt(1)
		poll.Asked = poll.Asked.Add(1)
		c.Take(poll, []wire.Report{
			sign(0, 0, 1, wire.SyncSummary{Height: 1, Head: [8]byte(older.Hash[:])}, 0),
			sign(1, 1, 1, wire.SyncSummary{Height: 1}, 0),
			sign(2, 2, 1, wire.SyncSummary{Height: head.Height + 400}, 0),
		}, n.Directory)
		synctest.Wait()
		fleet := c.Sum(control.FleetQuery{Height: 1, Since: poll.Asked}, serverOf(n))
		if fleet.Confirmed != 1 || fleet.Conditions["rival head"] != 1 || fleet.Conditions["unknown head"] != 1 {
			t.Errorf("%d confirmed, with conditions %v", fleet.Confirmed, fleet.Conditions)
		}
	})
}

func TestADepotHasItsMachinesThoughItsNameIsLost(t *testing.T) {
	n := trusttest.New(1, 1)
	n.Enrol(0, "oslo", 2)
	n.Enrol(0, "rome", 1)
	server := serverOf(n)
	server.Machines = n.State.StandIns()
	for depot, want := range map[string]int{"Oslo": 2, "rome": 1, "bath": 0, "": 3} {
		if got := census.New().Sum(control.FleetQuery{Depot: depot}, server).Machines; got != want {
			t.Errorf("depot %q has %d machines, want %d", depot, got, want)
		}
	}
}

func TestAWaitCountsEveryMemberThatMayNotHaveHeardThatItIsShutOut(t *testing.T) {
	n := trusttest.New(1, 1)
	n.Enrol(0, "york", 5)
	server := serverOf(n)
	server.Refused = func(k *trust.Credential) string {
		return []string{control.StateSuspended, control.StateSuspended, control.StateCutOff, control.StateBlocked, control.StateBlocked}[k.Slot]
	}
	server.Revoking = func(k *trust.Credential) bool { return k.Slot == 4 }
	q := control.FleetQuery{Members: true, Except: []trust.PublicKey{server.Machines[0].Identity}, Denials: true, Limit: 10}
	var awaited, want []string
	for _, m := range census.New().Sum(q, server).Listed {
		awaited = append(awaited, m.Name)
	}
	for _, k := range server.Machines[1:4] {
		want = append(want, k.Name)
	}
	if !slices.Equal(awaited, want) {
		t.Errorf("it waits for %v, and not for %v", awaited, want)
	}
}
