package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
)

// A machine watches the log, and has its own connections, key tables and disk. The disk is in memory, as a lab machine's is.
type machine struct {
	network   sockets.Network
	tls       *tls.Config
	clock     *remote.Clock
	pingAfter time.Duration

	mu       sync.Mutex
	verifier verifier
	file     disk.File
	// revision is that of the last value stored, and stored counts the bytes of all.
	revision int64
	stored   int
	// enforced holds when each revocation was verified and stored, by its number.
	enforced []record.Time
}

func newLogFile() (disk.File, error) {
	const name = "log"
	d := disktest.NewMemory()
	if err := disk.Replace(d, name); err != nil {
		return nil, err
	}
	return d.Open(name)
}

// follow watches one of some sources at a time, and turns to the next when that fails. It calls watching once a watch is in place.
func (m *machine) follow(ctx context.Context, sources []netip.AddrPort, first int, watching func()) {
	const pause = 10 * time.Millisecond
	var from int64 // 0 means "from now on", which a proxy can merge with the others at once
	for turn := first; ctx.Err() == nil; turn++ {
		err := m.watch(ctx, sources[turn%len(sources)], from, watching)
		from = m.firstLacking()
		fmt.Println("a watch ended:", err)
		remote.Sleep(ctx, pause)
	}
}

func (m *machine) watch(ctx context.Context, source netip.AddrPort, from int64, watching func()) error {
	conn, err := dial(m.network, netip.Addr{}, source, m.tls, m.pingAfter)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := etcdserverpb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return err
	}
	create := &etcdserverpb.WatchCreateRequest{Key: []byte(logPrefix), RangeEnd: []byte(logEnd), StartRevision: from}
	if err := stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.Canceled {
			return errors.New(response.CancelReason)
		}
		watching()
		for _, event := range response.Events {
			if err := m.take(event.Kv); err != nil {
				return err
			}
		}
	}
}

func (m *machine) firstLacking() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.revision + 1
}

// take verifies and stores a value, unless the other watch has brought it.
func (m *machine) take(pair *mvccpb.KeyValue) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if pair.ModRevision <= m.revision {
		return nil
	}
	if err := m.verifier.verify(pair.Value); err != nil {
		return err
	}
	if err := disk.Put(m.file, m.stored, pair.Value); err != nil {
		return err
	}
	m.revision, m.stored = pair.ModRevision, m.stored+len(pair.Value)
	if isRevocation(pair.Key) {
		m.enforced[numberOf(pair.Value)] = m.clock.Now()
	}
	return nil
}

func (m *machine) updates() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored / updateBytes
}
