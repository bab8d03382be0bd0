package cli

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"meshlock/internal/edge/home"
)

const agentUnit = "meshlock-agent.service"

// isServicesDir reports whether systemd runs this host, and has the package's unit for the agent in dir.
func isServicesDir(dir home.Dir) bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	path, _ := filepath.Abs(string(dir))
	return path == filepath.Join(systemState, string(home.Agent)) && os.Geteuid() == 0 && exists("/run/systemd/system") &&
		slices.ContainsFunc([]string{"/lib/systemd/system", "/usr/lib/systemd/system"}, func(folder string) bool { return exists(filepath.Join(folder, agentUnit)) })
}

// systemctl does something to the agent's unit.
func (a *app) systemctl(verb string) error {
	if said, err := exec.CommandContext(a.ctx, "systemctl", verb, agentUnit).CombinedOutput(); err != nil {
		return fmt.Errorf("`systemctl %s %s` failed (%w): %s", verb, agentUnit, err, bytes.TrimSpace(said))
	}
	return nil
}

// startService starts the agent as the package does.
func (a *app) startService() (*startedAgent, error) {
	stop := func() error { return a.systemctl("stop") }
	if err := a.systemctl("start"); err != nil {
		_ = stop() // systemd would try for ever, and the first failure is what to report
		return nil, err
	}
	return &startedAgent{"The agent runs as " + agentUnit + ", which starts at each boot.", stop}, nil
}

// startAtBoot enables the package's unit, if that is what runs the agent in dir.
func (a *app) startAtBoot(dir home.Dir) error {
	if !isServicesDir(dir) {
		return nil
	}
	if err := a.systemctl("enable"); err != nil {
		return fmt.Errorf("this machine would be off the mesh after a reboot: %w", err)
	}
	return nil
}
