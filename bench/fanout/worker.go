package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"tailscale.com/types/tkatype"

	"meshlock/bench/tkalog"
	"meshlock/internal/lab/scenario"
)

// Update n is put under logPrefix and n, as its TKA updates one after another.
const logPrefix = "log/"

// An assignment is a worker's share of the fleet.
type assignment struct {
	First, End, Updates int
	Genesis             tkatype.MarshaledAUM
}

// dial gives a machine a bare gRPC connection with small buffers, which costs
// the shared host less than a whole etcd client would.
func (o options) dial(member int, config *tls.Config) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+o.clientAddress(member), grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithReadBufferSize(4<<10), grpc.WithWriteBufferSize(4<<10), grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20))
}

// runWorker prints a line once its machines watch, and then the time at which
// each verified each update.
func runWorker(o options) error {
	var a assignment
	if err := json.Unmarshal([]byte(o.worker), &a); err != nil {
		return err
	}
	config, err := o.clientTLS()
	if err != nil {
		return err
	}
	verified := make([][]int64, a.End-a.First)
	machines, ctx := errgroup.WithContext(context.Background())
	var watching sync.WaitGroup
	turns := make(chan struct{}, 16) // connect a few at a time
	for i := range verified {
		watching.Add(1)
		turns <- struct{}{}
		machines.Go(func() (err error) {
			ready := sync.OnceFunc(func() { <-turns; watching.Done() })
			defer ready()
			conn, err := o.dial((a.First+i)%scenario.Replicas, config)
			if err == nil {
				verified[i], err = follow(ctx, conn, a, ready)
			}
			return err
		})
	}
	if watching.Wait(); ctx.Err() == nil {
		fmt.Println("ready")
	}
	if err := machines.Wait(); err != nil {
		return err
	}
	time.Sleep(time.Second) // leave the cores to the workers that are still verifying
	return json.NewEncoder(os.Stdout).Encode(verified)
}

// follow is one machine, with its own connection and its own copy of the log.
func follow(ctx context.Context, conn *grpc.ClientConn, a assignment, ready func()) (verified []int64, err error) {
	follower, err := tkalog.Follow(a.Genesis)
	if err != nil {
		return nil, err
	}
	watch, err := etcdserverpb.NewWatchClient(conn).Watch(ctx, grpc.WaitForReady(true))
	if err != nil {
		return nil, err
	}
	create := &etcdserverpb.WatchCreateRequest{Key: []byte(logPrefix), RangeEnd: []byte("log0")}
	if err := watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return nil, err
	}
	for len(verified) < a.Updates {
		response, err := watch.Recv()
		if err != nil {
			return nil, err
		}
		ready()
		if len(response.Events) == 0 {
			continue
		}
		var updates []tkatype.MarshaledAUM
		for _, event := range response.Events {
			updates = append(updates, unpack(event.Kv.Value)...)
		}
		if err := follower.Verify(updates); err != nil {
			return nil, err
		}
		verified = append(verified, slices.Repeat([]int64{time.Now().UnixMicro()}, len(response.Events))...)
	}
	return verified, nil
}

func pack(updates []tkatype.MarshaledAUM) (value []byte) {
	for _, update := range updates {
		value = append(binary.BigEndian.AppendUint32(value, uint32(len(update))), update...)
	}
	return value
}

func unpack(value []byte) (updates []tkatype.MarshaledAUM) {
	for len(value) > 0 {
		end := 4 + binary.BigEndian.Uint32(value)
		updates, value = append(updates, value[4:end]), value[end:]
	}
	return updates
}
