package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// Config describes a run on this host.
type Config struct {
	// Binary is the meshlock program, and Dir an empty directory. Both paths are absolute.
	Binary, Dir string
	// Seed draws the faults and the load. The processes' timing is not repeatable.
	Seed uint64
	// For is how long new rounds of faults are begun. There is always one, with every fault in it.
	For               time.Duration
	Residents, Guests int
	// Upgrade says that Binary is the script `upgrading`. The faults then follow an upgrade under load.
	Upgrade bool
	// Cuts adds partitions. The run must have a network namespace of its own, whose firewall it sets.
	Cuts bool
	// Power adds power cuts that lose writes, and Clocks adds wrong clocks.
	Power, Clocks bool
	// Rules gives the network access rules, which keep changing, as do some machines' tags, names and depots.
	Rules bool
	// Fork ends the run with a fork of the log.
	Fork bool
	// Ends adds machines that end with no command, Tokens joins while the issuer is away, and Crowd the rotations of a busy machine.
	Ends, Tokens, Crowd bool
}

// patience only turns a hang into a failure.
const patience = 10 * time.Minute

// returnsPerDay brings a signer's ticket back each second.
const returnsPerDay = 86400

// RecordFile is the name of a run's record in its directory.
const RecordFile = "record.jsonl"

// A world has three replicas, four honest signers, and one that will be removed as stolen.
type world struct {
	Config
	network           *localnet.Network
	out               *record.Writer
	replicas, signers []*client
	stolen            *client
	// forgetful is the one signer that loses its votes while blocks are being sealed. The tolerance is one.
	forgetful *client
	boxes     boxes
	// ended are the tokens that must admit nobody, and gatecrasher the machine that tries them.
	ended       []token
	gatecrasher *machine
	// invitations are the guests' tokens.
	invitations []token
	residents   []*machine
	names       []string
	nomads      []*machine
	// bystanders are guests that talk until the run ends, such as the one that the stolen signer admits after its cut-off.
	bystanders []*machine
	// stolenToken is one of the stolen signer's that others serve.
	stolenToken token
	// visiting is held for reading by each guest, so that a fault can wait until there are none.
	visiting sync.RWMutex
	// serial numbers the machines and permits of the stories.
	serial atomic.Int32
	// watchers last until the end of the run.
	watchers sync.WaitGroup
}

// Run founds a network, drives it through faults and lets it settle. An error
// means that the run could not be completed, or that a log failed its audit. The record may say why.
func Run(ctx context.Context, config Config) (err error) {
	limit := config.For + patience
	if config.Fork {
		limit += patience
	}
	ctx, giveUp := context.WithTimeout(ctx, limit)
	defer giveUp()
	w := &world{Config: config}
	if w.out, err = record.Append(filepath.Join(config.Dir, RecordFile)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.out.Close()) }()
	w.network, err = localnet.Start(ctx, localnet.Config{Binary: config.Binary, Dir: config.Dir, Replicas: 3, Signers: 5, Init: []string{"--budget", "256"}, Launch: w.boxes.launch})
	if err != nil {
		return err
	}
	defer w.network.Stop()
	defer w.watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probe, err := os.Create(filepath.Join(config.Dir, "probe"))
	if err != nil {
		return err
	}
	w.watchers.Go(func() { w.noteStrains(ctx, probe) })
	if err := w.populate(ctx); err != nil {
		return err
	}
	r := rand.New(rand.NewPCG(config.Seed, 0))
	if err := errors.Join(w.load(ctx, r), w.idle(ctx), w.settle(ctx)); err != nil || !w.Fork {
		return err
	}
	return w.playFork(ctx, r)
}

