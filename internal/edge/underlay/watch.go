package underlay

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	nl "github.com/mdlayher/netlink"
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
}

// Only narrows a topic to the announcements that matter to the watcher. A lost announcement always counts.
func (t Topic) Only(matters func(nl.Message) bool) Topic {
	t.matters = matters
	return t
}

// The topics. Routes are IPv4's, with the rules and next hops, and Firewall needs CAP_NET_ADMIN.
var (
	Addresses = Topic{unix.NETLINK_ROUTE, unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR, nil}
	Routes    = Topic{unix.NETLINK_ROUTE, unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_NEXTHOP-1), nil}
	Firewall  = Topic{unix.NETLINK_NETFILTER, 1 << (unix.NFNLGRP_NFTABLES - 1), nil}
	// WaysOut are the default routes of both versions.
	WaysOut = Topic{unix.NETLINK_ROUTE, unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE, isAboutWayOut}
)

// isAboutWayOut also picks the halves by which a VPN takes over a default route.
func isAboutWayOut(m nl.Message) bool {
	const prefixBitsAt = 1
	return len(m.Data) > prefixBitsAt && m.Data[prefixBitsAt] <= 1
}

// Watch calls look on a goroutine of its own: at once, after each change, again
// while it fails, and a last time in stop.
func Watch(look func() (ok bool), topics ...Topic) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	changed := make(chan struct{}, 1)
	for _, topic := range topics {
		socket, err := nl.Dial(topic.family, &nl.Config{Groups: topic.groups})
		if err != nil {
			cancel()
			return nil, err
		}
		_ = socket.SetReadBuffer(watchBuffer) // a smaller one only loses more announcements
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
func (t Topic) announce(ctx context.Context, socket *nl.Conn, changed chan<- struct{}) {
	for ctx.Err() == nil {
		messages, err := socket.Receive()
		if err == nil && t.matters != nil && !slices.ContainsFunc(messages, t.matters) {
			continue
		} else if err != nil && !errors.Is(err, unix.ENOBUFS) {
			time.Sleep(watchRest)
		}
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}
