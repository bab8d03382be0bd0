package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

const (
	// batchEvery is how often one of meshlock's leaves takes its routine updates.
	batchEvery = 4 * time.Second
	// A member passes a write on to the leader once, and a frozen leader loses it. So a signer repeats it until it is saved.
	repeatAfter = 50 * time.Millisecond
)

func revocations(s *scenario.Scenario) []time.Duration {
	return s.Arrivals("revocations", s.Load.Revocations)
}

// routineBatches counts the joins and rotations that fall due in each batchEvery.
func routineBatches(s *scenario.Scenario) []int {
	sizes := make([]int, 1+s.Duration.Duration()/batchEvery)
	for _, at := range slices.Concat(s.Arrivals("joins", s.Load.Joins), s.Arrivals("rotations", s.Load.Rotations)) {
		sizes[at/batchEvery]++
	}
	return sizes
}

// A signer keeps a connection to each member, as one of meshlock's does to each replica.
type signer struct {
	number  int
	key     ed25519.PrivateKey
	members []*grpc.ClientConn
}

// newSigner returns once all its connections are open. They close when ctx ends.
func newSigner(ctx context.Context, plan *Plan, number int) (*signer, error) {
	config, err := plan.tls()
	if err != nil {
		return nil, err
	}
	s := &signer{number: number, key: signerKey(number)}
	for _, member := range plan.Members {
		conn, err := dial(sockets.OS{}, netem.SignerAddress(number), member.Clients, config, pingAfter)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		s.members = append(s.members, conn)
	}
	_, err = s.leader(ctx)
	return s, err
}

// leader asks every member which of them leads.
func (s *signer) leader(ctx context.Context) (leader int, err error) {
	for i, conn := range s.members {
		status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, new(etcdserverpb.StatusRequest), grpc.WaitForReady(true))
		if err != nil {
			return 0, fmt.Errorf("the status of member %d: %w", i, err)
		}
		if status.Leader == status.Header.MemberId {
			leader = i
		}
	}
	return leader, nil
}

// submit signs some updates and writes them as one value. It asks all members at once, and the key is created only once.
func (s *signer) submit(ctx context.Context, prefix string, number, updates int) error {
	put := &etcdserverpb.PutRequest{Key: fmt.Appendf(nil, "%s%06d", prefix, number)}
	for range updates {
		put.Value = append(put.Value, sign(s.key, s.number, number)...)
	}
	create := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{Key: put.Key, Target: etcdserverpb.Compare_CREATE, TargetUnion: new(etcdserverpb.Compare_CreateRevision)}},
		Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}},
	}
	unsaved, saved := context.WithCancel(ctx)
	defer saved()
	for unsaved.Err() == nil {
		for _, conn := range s.members {
			go func() {
				if _, err := etcdserverpb.NewKVClient(conn).Txn(unsaved, create); err == nil {
					saved()
				}
			}()
		}
		remote.Sleep(unsaved, repeatAfter)
	}
	return context.Cause(ctx)
}
