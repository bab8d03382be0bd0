package admit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// endingPrefix starts the rows of unsealed withdrawals and closures, by the hash of the unsigned update. The rows only
// let the signer go on trying after a restart. No command succeeds before the log has its update, so losing them is safe.
const endingPrefix = "Se"

const endingsAtOnce = 256

// endings are the withdrawals and closures that this signer was asked for. It honours them before they are sealed.
type endings struct {
	unsealed []trust.Update
	keys     map[trust.PublicKey]bool
	closures trust.Registry
	// turnedAway says that the signer's queue had no room for some, so the next head submits them again.
	turnedAway bool
}

// A Withdrawal names tokens and permits to end, whoever issued them.
type Withdrawal struct {
	Keys []trust.PublicKey
	// Depots and Labels end the tokens that were recorded up to the height Through. The caller fixes that height before it asks,
	// so a request that the signer reads late ends no later token.
	Depots, Labels []string
	Through        uint64
}

// Withdraw calls done once the log holds the whole withdrawal. Machines that the tokens admitted stay.
func (b *Book) Withdraw(w Withdrawal, done func(ledger.Receipt, error)) {
	updates, err := b.updatesOf(w)
	if err != nil {
		done(ledger.Receipt{}, fmt.Errorf("nothing was withdrawn: %w", err))
		return
	}
	b.end(updates, done)
}

func (b *Book) updatesOf(w Withdrawal) ([]trust.Update, error) {
	if _, err := b.cfg.Signer.ID(); err != nil {
		return nil, err
	}
	if len(w.Keys)+len(w.Depots)+len(w.Labels) == 0 || slices.Contains(w.Keys, trust.PublicKey{}) || slices.Contains(w.Labels, "") {
		return nil, errors.New("no token is named")
	}
	updates := withdrawals(w.Keys)
	if len(w.Depots)+len(w.Labels) == 0 {
		return updates, nil
	}
	if err := b.cfg.Signer.RequireRecords(); err != nil {
		return nil, err
	}
	if w.Through > b.cfg.head().Height() {
		return nil, retry.ErrBehind
	}
	for _, depot := range b.withFullNames(w.Depots) {
		if trust.CheckName(depot) != nil {
			return nil, fmt.Errorf("depot %q: %w", depot, trust.ErrBadName)
		}
		updates = append(updates, trust.NewRecord(&trust.Closure{Depot: depot, Through: w.Through}))
	}
	for _, label := range w.Labels {
		if err := checkLabel(label); err != nil {
			return nil, err
		}
		updates = append(updates, trust.NewRecord(&trust.Closure{Label: composed(label), Through: w.Through}))
	}
	return updates, nil
}

// withFullNames adds the names that tokens have for those depots which a recovery has left with only a short name.
func (b *Book) withFullNames(depots []string) []string {
	named := slices.Clone(depots)
	for _, short := range depots {
		if !isShortName(short) {
			continue
		}
		for token := range b.recorded() {
			if token.Depot != "" && shortName(token.Depot) == short && !slices.Contains(named, token.Depot) {
				named = append(named, token.Depot)
			}
		}
	}
	return named
}

// FirstClosure returns the height from which a depot counts as closed, or 0 if its tokens were never withdrawn. The log does not
// tell `depot close` from a withdrawal. Lost blocks count as a closure, since one that waited for approvals leaves no trace in the roster.
func (b *Book) FirstClosure(depot string) (height uint64, lost bool) {
	gap := b.cfg.Ledger.NextGap(0)
	for _, logged := range b.cfg.Ledger.Records() {
		k, is := logged.Record.(*trust.Closure)
		if !is || k.Depot == "" || !SameDepot(k.Depot, depot) || gap != nil && logged.Height > gap.After {
			continue
		}
		height = logged.Height
		for token := range b.recorded() { // a closure that was sealed late came before the tokens that it spares
			if token.Height > k.Through && !token.Batch().Migrated && (token.Depot == "" || SameDepot(token.Depot, depot)) {
				height = min(height, token.Height)
			}
		}
		return height, false
	}
	if gap != nil {
		return gap.After + 1, true
	}
	return 0, false
}

