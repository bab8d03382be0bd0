package servers

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"

	"meshlock/internal/lab/child"
	"meshlock/internal/lab/remote"
)

// A workerProcess is one of the host's processes of machines.
type workerProcess struct {
	*child.Process
	quitting atomic.Bool
}

// StartWorker answers the order of that name.
func (h *Host) StartWorker(spec WorkerSpec, _ *remote.None) (err error) {
	args := []string{
		"worker", "--conductor", h.config.Conductor, "--address", h.config.Address.String(),
		"--dir", h.config.Dir, "--number", strconv.Itoa(spec.Number),
	}
	w := new(workerProcess)
	w.Process, err = h.spawn(spec.Name(), child.Spec{Path: h.config.Meshlab, Args: args, OneCPU: true},
		func(p *child.Process) bool { return p.Succeeded() || w.quitting.Load() })
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.workers[spec] = w
	return nil
}

func (h *Host) worker(spec WorkerSpec) (*workerProcess, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.workers[spec]; w != nil {
		return w, nil
	}
	return nil, fmt.Errorf("%s is not on this host", spec.Name())
}

// RouseWorker answers the order of that name.
func (h *Host) RouseWorker(spec WorkerSpec, status *[]byte) error {
	w, err := h.worker(spec)
	if err != nil {
		return err
	}
	*status = w.Status()
	w.Thaw()
	return nil
}

// QuitWorker answers the order of that name.
func (h *Host) QuitWorker(spec WorkerSpec, log *[]byte) error {
	w, err := h.worker(spec)
	if err != nil {
		return err
	}
	w.quitting.Store(true)
	w.Quit()
	*log, err = os.ReadFile(h.logOf(spec.Name()))
	return err
}
