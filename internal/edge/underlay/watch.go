package underlay

import (
	"context"
	"errors"
	"sync"
	"time"

	nl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// watchRest is the least time between two looks, on a host that keeps changing.
	watchRest = 100 * time.Millisecond
	// watchRetry is for a cause of failure that ends unannounced.
	watchRetry = time.Second
)

// A Topic is a kind of change to the host's network.
type Topic struct {
	family int
	groups uint32
}

// The topics. Routes are IPv4's, with the rules, and Firewall needs CAP_NET_ADMIN.
var (
	Addresses = Topic{unix.NETLINK_ROUTE, unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}
	Routes    = Topic{unix.NETLINK_ROUTE, unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE}
	Firewall  = Topic{unix.NETLINK_NETFILTER, 1 << (unix.NFNLGRP_NFTABLES - 1)}
)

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
		context.AfterFunc(ctx, func() { socket.Close() })
		go announce(ctx, socket, changed)
	}
	var looking sync.WaitGroup
	looking.Go(func() {
		defer look()
		for {
			var retry <-chan time.Time
			if !look() {
				retry = time.After(watchRetry)
			}
			rested := time.Now().Add(watchRest)
			select {
			case <-ctx.Done():
				return
			case <-changed:
				time.Sleep(time.Until(rested))
			case <-retry:
			}
		}
	})
	return func() { cancel(); looking.Wait() }, nil
}

// announce takes an error for a change too: it says that messages were lost.
func announce(ctx context.Context, socket *nl.Conn, changed chan<- struct{}) {
	for ctx.Err() == nil {
		if _, err := socket.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
			time.Sleep(watchRest)
		}
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}
