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

// ensureAgent starts an agent in the background unless one is running, and returns its process if it did.
func (a *app) ensureAgent(dir home.Dir, mesh *meshFlags) (*os.Process, error) {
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
	cmd, err := startAgent(dir)
	if err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	return cmd.Process, a.poll("the agent to start", func() (bool, error) {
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
