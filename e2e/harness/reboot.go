package harness

import (
	"errors"
	"io/fs"
	"os"

	"meshlock/internal/operator/daemon"
	"meshlock/internal/operator/localnet"
)

// LoseHeads deletes the heads of a machine that is down. It will go on from its tmpfs copy,
// unless its host has rebooted too. Then it must fetch its head again.
func LoseHeads(machine *localnet.Node, rebooted bool) error {
	err := os.Remove(machine.Dir.Path("data/heads"))
	if rebooted {
		err = errors.Join(err, Reboot(machine))
	}
	return err
}

// Reboot deletes the tmpfs copy of a machine that is down.
func Reboot(machine *localnet.Node) (err error) {
	for _, dir := range daemon.VolatileDirs(machine.Dir) {
		if _, unseen := os.Stat(dir); !errors.Is(unseen, fs.ErrPermission) { // then the agent could not use it either
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}
	return err
}