func withdrawals(keys []trust.PublicKey) []trust.Update {
	return chunked(keys, func(keys []trust.PublicKey) trust.Update { return trust.Update{Kind: trust.KindWithdraw, Tokens: keys} })
}

// end honours some withdrawals and closures at once, and stores them until they are sealed.
func (b *Book) end(updates []trust.Update, done func(ledger.Receipt, error)) {
	var batch kv.Batch
	for i := range updates {
		b.endings.add(updates[i])
		batch.Set(endingRow(&updates[i]), codec.Encode(&updates[i]))
	}
	b.cfg.Ledger.Disk.Put(&batch)
	b.submitEndings(updates, done)
}

// submitEndings goes part by part, since the signer's queue is bounded and admissions and revocations need it too.
func (b *Book) submitEndings(updates []trust.Update, done func(ledger.Receipt, error)) {
	part := updates[:min(len(updates), endingsAtOnce)]
	b.cfg.submitAll(part, func(receipt ledger.Receipt, err error) {
		if _, refused := errors.AsType[trust.Refusal](err); err != nil && !refused {
			b.endings.turnedAway = b.endings.turnedAway || errors.Is(err, retry.ErrBusy)
			done(receipt, err)
			return
		}
		b.forgetEndings(part)
		if len(part) == len(updates) {
			done(receipt, err)
			return
		}
		b.submitEndings(updates[len(part):], func(last ledger.Receipt, later error) { done(last, cmp.Or(err, later)) })
	})
}

func (b *Book) forgetEndings(updates []trust.Update) {
	var batch kv.Batch
	settled := map[trust.Hash]bool{}
	for i := range updates {
		settled[updates[i].Hash()] = true
		batch.Delete(endingRow(&updates[i]))
	}
	b.endings.unsealed = slices.DeleteFunc(b.endings.unsealed, func(u trust.Update) bool { return settled[u.Hash()] })
	b.cfg.Ledger.Disk.Put(&batch)
}

func endingRow(u *trust.Update) []byte {
	hash := u.Hash()
	return append([]byte(endingPrefix), hash[:]...)
}

func (e *endings) add(u trust.Update) {
	e.unsealed = append(e.unsealed, u)
	for _, key := range u.Tokens {
		e.keys[key] = true
	}
	if u.Kind == trust.KindClosure {
		e.closures.Add(&trust.Logged{Record: u.Record})
	}
}

func (b *Book) loadEndings() error {
	b.endings.keys = map[trust.PublicKey]bool{}
	var damage error
	err := b.cfg.Ledger.Disk.Scan([]byte(endingPrefix), kv.PrefixEnd([]byte(endingPrefix)), func(key, row []byte) bool {
		var u trust.Update
		if codec.Decode(bytes.Clone(row), &u) != nil || !bytes.Equal(key, endingRow(&u)) {
			damage = fmt.Errorf("%w: row %x", ledger.ErrDamaged, key)
			return false
		}
		b.endings.add(u)
		return true
	})
	return errors.Join(err, damage)
}

// resumeEndings submits again what a restart interrupted. Sealing one of them twice changes nothing.
func (b *Book) resumeEndings() {
	b.endings.turnedAway = false
	b.submitEndings(slices.Clone(b.endings.unsealed), func(ledger.Receipt, error) {})
}

// Inherit takes on the unsealed withdrawals of the process's last Book, whose disk may have taken no writes.
func (b *Book) Inherit(last *Book) {
	for subject, through := range last.reminders.through {
		b.remind([]Subject{subject}, through)
	}
	if len(last.endings.unsealed) > 0 {
		b.end(slices.Clone(last.endings.unsealed), func(ledger.Receipt, error) {})
	}
}

// withdrawn reports whether a token's or a permit's key is withdrawn, in the log or on its way there.
func (b *Book) withdrawn(key trust.PublicKey) bool {
	return b.endings.keys[key] || b.cfg.Ledger.Directory().Token(key).Withdrawn
}

// closed is withdrawn for the closures of a token's depot and label.
func (b *Book) closed(token trust.RecordedToken) bool {
	return b.cfg.registry().Closed(token) || b.endings.closures.Closed(token)
}
