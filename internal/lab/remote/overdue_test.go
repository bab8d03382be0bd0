package remote

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"strings"
	"testing"
	"time"
)

func TestAnOrderThatNeverReturnsIsOverdueAndItsProcessCanBeProfiled(t *testing.T) {
	peer, _, _ := connect(t)
	go func() { _ = wait.Do(WithLimit(t.Context(), time.Millisecond), peer, None{}) }()
	if err := <-peer.Overdue(); !strings.Contains(err.Error(), "worker 3") || !strings.Contains(err.Error(), string(wait)) {
		t.Errorf("got %v", err)
	}
	if stacks, err := ProfileGoroutines.Call(t.Context(), peer, None{}); !strings.Contains(string(stacks), "(*Session).Serve") {
		t.Errorf("got %s, %v", stacks, err)
	}
}

func TestAnOrderToAPeerThatReadsNothingCanBeCalledOff(t *testing.T) {
	ours, _ := net.Pipe()
	peer := &Peer{client: rpc.NewClient(ours), overdue: make(chan error, 1)}
	defer peer.Close()
	ctx, callOff := context.WithCancel(WithLimit(t.Context(), time.Millisecond))
	go func() {
		t.Log(<-peer.Overdue())
		callOff()
	}()
	if err := peer.Ping(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