func (w *world) populate(ctx context.Context) error {
	watch := func(nodes []*localnet.Node, role string) (clients []*client) {
		for _, node := range nodes {
			c := newClient(node, role, w.out)
			c.running.Store(true)
			w.adopt(c)
			w.watchers.Go(func() { c.watch(ctx) })
			clients = append(clients, c)
		}
		return clients
	}
	w.replicas, w.signers = watch(w.network.Replicas, record.Replica), watch(w.network.Signers, record.Signer)
	w.signers, w.stolen = w.signers[:4], w.signers[4]
	for load, added := range map[string]bool{record.Ends: w.Ends, record.Shared: w.Tokens, record.Crowd: w.Crowd} {
		if added {
			w.replicas[0].add(record.Event{Kind: record.Added, Op: load})
		}
	}
	if err := w.openAPI(ctx); err != nil {
		return err
	}
	if w.Rules {
		if err := w.guard(ctx); err != nil {
			return err
		}
	}
	for i := range w.Residents {
		w.names = append(w.names, fmt.Sprint("resident", i+1))
	}
	for i, name := range w.names {
		// The first depends on the hand-over of the stolen signer's vouches.
		m, err := w.admit(ctx, name, record.Resident, slices.Concat([]*client{w.stolen}, w.signers)[i%5], fmt.Sprint("depot", i%2))
		if err != nil {
			return err
		}
		w.residents = append(w.residents, m)
	}
	for _, m := range w.residents {
		if err := m.serve(ctx, &w.watchers); err != nil {
			return err
		}
	}
	if w.Rules {
		return w.admitNomads(ctx)
	}
	return nil
}

func (w *world) admit(ctx context.Context, name, role string, voucher *client, depot string) (*machine, error) {
	token := w.newToken(voucher, name, depot)
	if err := token.issue(ctx); err != nil {
		return nil, err
	}
	return w.admitBy(ctx, name, role, token)
}

func (w *world) admitBy(ctx context.Context, name, role string, token token) (*machine, error) {
	m, err := w.present(name, role, token)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, check.Reach)
	defer cancel()
	return m, m.join(ctx, token.path)
}

// present starts a new machine that is to join with a token.
func (w *world) present(name, role string, token token) (*machine, error) {
	m := w.newMachine(name, role)
	if m.token = token; token.terms.Uses > 0 {
		m.add(record.Event{Kind: record.Presented, Token: filepath.Base(token.path), Terms: token.terms})
	}
	return m, m.start()
}

// addBystander admits a guest that talks until the context ends.
func (w *world) addBystander(ctx context.Context, name string, token token) error {
	m, err := w.admitBy(ctx, name, record.Guest, token)
	if err != nil {
		return err
	}
	w.bystanders = append(w.bystanders, m)
	return m.serve(ctx, &w.watchers)
}

// plant has the stolen signer admit a machine, and returns a height from before that.
func (w *world) plant(ctx context.Context) (cutOff uint64, err error) {
	if w.Tokens {
		cutOff, err = w.joinAroundCutOff(ctx)
	} else {
		cutOff = w.top()
	}
	token := w.newToken(w.stolen, "planted", "depot0")
	if err := errors.Join(err, token.issue(ctx)); err != nil {
		return 0, err
	}
	return cutOff, w.addBystander(ctx, "planted", token)
}

func (w *world) newMachine(name, role string) *machine {
	m := newMachine(w.network.NewNode(home.Agent, name), role, w.out, w.names)
	w.adopt(m.client)
	if w.Rules {
		m.exposeGuarded()
	}
	return m
}

func (w *world) adopt(c *client) {
	c.box = w.boxes.of(c.Node)
}

// load runs the clients until the faults, the theft, the spell with the lock off and the disasters are over.
func (w *world) load(watching context.Context, r *rand.Rand) error {
	newest := w.residents[len(w.residents)-1]
	newest.await(watching, check.Reach, func(s *status) bool { return s.Agent.Standing == "member" })
	beforeTheft, err := w.plant(watching)
	if err == nil && w.Ends {
		err = w.admitContainer(watching)
	}
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(watching)
	defer stop()
	clients, ctx := errgroup.WithContext(ctx)
	if err := w.startClients(ctx, clients, r); err != nil {
		stop()
		return errors.Join(err, clients.Wait())
	}
	var plot errgroup.Group
	w.forgetful, w.gatecrasher = pick(r, w.signers), w.newMachine("gatecrasher", record.Guest)
	faults, crises := fork(r), fork(r)
	if w.Upgrade {
		err = w.playUpgrade(ctx, fork(r))
	}
	if err == nil {
		plot.Go(func() error { return w.playFaults(ctx, faults) })
		plot.Go(func() error { return w.playCrises(ctx, crises, beforeTheft) })
	}
	if err = errors.Join(err, plot.Wait()); err == nil && w.Tokens {
		w.ended = append(w.ended, w.stolenToken)
		err = w.gatecrash(ctx)
	}
	if err == nil {
		err = w.playDisasters(ctx, r)
	}
	if err == nil && w.Ends {
		w.expireAfter(ctx, 0) // what follows needs a log that stands still, and machines that stay off
	}
	stop()
	return errors.Join(err, clients.Wait())
}

