package worker

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
)

// ownAddress has the process's number in it, which keeps it from any other run.
func ownAddress(i int) netip.AddrPort {
	pid := os.Getpid()
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(240 + i), byte(pid >> 8), byte(pid)}), 17410)
}

// startTarget runs a member, and a neighbour, without whose answer it would take no call. It returns a function that makes an attempt with some keys.
// No link opens, since the intruder expects another identity there. So only datagrams can get it in.
func startTarget(t *testing.T, network *trusttest.Network, member, neighbour Keys) func(Keys) record.Intrusion {
	places := make([]Place, 3)
	for i := range places {
		places[i] = Place{ID: record.MachineID(i), Address: ownAddress(i), Socket: ownAddress(i)}
	}
	w := &Worker{
		ctx: t.Context(), clock: remote.NewClock(), genesis: network.Genesis, network: network.ID, turns: new(turns),
		log: slog.New(slog.DiscardHandler), record: trusttest.Must(record.Create(t.TempDir(), "worker")), machines: map[record.MachineID]*machine{},
		site: newSite(Setup{Depots: 1, Places: places, Cuts: true}, trust.Hash{}),
	}
	w.site.Cut(0, true)
	w.turns.arrived.L = &w.turns.mu
	go w.turns.serve()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(w.Provision(Batch{network.State.Snapshot(), []Member{{Place: places[0], Keys: member}, {Place: places[1], Keys: neighbour}}}, nil))
	for _, m := range w.all() {
		must(m.powerOn())
		t.Cleanup(func() { m.powerOff() })
	}
	return func(intruder Keys) (outcome record.Intrusion) {
		attempt := Intrusion{ID: 1, Place: places[2], Keys: intruder}
		must(w.Describe(0, &attempt.Target))
		attempt.Target.Identity = trust.PublicKey{1}
		must(w.intrude(attempt, &outcome))
		return outcome
	}
}

func TestAnIntruderCallsByDatagramAndIsNoticedIfItGetsIn(t *testing.T) {
	network := trusttest.New(1, 4)
	machines := make([]*trusttest.Machine, 5)
	for i := range machines {
		m := network.NewMachine("depot")
		m.Application = trust.NewApplication(network.ID, m.Identity, m.Application.Name, "depot", m.Application.NodeKey, ownAddress(i))
		machines[i] = m
	}
	network.Commit(network.Admit(0, machines...))
	keysOf := func(m *trusttest.Machine) Keys { return Keys{m.Identity.Seed(), m.NodeSecret, *network.Credential(m)} }
	good, rotatedOut, revoked := keysOf(machines[2]), keysOf(machines[3]), keysOf(machines[4])
	network.Commit(network.Rotate(machines[3]), network.Revoke(0, machines[4]))
	stranger := network.NewMachine("depot")
	unsigned := Keys{stranger.Identity.Seed(), stranger.NodeSecret, good.Credential}
	unsigned.Credential.Subject, unsigned.Credential.Claim = stranger.Application.Subject, stranger.Application.Claim
	try := startTarget(t, network, keysOf(machines[0]), keysOf(machines[1]))
	for _, c := range []struct {
		name string
		keys Keys
		want callStage
	}{
		{"good", good, callAdmitted}, // first, since a target that has just started declines everybody
		{"unsigned", unsigned, callRefused},
		{"rotated-out", rotatedOut, callRefused},
		{"revoked", revoked, callDeclined},
	} {
		// An attempt lasts a second, in which a slow host may not get as far as a verdict.
		edgetest.Eventually(t, "a call with "+c.name+" keys is "+c.want.String(), func() bool {
			got := try(c.keys)
			admitted, noticed := got.Call == callAdmitted.String(), got.Answered != 0
			if admitted && !noticed || noticed && c.want != callAdmitted {
				t.Fatalf("a call with %s keys was %s, and answered at %d", c.name, got.Call, got.Answered)
			}
			return got.Call == c.want.String()
		})
	}
}
