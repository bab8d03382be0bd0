package drive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// HostConfig describes one node of a network on separate hosts.
type HostConfig struct {
	// Binary and Dir are absolute. The node's directory is Dir/Name, where a
	// replica or signer must already have its keys and genesis.
	Binary, Dir, Name string
	// Role is record.Replica, record.Signer or record.Resident. A resident also hosts guests.
	Role   string
	Record string
	// Number tells the signers apart, from 0 to 7.
	Number int
	// IP, TokenFile and Residents are for a resident.
	IP        netip.Addr
	TokenFile string
	Residents []string
}

// Host runs a node and records it until ctx ends, and puts load on it until
// load ends. After a crash of the host, call it again with the same record.
func Host(ctx, load context.Context, config HostConfig) (err error) {
	out, err := record.Append(config.Record)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	network := localnet.New(localnet.Config{Binary: config.Binary, Dir: config.Dir})
	defer network.Stop()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := rand.New(rand.NewPCG(rand.Uint64(), 0))
	switch config.Role {
	case record.Resident:
		place, node := network.NewNode(home.Agent, guestPrefix+"-"+config.Name), network.NewNode(home.Agent, config.Name)
		place.IP, node.IP = config.IP, config.IP
		m := newMachine(node, record.Resident, out, config.Residents)
		if err := errors.Join(m.start(), m.serve(ctx, &group)); err != nil {
			return err
		}
		if !m.await(ctx, 10*statusEvery, func(s *status) bool { return s.Agent.Machine.Name != "" }) {
			_ = m.join(load, config.TokenFile) // recorded
		}
		guests := fork(r)
		group.Go(func() { m.reside(load, r) })
		for load.Err() == nil {
			if err := hostGuests(load, guests, place, out, config.Residents, config.TokenFile, false, new(sync.Mutex)); err != nil {
				slog.Warn("cannot host a guest; the disk may be full", "error", err)
				pause(load, time.Second)
			}
		}
		<-ctx.Done()
		return nil
	case record.Replica, record.Signer:
		c := newClient(network.NewNode(home.Role(config.Role), config.Name), config.Role, out)
		if err := c.start(); err != nil {
			return err
		}
		if config.Role == record.Signer {
			group.Go(func() { c.operate(load, r, config.Number) })
		}
		c.watch(ctx)
		return c.export(context.WithoutCancel(ctx), record.Exported, filepath.Join(filepath.Dir(config.Record), config.Name+".export"))
	}
	return fmt.Errorf("the role %q is not replica, signer or resident", config.Role)
}