func (w *world) startClients(ctx context.Context, clients *errgroup.Group, r *rand.Rand) error {
	for i := range w.Guests {
		name := fmt.Sprint(guestPrefix, i+1)
		token := w.newToken(w.signers[i%len(w.signers)], name, fmt.Sprint("depot", i%2))
		if err := token.issue(ctx); err != nil {
			return err
		}
		w.invitations = append(w.invitations, token)
		place, r := w.network.NewNode(home.Agent, name), fork(r)
		clients.Go(func() error {
			return hostGuests(ctx, r, place, w.out, w.names, token.path, w.Upgrade, w.visiting.RLocker())
		})
	}
	brief := w.newToken(w.signers[0], "brief", record.Expired)
	brief.ends = record.Expired
	if err := brief.issue(ctx); err != nil {
		return err
	}
	w.ended = append(w.ended, brief)
	for _, m := range w.residents {
		r := fork(r)
		clients.Go(func() error { m.reside(ctx, r); return nil })
	}
	for i, c := range w.signers {
		r := fork(r)
		clients.Go(func() error { c.operate(ctx, r, i); return nil })
	}
	clients.Go(func() error { w.endWaits(ctx); return nil })
	listeners, choices := slices.DeleteFunc(w.everyone(), func(c *client) bool { return c.role == record.Signer }), fork(r)
	clients.Go(func() error { return pry(ctx, choices, listeners, w.names[0]) })
	for _, c := range slices.Concat(w.replicas, w.signers) {
		r := fork(r)
		clients.Go(func() error { c.inquire(ctx, r, w.names, w.signers); return nil })
	}
	if w.Rules {
		w.startAccessClients(ctx, clients, r)
	}
	return nil
}

// hostGuests has one guest after another visit at the address of a node that is never started.
// In an upgrade, half of them run the newer binary.
func hostGuests(ctx context.Context, r *rand.Rand, place *localnet.Node, out *record.Writer, peers []string, tokenFile string, upgrade bool, visiting sync.Locker) error {
	for ; ctx.Err() == nil; pause(ctx, lineEvery) {
		node := *place
		suffix := fmt.Sprintf("-%x", time.Now().UnixMilli()%(1<<24))
		node.Name, node.Dir = node.Name+suffix, node.Dir+home.Dir(suffix)
		guest := newMachine(&node, record.Guest, out, peers)
		if upgrade && r.IntN(2) != 0 {
			if err := markUpgraded(&node); err != nil {
				return err
			}
		}
		visiting.Lock()
		err := guest.visit(ctx, r, tokenFile)
		if visiting.Unlock(); err != nil {
			return err
		}
	}
	return nil
}

