package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const (
	// drainTime lets what had already crossed the tunnel reach the reader.
	drainTime = 300 * time.Millisecond
	// silenceTime is hundreds of the source's chunks.
	silenceTime = 700 * time.Millisecond
)

// A meter reads a download and notes when its latest byte came.
type meter struct {
	bytes atomic.Int64
	last  atomic.Pointer[time.Time]
	ended atomic.Bool
}

func (m *meter) read(conn net.Conn) {
	defer m.ended.Store(true)
	buffer := make([]byte, 64<<10)
	for {
		n, err := conn.Read(buffer)
		if n > 0 {
			m.bytes.Add(int64(n))
			m.last.Store(new(time.Now()))
		}
		if err != nil {
			return
		}
	}
}

func (d *demo) revoke(ctx context.Context) error {
	conn, err := d.download(ctx, d.laptop)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := readSample(conn); err != nil {
		return err
	}
	var transfer meter
	go transfer.read(conn)
	for transfer.bytes.Load() < sampleBytes {
		if transfer.ended.Load() {
			return errors.New("the transfer broke before the revocation")
		}
		time.Sleep(time.Millisecond)
	}
	began := time.Now()
	enforced, err := d.revokeLaptop(ctx)
	if err != nil {
		return err
	}
	if err := d.checkCutOff(ctx, &transfer); err != nil {
		return err
	}
	lastByte := max(0, transfer.last.Load().Sub(began))
	d.result = Result{EnforcedMS: enforced.Sub(began).Seconds() * 1000, LastByteMS: lastByte.Seconds() * 1000, Transferred: sampleBytes + transfer.bytes.Load()}
	d.Say("Revoked laptop %d KiB into a download. Its last byte came %s after the command started.", d.result.Transferred>>10, milliseconds(lastByte))
	d.Say("Every other machine had verified, stored and enforced the revocation within %s.", milliseconds(enforced.Sub(began)))
	return nil
}

// revokeLaptop returns when the other machines were seen to hold the revocation.
func (d *demo) revokeLaptop(ctx context.Context) (time.Time, error) {
	type revocation struct{ Receipt control.Receipt }
	result, err := localnet.Ask[revocation](ctx, d.network.Signers[1], "revoke", "--yes", d.laptop.Name)
	if err == nil {
		err = localnet.Each([]*localnet.Node{d.server, d.till}, func(node *localnet.Node) error {
			return node.AwaitHeight(ctx, result.Receipt.Height)
		})
	}
	return time.Now(), err
}

func (d *demo) checkCutOff(ctx context.Context, transfer *meter) error {
	time.Sleep(drainTime)
	before := transfer.bytes.Load()
	time.Sleep(silenceTime)
	if more := transfer.bytes.Load() - before; more > 0 {
		return fmt.Errorf("%d more bytes reached the revoked machine", more)
	}
	if _, err := d.laptop.Run(ctx, "", "ping", d.machines[d.server].MeshIP.String()); err == nil {
		return errors.New("the revoked machine can still reach the server")
	}
	if err := d.fetch(ctx, d.till); err != nil {
		return fmt.Errorf("a machine that was not revoked lost its traffic: %w", err)
	}
	return nil
}
