package kernel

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

// watch calls look at once, after each change to the host's interfaces, IPv4
// addresses, routes or firewall, again while it fails, and a last time in stop.
func watch(look func() (ok bool)) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	changed := make(chan struct{}, 1)
	for family, groups := range map[int]uint32{
		unix.NETLINK_ROUTE:     unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE,
		unix.NETLINK_NETFILTER: 1 << (unix.NFNLGRP_NFTABLES - 1),
	} {
		socket, err := nl.Dial(family, &nl.Config{Groups: groups})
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
