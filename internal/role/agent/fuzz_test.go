package agent_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// FuzzSmallFiles gives a file right checksums and any body. The machine must start and find its peer.
func FuzzSmallFiles(f *testing.F) {
	files := []string{"revouches", "name-index", "notices", "neighbours", "denials", "relay-ports", "vouches", "earlier", "bulletins"}
	one := func(v codec.Value) []byte { return append([]byte{1}, codec.Encode(v)...) }
	f.Add(uint8(0), one(&trust.Credential{Slot: 1, Vouched: 9}))
	f.Add(uint8(1), []byte{1, 7, 1})
	f.Add(uint8(2), one(&trust.OldDenial{Kind: trust.DenyApproved, Targets: []trust.Target{{Admitted: 99}}}))
	f.Add(uint8(5), []byte{1, 7, 99})
	f.Add(uint8(6), one(new(wire.VouchOf(&trust.Credential{Slot: 1, Vouched: 9}))))
	f.Add(uint8(7), one(&trust.Credential{}))
	f.Fuzz(func(t *testing.T, file uint8, body []byte) {
		fleet := newFleet(t, 1, 2)
		m, name := fleet.machines[0], fleet.machines[1].keys.Application.Name
		m.node.Crash()
		m.beforeTheJournal()
		must(store.Save(m.disk, files[int(file)%len(files)], codec.Func(func(c *codec.Coder) { c.Fixed(body) }), 0))
		m.node.Restart()
		fleet.await(20*time.Second, "the start", func() bool { return m.is(agent.StandingMember) })
		if _, err := fleet.find(m, name); err != nil {
			t.Fatal(err)
		}
	})
}

// FuzzDisplacements restores a machine from a backup that lacks its current key, which makes
// it read its count of lost keys. Whatever that file holds, the machine takes its slot back.
func FuzzDisplacements(f *testing.F) {
	recent := binary.AppendUvarint([]byte{0}, uint64(sim.Epoch.Unix()))
	f.Add(true, []byte{0})
	f.Add(true, append([]byte{3}, bytes.Repeat(recent, 3)...))
	f.Add(false, append(make([]byte, len(trust.PublicKey{})), 1, 7, 1))
	f.Fuzz(func(t *testing.T, own bool, body []byte) {
		fleet := newFleet(t, 1, 2)
		m := fleet.machines[0]
		backup := m.disk.Clone()
		fleet.rotate(m)
		must(store.Save(backup, "displacements", codec.Func(func(c *codec.Coder) {
			if own {
				identity := m.Status().Identity
				identity.Code(c)
			}
			c.Fixed(body)
		}), 0))
		fleet.takeTurn(m, backup)
	})
}
