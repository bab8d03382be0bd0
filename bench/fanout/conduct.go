package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"meshlock/bench/tkalog"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// A result has the keys of the lab's report, where they apply.
type result struct {
	Machines    int            `json:"machines"`
	Revocation  report.Latency `json:"revocation_ms"`
	Update      report.Latency `json:"update_ms"`
	Ack         report.Latency `json:"ack_ms"`
	Coordinator struct {
		CPUSeconds float64 `json:"cpu_s"`
		MaxRSSMB   float64 `json:"max_rss_mb"`
	} `json:"coordinator"`
}

type update struct {
	after      time.Duration
	revocation bool
	due        time.Time
}

// schedule makes each kind of update a Poisson stream of its expected length, as the lab does.
func schedule(s *scenario.Scenario) (updates []update) {
	random := scenario.Rand(s.Seed, "fanout")
	for kind, rate := range []float64{s.Load.Revocations, s.Load.Joins, s.Load.Rotations} {
		for range int(rate * float64(s.Duration)) {
			updates = append(updates, update{after: (scenario.Seconds(random.Float64()) * s.Duration).Duration(), revocation: kind == 0})
		}
	}
	slices.SortFunc(updates, func(a, b update) int { return cmp.Compare(a.after, b.after) })
	return updates
}

type process struct {
	*exec.Cmd
	out *bufio.Reader
}

// startAll runs this program once for each list of arguments, and waits until all are ready.
func (o options) startAll(ctx context.Context, arguments [][]string) (started []process, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for _, own := range arguments {
		cmd := exec.CommandContext(ctx, self, append(own, "-dir", o.dir, "-port", strconv.Itoa(o.port), "-members", o.members)...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		out, err := cmd.StdoutPipe()
		if err != nil {
			return nil, err
		}
		if err := cmd.Start(); err != nil {
			return nil, err
		}
		started = append(started, process{cmd, bufio.NewReader(out)})
	}
	for _, p := range started {
		if _, err := p.out.ReadString('\n'); err != nil {
			return nil, fmt.Errorf("%s did not start: %w", p.Args[1], err)
		}
	}
	return started, nil
}

func conduct(o options, processors int, spread spread, s *scenario.Scenario) (*result, error) {
	ctx, stop := context.WithTimeout(context.Background(), s.Duration.Duration()+5*time.Minute)
	defer stop()
	updates := schedule(s)
	if len(updates)+len(updates)/49 >= tkalog.Limit {
		return nil, fmt.Errorf("%d updates and their checkpoints are over TKA's limit of %d", len(updates), tkalog.Limit)
	}
	log, err := tkalog.New(s.Fleet.Signers)
	if err != nil {
		return nil, err
	}
	if spread.hosts > 0 {
		return spread.conduct(ctx, o, s.Fleet.Machines, log, updates)
	}
	members, err := o.startAll(ctx, [][]string{{"-member", "0"}, {"-member", "1"}, {"-member", "2"}})
	if err != nil {
		return nil, err
	}
	var shares [][]string
	for first := 0; first < s.Fleet.Machines; first += machinesPerWorker {
		share, _ := json.Marshal(assignment{first, min(first+machinesPerWorker, s.Fleet.Machines), len(updates), log.Genesis}) // plain data
		shares = append(shares, []string{"-worker", string(share), "-processors", strconv.Itoa(processors)})
	}
	workers, err := o.startAll(ctx, shares)
	if err != nil {
		return nil, err
	}
	for _, worker := range workers {
		if err := syscall.Setpriority(syscall.PRIO_PGRP, worker.Process.Pid, workerNice); err != nil {
			return nil, err
		}
	}
	time.Sleep(connectionsSettle)

	r := &result{Machines: s.Fleet.Machines}
	before, _ := usage(members)
	if r.Ack, err = o.submit(ctx, log, updates); err != nil {
		return nil, err
	}
	time.Sleep(lastFanOut)
	after, peak := usage(members)
	r.Coordinator.CPUSeconds, r.Coordinator.MaxRSSMB = after-before, peak
	verified, err := collect(workers)
	r.measure(verified, updates)
	return r, err
}

// maxBatch is etcd's default limit on the operations of a transaction.
const maxBatch = 128

// submit puts the updates in order, as TKA's chain needs, each when it is due.
// Those that fall due while one write is under way share the next.
func (o options) submit(ctx context.Context, log *tkalog.Log, updates []update) (report.Latency, error) {
	config, err := o.clientTLS()
	if err != nil {
		return report.Latency{}, err
	}
	conn, err := o.dial(0, config)
	if err != nil {
		return report.Latency{}, err
	}
	defer conn.Close()
	conn.Connect()
	var acks []int64
	zero := time.Now().Add(100 * time.Millisecond)
	for i := range updates {
		updates[i].due = zero.Add(updates[i].after)
	}
	for next := 0; next < len(updates); {
		time.Sleep(time.Until(updates[next].due))
		first, batch := next, new(etcdserverpb.TxnRequest)
		for ; next < min(len(updates), first+maxBatch) && !time.Now().Before(updates[next].due); next++ {
			signed, err := log.Append()
			if err != nil {
				return report.Latency{}, err
			}
			put := &etcdserverpb.PutRequest{Key: fmt.Appendf(nil, "%s%06d", logPrefix, next), Value: pack(signed)}
			batch.Success = append(batch.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}})
		}
		if _, err := etcdserverpb.NewKVClient(conn).Txn(ctx, batch); err != nil {
			return report.Latency{}, fmt.Errorf("update %d: %w", first, err)
		}
		for _, u := range updates[first:next] {
			acks = append(acks, time.Since(u.due).Microseconds())
		}
	}
	return summarize(acks), nil
}

// collect returns the time at which each machine verified each update.
func collect(workers []process) (verified [][]int64, err error) {
	for _, worker := range workers {
		var machines [][]int64
		if err := json.NewDecoder(worker.out).Decode(&machines); err != nil {
			return nil, fmt.Errorf("a worker gave no samples: %w", err)
		}
		verified = append(verified, machines...)
	}
	return verified, nil
}

func (r *result) measure(machines [][]int64, updates []update) {
	var all, revocations []int64
	for _, verified := range machines {
		for i, u := range updates {
			if all = append(all, verified[i]-u.due.UnixMicro()); u.revocation {
				revocations = append(revocations, all[len(all)-1])
			}
		}
	}
	r.Update, r.Revocation = summarize(all), summarize(revocations)
}

func summarize(microseconds []int64) report.Latency {
	if len(microseconds) == 0 {
		return report.Latency{}
	}
	slices.Sort(microseconds)
	at := func(percent int) float64 { return float64(microseconds[(len(microseconds)*percent-1)/100]) / 1000 }
	return report.Latency{Count: int64(len(microseconds)), P50: at(50), P99: at(99), Max: at(100)}
}

// usage sums the members' CPU so far, and finds the largest peak of memory.
func usage(members []process) (cpuSeconds, peakMB float64) {
	for _, member := range members {
		proc, _ := procfs.NewProc(member.Process.Pid) // a member that died fails the run elsewhere
		stat, _ := proc.Stat()
		status, _ := proc.NewStatus()
		cpuSeconds, peakMB = cpuSeconds+stat.CPUTime(), max(peakMB, float64(status.VmHWM)/(1<<20))
	}
	return cpuSeconds, peakMB
}
