// Floor times the least that a scenario's revocations can cost, on the lab's emulated network.
//
//	floor SCENARIO.json
//
// or, on several hosts:
//
//	floor -listen HOST:PORT -processes TOTAL SCENARIO.json
//	floor -conductor HOST:PORT -address IP -processes N
//
// A signer sends each depot two datagrams, through two relays if the depot is behind NAT. Each machine checks one
// signature, and passes the datagram on. Nothing is retransmitted, and there are no links, blocks, tunnels or disks.
// The machines, delays and times of revocation are those that the lab draws from the same seed. The scenario's
// other load and its events are left out.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/lab/scenario"
)

type options struct {
	listen, conductor string
	address           netip.Addr
	processes         int
}

func main() {
	var o options
	flag.StringVar(&o.listen, "listen", "", "wait here for the processes of other hosts, and start none")
	flag.StringVar(&o.conductor, "conductor", "", "lend this host to the conductor at this address")
	flag.TextVar(&o.address, "address", netip.Addr{}, "this host's address, as the others reach it")
	flag.IntVar(&o.processes, "processes", runtime.NumCPU(), "how many processes hold machines")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "floor:", err)
		os.Exit(1)
	}
}

func run(o options) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	switch {
	case o.conductor != "" && o.processes == 1:
		return serve(ctx, o.conductor, o.address)
	case o.conductor != "":
		return startProcesses(ctx, o)
	case flag.NArg() != 1:
		return errors.New("usage: floor [flags] SCENARIO.json")
	}
	s, err := scenario.Read(flag.Arg(0))
	if err != nil {
		return err
	}
	alone := o.listen == ""
	if alone {
		o.listen = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", o.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	if alone {
		o.conductor = listener.Addr().String()
		group.Go(func() error { return startProcesses(ctx, o) })
	}
	group.Go(func() error {
		figures, err := conduct(ctx, s, listener, o.processes)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(figures)
	})
	return group.Wait()
}

// startProcesses runs this host's processes until the conductor hangs up. Without an address, each gets one on loopback.
func startProcesses(ctx context.Context, o options) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range o.processes {
		address := o.address
		if !address.IsValid() {
			address = netip.AddrFrom4([4]byte{127, 0, byte(200 + i/250), byte(1 + i%250)})
		}
		child := exec.CommandContext(ctx, "/proc/self/exe", "-conductor", o.conductor, "-address", address.String(), "-processes", "1")
		child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(1, runtime.NumCPU()/o.processes)))
		child.Stderr = os.Stderr
		group.Go(child.Run)
	}
	return group.Wait()
}
