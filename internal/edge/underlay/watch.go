package underlay

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	nl "github.com/mdlayher/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// watchRest is the least time between two looks, on a host that keeps changing.
	watchRest = 100 * time.Millisecond
	// restPerWork lengthens that rest after a costly look, so that a watch takes a small share of a core on any host.
	restPerWork = 30
	// watchRetry is for a cause of failure that ends unannounced.
	watchRetry = time.Second
	// watchBuffer holds a burst of other programs' announcements, since losing any costs a look.
	watchBuffer = 4 << 20
)

// A Topic is a kind of change to the host's network.
type Topic struct {
	family int
	groups uint32
	// matters picks among the kernel's announcements. Nil takes them all.
	matters func(nl.Message) bool
	// sieve, if set, has the kernel drop announcements, so that they do not even wake the process.
	sieve []bpf.Instruction
}

// Only narrows a topic to the announcements that matter to the watcher. A lost announcement always counts.
func (t Topic) Only(matters func(nl.Message) bool) Topic {
	t.matters = matters
	return t
}

// The topics. Routes are IPv4's, with the rules and next hops, and Firewall needs CAP_NET_ADMIN.
var (
	Addresses = Topic{family: unix.NETLINK_ROUTE, groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}
	Routes    = Topic{family: unix.NETLINK_ROUTE, groups: unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_NEXTHOP-1)}
	Firewall  = Topic{family: unix.NETLINK_NETFILTER, groups: 1 << (unix.NFNLGRP_NFTABLES - 1)}
	// waysOut are the default routes of both versions, and the halves by which a VPN takes one over.
	waysOut = Topic{family: unix.NETLINK_ROUTE, groups: unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE, sieve: []bpf.Instruction{
		bpf.LoadAbsolute{Off: unix.SizeofNlMsghdr + 1, Size: 1}, // the length of the route's prefix
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: 1, SkipTrue: 1},
		bpf.RetConstant{Val: math.MaxUint32},
		bpf.RetConstant{},
	}}
)

// Watch calls look on a goroutine of its own: at once, after each change, again
// while it fails, and a last time in stop.
func Watch(look func() (ok bool), topics ...Topic) (stop func(), err error) {
	return watch(look, newSignal(), topics...)
}

// WatchNetwork is Watch for whatever changes the host's way out: an address or a default route.
func WatchNetwork(look func() (ok bool)) (stop func()) {
	Survey()
	changed := newSignal()
	stopSurveys := onSurvey(changed)
	stopLooks, err := watch(look, changed, waysOut)
	if err != nil { // the caller has its own ways to find out about routes
		stopLooks, _ = watch(look, changed) // only a topic can fail
	}
	return func() { stopSurveys(); stopLooks() }
}

// A signal says that there has been a change since a watch last asked.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func watch(look func() (ok bool), changed signal, topics ...Topic) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	for _, topic := range topics {
		socket, err := nl.Dial(topic.family, &nl.Config{Groups: topic.groups})
		if err != nil {
			cancel()
			return nil, err
		}
		_ = socket.SetReadBuffer(watchBuffer) // a smaller one only loses more announcements
		if program, err := bpf.Assemble(topic.sieve); err == nil && len(program) > 0 {
			_ = socket.SetBPF(program) // without it there are only more looks
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		go topic.announce(ctx, socket, changed)
	}
	var looking sync.WaitGroup
	looking.Go(func() {
		runtime.LockOSThread() // so that the thread's clock times the looks
		defer runtime.UnlockOSThread()
		defer look()
		for ctx.Err() == nil {
			var retry <-chan time.Time
			before := threadTime()
			if !look() {
				retry = time.After(watchRetry)
			}
			select {
			case <-ctx.Done():
			case <-time.After(max(watchRest, restPerWork*(threadTime()-before))):
			}
			select {
			case <-ctx.Done():
			case <-changed:
			case <-retry:
			}
		}
	})
	return func() { cancel(); looking.Wait() }, nil
}

// threadTime is the processor time that this thread has used. It leaves out waits for the kernel's locks, which cost nothing.
func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // every Linux has this clock
	return time.Duration(used.Nano())
}

// announce takes an error for a change too: it says that messages were lost.
func (t Topic) announce(ctx context.Context, socket *nl.Conn, changed signal) {
	for ctx.Err() == nil {
		messages, err := socket.Receive()
		if err == nil && t.matters != nil && !slices.ContainsFunc(messages, t.matters) {
			continue
		} else if err != nil && !errors.Is(err, unix.ENOBUFS) {
			time.Sleep(watchRest)
		}
		changed.raise()
	}
}
