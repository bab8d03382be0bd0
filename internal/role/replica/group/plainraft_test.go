package group

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// plainRaft is three members of the library used the usual way: each returns
// to the same group under the same number, with whatever its disk holds.
type plainRaft struct {
	t         *testing.T
	nodes     map[uint64]*raft.RawNode
	disks     map[uint64]*raft.MemoryStorage
	committed map[uint64][]string
}

func (p *plainRaft) startEmpty(id uint64) {
	disk := raft.NewMemoryStorage()
	origin := &raftpb.SnapshotMetadata{Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
	p.check(disk.ApplySnapshot(&raftpb.Snapshot{Metadata: origin}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, ElectionTick: 10, HeartbeatTick: 1, Storage: disk, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16, Logger: quiet,
	})
	p.check(err)
	p.nodes[id], p.disks[id], p.committed[id] = node, disk, nil
}

func (p *plainRaft) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// run delivers messages among the given members until they are quiet.
func (p *plainRaft) run(ids ...uint64) {
	for busy := true; busy; {
		busy = false
		for _, id := range ids {
			if !p.nodes[id].HasReady() {
				continue
			}
			busy = true
			ready := p.nodes[id].Ready()
			p.check(p.disks[id].Append(ready.Entries))
			for _, entry := range ready.CommittedEntries {
				if len(entry.Data) > 0 {
					p.committed[id] = append(p.committed[id], string(entry.Data))
				}
			}
			p.nodes[id].Advance(ready)
			for _, m := range ready.Messages {
				if slices.Contains(ids, m.GetTo()) {
					p.check(p.nodes[m.GetTo()].Step(m))
				}
			}
		}
	}
}

// commitThenWipe commits a write on members 1 and 2, and wipes member 2.
func commitThenWipe(t *testing.T) *plainRaft {
	p := &plainRaft{t, map[uint64]*raft.RawNode{}, map[uint64]*raft.MemoryStorage{}, map[uint64][]string{}}
	for id := range uint64(3) {
		p.startEmpty(id + 1)
	}
	p.check(p.nodes[1].Campaign())
	p.run(1, 2, 3)
	p.check(p.nodes[1].Propose([]byte("revoke the laptop")))
	p.run(1, 2)
	if !slices.Equal(p.committed[1], []string{"revoke the laptop"}) {
		t.Fatalf("the leader committed %q", p.committed[1])
	}
	p.startEmpty(2)
	return p
}

func TestPlainRaftLosesACommittedWriteToAnEmptyDisk(t *testing.T) {
	p := commitThenWipe(t)
	p.check(p.nodes[3].Campaign()) // it missed the write, and the wiped member elects it
	p.run(2, 3)
	p.check(p.nodes[3].Propose([]byte("something else")))
	p.run(2, 3)
	if !slices.Equal(p.committed[3], []string{"something else"}) {
		t.Fatalf("the new leader committed %q; the library may no longer lose the write", p.committed[3])
	}
}

func TestPlainRaftPanicsOnAnEmptyDisk(t *testing.T) {
	p := commitThenWipe(t)
	defer func() {
		if recover() == nil {
			t.Fatal("the library survived its old leader's heartbeat")
		}
	}()
	p.nodes[1].Tick()
	p.run(1, 2)
}
