// Fanout runs a lab scenario's updates through the design that meshlock would
// most likely be replaced by: three etcd members that push signed updates to
// every machine by watch, with each machine verifying them with TKA.
//
//	fanout [-processors N] [-dir DIR] SCENARIO.json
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
	"os"
	"runtime"
	"runtime/debug"

	"meshlock/internal/lab/scenario"
)

const (
	// As in the lab, where the servers also go before the machines on a shared host.
	machinesPerWorker = 2500
	workerNice        = 5
	// gcPercent spends memory to save etcd and its clients time.
	gcPercent = 400
)

// options are the same for the conductor and its children.
type options struct {
	dir, member, worker string
	port                int
}

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", "", "where the members' disks go (default: the temporary directory)")
	flag.IntVar(&o.port, "port", 23790, "the first of two ports on each of 127.0.0.1 to 127.0.0.3")
	flag.StringVar(&o.member, "member", "", "internal: run this member")
	flag.StringVar(&o.worker, "worker", "", "internal: run these machines")
	processors := flag.Int("processors", 5, "GOMAXPROCS of each worker")
	flag.Parse()
	if err := run(o, *processors); err != nil {
		fmt.Fprintln(os.Stderr, "fanout:", err)
		os.Exit(1)
	}
}

func run(o options, processors int) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	switch {
	case o.member != "":
		return runMember(o)
	case o.worker != "":
		runtime.GOMAXPROCS(processors)
		return runWorker(o)
	case flag.NArg() != 1:
		return errors.New("usage: fanout [flags] SCENARIO.json")
	}
	s, err := scenario.Read(flag.Arg(0))
	if err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "fanout-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	result, err := conduct(o, processors, s)
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(result)
}
