package servers

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/brake"
	"meshlock/internal/lab/child"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/operator/control"
)

// A server is one replica or signer, through all its lives.
type server struct {
	host    *Host
	spec    Spec
	genesis trust.Checkpoint
	dir     home.Dir
	control *control.Client
	front   *netem.Front // nil unless the spec asks for one
	brake   *brake.Brake // likewise

	mu      sync.Mutex
	process *child.Process // nil while killed
	// The faults in force.
	killed, paused int
	slowed         map[int]func() // releases, by event
	meter          meter
}

func install(h *Host, spec Spec) error {
	dir := filepath.Join(h.config.Dir, DataFolder, spec.ID.String())
	s := &server{host: h, spec: spec, dir: home.Dir(dir), control: control.Dial(dir), slowed: map[int]func(){}}
	if spec.Braked {
		s.brake = new(brake.Brake)
	}
	err := codec.Decode(spec.Genesis, &s.genesis)
	if err != nil {
		return err
	}
	if err := s.makeHome(); err != nil {
		return err
	}
	if err := history.LinkStore(filepath.Join(h.config.Dir, LedgerFolder), s.dir.Data()); err != nil {
		return err
	}
	h.mu.Lock()
	h.servers[spec.ID] = s
	h.mu.Unlock()
	if spec.Fronted {
		config := netem.FrontConfig{Public: spec.Address.String(), Hidden: spec.listen().String(), Peers: spec.Replicas, Client: s.placeClient, Loss: spec.Loss}
		if s.front, err = netem.NewFront(config); err != nil {
			return err
		}
		context.AfterFunc(h.session.Context(), func() { _ = s.front.Close() })
	}
	if spec.ID.Role == home.Replica {
		go s.watchUsage()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conform()
}

func (s *server) makeHome() error {
	key := trust.NewKey(s.spec.Key)
	if s.spec.ID.Role == home.Replica {
		return home.CreateReplica(string(s.dir), key, s.genesis, home.Config{Listen: s.spec.listen().String()})
	}
	if err := home.CreateSigner(string(s.dir), s.spec.Name, home.SignerKeys{Signing: key, Sealing: trust.NewKey(s.spec.SealingKey)}, s.genesis); err != nil {
		return err
	}
	return s.dir.SaveConfig(home.Config{Role: home.Signer, Source: s.spec.Source})
}

// listen is the address that a replica binds.
func (spec Spec) listen() netip.AddrPort {
	if spec.Fronted {
		return layout.Second(spec.Address)
	}
	return spec.Address
}

// conform brings the process in line with the faults in force.
func (s *server) conform() (err error) {
	if s.killed > 0 {
		if s.process != nil {
			s.meter.readProcess(s.process)
			s.process.Kill()
			s.process = nil
		}
		return nil
	}
	if s.process == nil {
		s.meter.newProcess()
		spec := child.Spec{Path: s.host.config.Meshlock, Args: []string{string(s.spec.ID.Role), "run", "--dir", string(s.dir)}, Brake: s.brake}
		if s.process, err = s.host.spawn(s.spec.ID.String(), spec, s.wasKilled); err != nil {
			return err
		}
	}
	if s.paused > 0 {
		s.process.Freeze()
	} else {
		s.process.Thaw()
	}
	return nil
}

func (s *server) wasKilled(process *child.Process) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.process != process
}

// count counts a harm in, or out if by is -1.
func (s *server) count(fault Fault, by int) {
	switch fault.Harm {
	case Pause:
		s.paused += by
	case Slow:
		if by > 0 {
			s.slowed[fault.Event] = s.brake.Slow(fault.Sync)
		} else {
			s.slowed[fault.Event]()
		}
	case Isolate:
		s.front.Isolate(by > 0)
	case Deafen:
		s.front.Block(fault.To, by > 0)
	default:
		s.killed += by
	}
}

func (s *server) strike(fault Fault) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(fault, +1)
	if err := s.conform(); err != nil || fault.Harm != Wipe && fault.Harm != Rollback {
		return err
	}
	if err := os.RemoveAll(s.dir.Data()); err != nil {
		return err
	}
	if fault.Harm == Rollback {
		return os.Rename(s.snapshotPath(fault.Event), s.dir.Data())
	}
	return os.Mkdir(s.dir.Data(), 0o700)
}

func (s *server) spare(fault Fault) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(fault, -1)
	return s.conform()
}

// snapshot freezes the process for the moment that the copy takes.
func (s *server) snapshot(event int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process != nil && s.paused == 0 {
		s.process.Freeze()
		defer s.process.Thaw()
	}
	return history.LinkStore(s.dir.Data(), s.snapshotPath(event))
}

func (s *server) snapshotPath(event int) string { return fmt.Sprintf("%s-for-event-%d", s.dir, event) }
