// Fanout runs a lab scenario's updates through the design that meshlock would
// most likely be replaced by: three etcd members that push signed updates to
// every machine by watch, with each machine verifying them with TKA.
//
//	fanout [-processors N] [-dir DIR] SCENARIO.json
//
// or, on several hosts, as the lab does:
//
//	fanout -hosts N -listen HOST:PORT SCENARIO.json
//	fanout -conductor HOST:PORT -address IP -role replica|machines
//
// It takes the scenario's fleet size, signers, update rates and duration. It
// leaves out the history, the peer exchanges, the network and the events, all
// of which would only slow etcd down. It starts itself for members and workers.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"meshlock/internal/lab/scenario"
)

const (
	// As in the lab, where the servers also go before the machines on a shared host.
	machinesPerWorker = 2500
	workerNice        = 5
	// gcPercent spends memory to save etcd and its clients time.
	gcPercent = 400
	// The storm of connections is not timed, and the last update's fan-out is.
	connectionsSettle, lastFanOut = 3 * time.Second, 500 * time.Millisecond
)

// options are the same for the conductor and its children.
type options struct {
	dir, member, worker string
	members             string
	port                int
}

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", "", "where the members' disks go (default: the temporary directory)")
	flag.IntVar(&o.port, "port", 23790, "the first of two ports on each member's address")
	flag.StringVar(&o.members, "members", "127.0.0.1,127.0.0.2,127.0.0.3", "internal: the members' addresses")
	var spread spread
	flag.IntVar(&spread.hosts, "hosts", 0, "run on the hosts that dial -listen, and not on this one")
	flag.StringVar(&spread.listen, "listen", "", "where to wait for the hosts")
	flag.StringVar(&spread.conductor, "conductor", "", "lend this host to the conductor at this address")
	flag.TextVar(&spread.address, "address", netip.Addr{}, "this host's address, as the others reach it")
	flag.StringVar(&spread.role, "role", "machines", "hold a member (replica) or machines")
	flag.StringVar(&o.member, "member", "", "internal: run this member")
	flag.StringVar(&o.worker, "worker", "", "internal: run these machines")
	processors := flag.Int("processors", 5, "GOMAXPROCS of each worker")
	flag.Parse()
	if err := run(o, *processors, spread); err != nil {
		fmt.Fprintln(os.Stderr, "fanout:", err)
		os.Exit(1)
	}
}

func run(o options, processors int, spread spread) (err error) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	switch {
	case o.member != "":
		return runMember(o)
	case o.worker != "":
		runtime.GOMAXPROCS(processors)
		return runWorker(o)
	case flag.NArg() != 1 && spread.conductor == "":
		return errors.New("usage: fanout [flags] SCENARIO.json")
	}
	if o.dir, err = os.MkdirTemp(o.dir, "fanout-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	if spread.conductor != "" {
		return spread.lend(o)
	}
	s, err := scenario.Read(flag.Arg(0))
	if err != nil {
		return err
	}
	result, err := conduct(o, processors, spread, s)
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(result)
}
