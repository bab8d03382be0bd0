package agent_test

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

// keysStuck is a disk on which the file of keys cannot be replaced while stuck is set.
type keysStuck struct {
	*disktest.Memory
	stuck bool
}

func (d *keysStuck) Rename(from, to string) error {
	if to == "keys" && d.stuck {
		return syscall.ENOSPC
	}
	return d.Memory.Rename(from, to)
}

func TestRotatingAndLeavingSucceedOnlyOnceTheOldKeyIsErased(t *testing.T) {
	for name, command := range map[string]func(*machine, func(error)){
		"rotate": func(m *machine, done func(error)) { m.Rotate(func(_ agent.Rotation, err error) { done(err) }) },
		"leave":  func(m *machine, done func(error)) { m.Leave(done) },
	} {
		f := newFleet(t, 1, 2)
		m := f.machines[1]
		d := &keysStuck{Memory: m.disk}
		m.config.Disk = d
		m.node.Restart()
		var answers []error
		f.holding = true
		command(m, func(err error) { answers = append(answers, err) })
		f.await(5*time.Second, "the submission", func() bool { return len(f.held) > 0 })
		d.stuck, f.holding = true, false
		erased := func() bool { return !bytes.Contains(trusttest.Must(m.disk.Clone().Read("keys")), m.keys.NodeSecret[:]) }
		if f.world.Run(10 * time.Second); len(answers) != 1 || !errors.Is(answers[0], syscall.ENOSPC) || erased() {
			t.Fatalf("%s was answered %v", name, answers)
		}
		d.stuck = false
		f.await(5*time.Second, "the erasure", erased)
	}
}
