package worker

import (
	"log/slog"
	"net"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

// provisionOne gives a worker one machine, in a depot that is cut off so that it reaches nobody.
func provisionOne(t *testing.T) *machine {
	network := trusttest.New(1, 4)
	keys := network.Enrol(0, "depot", 1)[0]
	free := trusttest.Must(net.Listen("tcp", "127.0.20.1:0"))
	place := Place{Address: netem.InsideAddress(0), Socket: sockets.AddrPort(free.Addr())}
	free.Close()
	w := &Worker{
		ctx: t.Context(), clock: remote.NewClock(), genesis: network.Genesis, network: network.ID, turns: new(turns),
		log: slog.New(slog.DiscardHandler), record: trusttest.Must(record.Create(t.TempDir(), "worker")), machines: map[record.MachineID]*machine{},
		site: newSite(Setup{Depots: 1, NATs: []scenario.NAT{scenario.NoUDP}, Places: []Place{place}}, trust.Hash{}),
	}
	w.site.Cut(0, true)
	w.turns.arrived.L = &w.turns.mu
	go w.turns.serve()
	member := Member{Place: place, Keys: Keys{keys.Identity.Seed(), keys.NodeSecret, *network.Credential(keys)}}
	if err := w.Provision(Batch{network.State.Snapshot(), []Member{member}}, nil); err != nil {
		t.Fatal(err)
	}
	return w.machine(0)
}

func TestTheCopyInRunOutlastsTheAgentButNotThePower(t *testing.T) {
	m := provisionOne(t)
	kept := func() bool {
		_, err := m.run.Read("shadow")
		return err == nil
	}
	start := func(boot func() error) {
		t.Helper()
		if err := boot(); err != nil {
			t.Fatal(err)
		}
		edgetest.Eventually(t, "the agent keeps its copy", kept)
	}
	start(m.powerOn)
	if m.haltCleanly(); !kept() {
		t.Error("stopping the agent lost the copy")
	}
	start(m.boot)
	if m.powerOff(); m.run.Size() > 0 {
		t.Error("the copy outlasted a power cut")
	}
	if m.syncs.Load() == 0 {
		t.Error("no sync of the disk was counted")
	}
}
