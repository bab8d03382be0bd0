package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

// signersAddress is where every signer dials from, since none listens.
const signersAddress = "127.0.0.1"

// cuts returns the partitions that are short.
func (w *world) cuts(leader victims) []fault {
	brief := func(how string, side victims, from func() []string) fault {
		return func(ctx context.Context, r *rand.Rand) error {
			return part(ctx, how, side(r), from(), r.IntN(3) == 0, time.Second+4*hold(r))
		}
	}
	replicas := func(*rand.Rand) []*client { return w.replicas }
	resident := func(r *rand.Rand) []*client { return []*client{pick(r, w.residents).client} }
	anyone := func() []string { return []string{"127.0.0.0/8"} }
	signers := func() []string { return []string{signersAddress} }
	return []fault{
		brief(record.Cut, leader, anyone), brief(record.Cut, leader, func() []string { return addresses(w.replicas) }), brief(record.Cut, leader, signers),
		brief(record.Cut, replicas, signers), brief(record.Cut, replicas, anyone), brief(record.Cut, resident, anyone), brief(record.Cut, w.depot, anyone),
	}
}

func (w *world) depot(r *rand.Rand) (side []*client) {
	for i := r.IntN(2); i < len(w.residents); i += 2 {
		side = append(side, w.residents[i].client)
	}
	return side
}

// cutDepotFromServers lasts longer than P2 allows. It excuses nothing, since the other depot can pass on all that is sealed.
func (w *world) cutDepotFromServers(ctx context.Context, r *rand.Rand) error {
	return part(ctx, "", w.depot(r), append(addresses(w.replicas), signersAddress), false, check.Reach+check.Silence)
}

func addresses(nodes []*client) (ips []string) {
	for _, c := range nodes {
		ips = append(ips, c.IP.String())
	}
	return slices.Compact(ips)
}

var tables atomic.Int32

// part drops what some nodes send to some addresses, and unless it is one-way what they get from there.
// The nodes still reach each other, and the clients their proxies.
func part(ctx context.Context, how string, side []*client, others []string, oneWay bool, lasting time.Duration) error {
	table := fmt.Sprint("ip cut", tables.Add(1))
	inside, outside := "{"+strings.Join(addresses(side), ",")+"}", "{"+strings.Join(others, ",")+"}"
	proxies := fmt.Sprintf("{%d,%d,%d,%d,%d-%d}", residentPorts+3, residentPorts+4, guestPorts+3, guestPorts+4, dnsPort, behindGuarded+len(guardedPorts))
	rules := []string{
		"th dport " + proxies + " accept", "th sport " + proxies + " accept",
		"ip saddr " + inside + " ip daddr " + inside + " accept", "ip saddr " + inside + " ip daddr " + outside + " drop",
	}
	if !oneWay {
		rules = append(rules, "ip saddr "+outside+" ip daddr "+inside+" drop")
	}
	began := record.Now()
	if err := nft("table %s {\nchain cut {\ntype filter hook input priority 0\n%s\n}\n}\n", table, strings.Join(rules, "\n")); err != nil {
		return err
	}
	pause(ctx, lasting)
	err := nft("delete table %s\n", table)
	for _, c := range side {
		c.add(record.Event{Kind: record.Parted, Op: how, Began: began, Subject: outside})
	}
	return err
}

func nft(script string, args ...any) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(script, args...))
	if out, err := cmd.CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(out)))
	}
	return nil
}