// playFaults plays rounds: the shuffled decks at once, a release, a black-out, and a restore from which one server is spared.
func (w *world) playFaults(ctx context.Context, r *rand.Rand) error {
	if !w.Upgrade {
		w.signers[0].insist(ctx, func(s *status) bool { return s.Authority.ReturnsPerDay == returnsPerDay }, func(int) []string {
			return []string{"policy", "set", "--returns-per-day", fmt.Sprint(returnsPerDay)}
		})
	}
	if w.Ends {
		w.expireAfter(ctx, expiry)
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	readers := fork(r)
	w.watchers.Go(func() { readEvents(reading, readers, slices.Concat(w.replicas, w.signers)) })
	decks := w.decks()
	for end := time.Now().Add(w.For); ; {
		var round errgroup.Group
		for _, deck := range decks {
			r := fork(r)
			round.Go(func() error { return play(ctx, r, deck) })
		}
		err := errors.Join(round.Wait(), w.raceForUses(ctx, r), w.rotateInCrowd(ctx, r), w.releaseSigner(ctx, r), w.blackOut(ctx, r), w.closeDepot(ctx, r), w.restoreAllButOne(ctx, r), ctx.Err())
		if err != nil || time.Now().After(end) {
			return err
		}
	}
}

func play(ctx context.Context, r *rand.Rand, deck []fault) error {
	for _, i := range r.Perm(len(deck)) {
		pause(ctx, 500*time.Millisecond+hold(r))
		if err := deck[i](ctx, fork(r)); err != nil {
			return err
		}
	}
	return nil
}

// playCrises removes the stolen signer, switches the lock off and on, and presents the spent secret again.
func (w *world) playCrises(ctx context.Context, r *rand.Rand, cutOff uint64) error {
	successor := w.signers[r.IntN(len(w.signers))]
	pause(ctx, upTo(r, 4*time.Second+w.For/4))
	successor.insist(ctx, func(s *status) bool { return s.Authority.Signers[4].State != "current" }, func(int) []string {
		return []string{"signer", "remove", w.stolen.Name, "--stolen", "--cut-off", fmt.Sprint(cutOff)}
	})
	paths, _ := filepath.Glob(filepath.Join(w.network.Secrets(), "*")) // the pattern is good
	secret, err := os.ReadFile(paths[0])
	if err != nil {
		return err
	}
	pause(ctx, upTo(r, 4*time.Second+w.For/4))
	for off := false; !off && ctx.Err() == nil; {
		off = pick(r, w.residents).disable(ctx, string(secret)) == nil && successor.await(ctx, 10*time.Second, func(s *status) bool { return s.LockOff })
	}
	spent := successor.last.Load().Authority.Disablements
	successor.insist(ctx, func(s *status) bool { return !slices.Equal(s.Authority.Disablements, spent) }, func(try int) []string {
		return []string{"enable", "--secrets-dir", filepath.Join(w.Dir, fmt.Sprint("new-secrets-", try))}
	})
	for _, m := range w.residents {
		_ = m.disable(ctx, string(secret)) // recorded
	}
	return ctx.Err()
}

// top is the highest head that anyone has shown.
func (w *world) top() (height uint64) {
	for _, c := range w.everyone() {
		height = max(height, c.last.Load().Height)
	}
	return height
}

func (w *world) servers() []*client { return slices.Concat(w.replicas, w.signers, []*client{w.stolen}) }

func (w *world) everyone() []*client {
	all := slices.Concat(w.replicas, w.signers)
	for _, m := range w.residents {
		all = append(all, m.client)
	}
	return all
}

// idle leaves the network with nothing to seal for longer than a head stays fresh. A server follows the log meanwhile.
func (w *world) idle(ctx context.Context) error {
	var following sync.WaitGroup
	defer following.Wait()
	quiet, stop := context.WithCancel(ctx)
	defer stop()
	for _, c := range w.replicas {
		following.Go(func() { _ = command(quiet, c, record.Follow, "", noResult, "log", "--follow") }) // recorded
	}
	top, since := w.top(), record.Now()
	if !await(ctx, check.Reach+check.Quiet, func() bool {
		if now := w.top(); now != top {
			top, since = now, record.Now()
		}
		return record.Now().Since(since) > check.Quiet+2*time.Second
	}) {
		return errors.New("blocks were still being sealed a minute after the load had ended")
	}
	w.replicas[0].add(record.Event{Kind: record.Idle, Began: since})
	stop()
	return w.residents[0].rotate(ctx)
}

// settle gives everyone the time that the promises allow, and then exports every log.
func (w *world) settle(ctx context.Context) (err error) {
	since := record.Now()
	await(ctx, check.Reach+time.Second, func() bool {
		top := w.top()
		return !slices.ContainsFunc(w.everyone(), func(c *client) bool {
			s := c.last.Load()
			return s.asked < since || s.Height < top || c.role == record.Resident && s.Agent.Standing != "member"
		})
	})
	w.awaitTalk(ctx)
	for _, c := range slices.Concat(w.replicas, w.signers) {
		err = errors.Join(err, c.export(ctx, record.Exported, string(c.Dir)+".export"))
	}
	return err
}
