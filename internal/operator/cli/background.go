package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

const agentLog = "agent.log"

// A startedAgent is one that this command has started.
type startedAgent struct {
	// whereabouts tells the operator how it runs.
	whereabouts string
	stop        func() error
}

// ensureAgent starts an agent unless one is running, and returns it if it did.
func (a *app) ensureAgent(dir home.Dir, mesh *meshFlags) (*startedAgent, error) {
	answers := func() error {
		_, err := call(a, a.agent(), control.StatusRoute, control.None{})
		return err
	}
	if err := answers(); !control.Is(err, control.Unavailable) {
		return nil, err
	}
	if err := dir.Make(); err != nil {
		return nil, err
	}
	var unlock func()
	err := a.poll("the agent to start", func() (_ bool, err error) {
		if unlock, err = dir.Lock(); errors.Is(err, home.ErrInUse) { // one is starting, or dying
			return answers() == nil, nil
		}
		return true, err
	})
	if err != nil || unlock == nil {
		return nil, err
	}
	_, err = mesh.save(dir)
	if unlock(); err != nil {
		return nil, err
	}
	if isServicesDir(dir) {
		return a.startService()
	}
	cmd, err := startAgent(dir)
	if err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	started := &startedAgent{
		fmt.Sprintf("The agent runs in the background as process %d until the host restarts, and logs to %s. `meshlock stop` ends it.", cmd.Process.Pid, dir.Path(agentLog)),
		func() error {
			if err := cmd.Process.Signal(syscall.SIGTERM); err != nil {
				return err
			}
			return a.awaitStop(dir, cmd.Process.Pid)
		},
	}
	return started, a.poll("the agent to start", func() (bool, error) {
		select {
		case err := <-exited:
			return false, fmt.Errorf("the agent could not start: %s", cmp.Or(lastLine(dir.Path(agentLog)), fmt.Sprint(err)))
		default:
			return answers() == nil, nil
		}
	})
}

func startAgent(dir home.Dir) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	path, err := filepath.Abs(string(dir))
	if err != nil {
		return nil, err
	}
	var log *os.File
	err = dir.AsOwner(func() (err error) {
		log, err = os.OpenFile(dir.Path(agentLog), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(self, "agent", "run", "--dir", path)
	cmd.Stderr, cmd.Dir, cmd.SysProcAttr = log, "/", &syscall.SysProcAttr{Setsid: true}
	return cmd, cmd.Start()
}

func lastLine(path string) string {
	log, _ := home.ReadFile(path) // it only adds to an error
	log = bytes.TrimSpace(log)
	return string(bytes.TrimPrefix(log[bytes.LastIndexByte(log, '\n')+1:], []byte("meshlock: ")))
}
