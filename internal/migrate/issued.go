package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// The rows in which a signer kept its tokens, by their keys, and its closings.
const (
	plainPrefix   = "St" // a token of 0.6.0 or older
	foundPrefix   = "Sf" // a token whose first row was lost, so that its label is unknown
	datedPrefix   = "Sd" // a token or a mark, with where the log stood
	closingPrefix = "Sx" // a revocation that was to close depots
	wishPrefix    = "Sk" // what a proposal or a closing wished for tokens
)

// Issued is what releases up to 0.8.0 kept on a signer's disk about the tokens and permits that it had issued.
// Those releases logged only withdrawals: by key, or as marks, which are hashes that pass for keys.
type Issued struct {
	// rows has the marks that the signer had logged or was about to, as well as its tokens.
	rows    map[trust.PublicKey]*Token
	tokens  []*Token
	permits []Permit
	// nextMarks has, for each label, the first of its marks that the disk lacks.
	nextMarks map[string]trust.PublicKey
	// closings are the depots that revocations had yet to close, and closingRows the rows that say so.
	closings    []string
	closingRows [][]byte
}

// A Token is one row of an old signer's list.
type Token struct {
	Grant trust.Grant
	Label string
	// Height is where the log stood when it was issued, or 0 if that is not known.
	Height uint64

	withdrawn, found, dated bool
	// closures is how often its depot had been closed by then.
	closures uint64
}

// Code implements codec.Value.
func (t *Token) Code(c *codec.Coder) {
	t.Grant.Code(c)
	c.String(&t.Label, trust.MaxLabel)
	c.Bool(&t.withdrawn)
	if t.dated {
		codec.Uint(c, &t.Height)
		codec.Uint(c, &t.closures)
	}
}

// ReadIssued reads a signer's store. The signing key only serves to work out the marks of its labels, and is not kept.
func ReadIssued(db kv.Reader, permits []Permit, signing trust.PrivateKey) (*Issued, error) {
	old := &Issued{rows: map[trust.PublicKey]*Token{}, permits: permits, nextMarks: map[string]trust.PublicKey{}}
	err := scanTokens(db, func(_, _ []byte, t *Token) { old.rows[t.Grant.Key] = t })
	for _, key := range slices.SortedFunc(maps.Keys(old.rows), compareKeys) {
		if t := old.rows[key]; t.Grant.Uses > 0 {
			old.tokens = append(old.tokens, t)
			old.noteNextMark(signing, t.Label)
		}
	}
	old.noteNextMark(signing, anyLabel)
	return old, errors.Join(err, old.readClosings(db))
}

// SalvageTokens adds the rows of tokens to a batch, if all of them can still be read from a damaged store.
func SalvageTokens(damaged kv.Reader, into *kv.Batch) {
	var rows [][2][]byte
	if scanTokens(damaged, func(key, row []byte, _ *Token) { rows = append(rows, [2][]byte{key, row}) }) == nil {
		for _, row := range rows {
			into.Set(row[0], row[1])
		}
	}
}

func scanTokens(db kv.Reader, visit func(key, row []byte, t *Token)) (err error) {
	for _, prefix := range []string{plainPrefix, foundPrefix, datedPrefix} {
		err = errors.Join(err, scanRows(db, prefix, func(key, row []byte) error {
			t := &Token{found: prefix == foundPrefix, dated: prefix == datedPrefix}
			if err := codec.Decode(row, t); err != nil {
				return err
			}
			if t.found {
				t.Label = trust.LabelLost
			}
			visit(key, row, t)
			return nil
		}))
	}
	return err
}

// scanRows reports a row that visit cannot read as damage. Visit may keep its arguments.
func scanRows(db kv.Reader, prefix string, visit func(key, row []byte) error) error {
	var damage error
	err := db.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, row []byte) bool {
		if err := visit(bytes.Clone(key), bytes.Clone(row)); err != nil {
			damage = fmt.Errorf("%w: row %x: %w", ledger.ErrDamaged, key, err)
		}
		return damage == nil
	})
	return errors.Join(err, damage)
}

// readClosings keeps the depots that a revocation's plan named, since the operator agreed to close those.
// The machines in a row served only to infer other closures.
func (old *Issued) readClosings(db kv.Reader) error {
	err := scanRows(db, closingPrefix, func(key, row []byte) error {
		var names string
		var machines []trust.Target
		err := codec.Decode(row, codec.Func(func(c *codec.Coder) {
			c.String(&names, (trust.MaxName+1)*roster.MaxSlots)
			codec.List(c, &machines, roster.MaxSlots)
		}))
		old.closings = append(old.closings, strings.FieldsFunc(names, func(r rune) bool { return r == '\n' })...)
		old.closingRows = append(old.closingRows, key, append([]byte(wishPrefix), key...))
		return err
	})
	slices.Sort(old.closings)
	old.closings = slices.Compact(old.closings)
	return err
}

func (old *Issued) noteNextMark(signing trust.PrivateKey, label string) {
	if _, known := old.nextMarks[label]; known {
		return
	}
	number := uint64(0)
	for old.rows[labelMark(signing, label, number)] != nil {
		number++
	}
	old.nextMarks[label] = labelMark(signing, label, number)
}

// Tokens returns the signer's tokens, dead or live, in the order of their keys.
func (old *Issued) Tokens() []*Token { return old.tokens }

// Permits returns the signer's permits, dead or live.
func (old *Issued) Permits() []Permit { return old.permits }

// Label returns the label of one of the signer's tokens, or trust.LabelLost if the disk lacks it.
func (old *Issued) Label(key trust.PublicKey) string {
	if t := old.rows[key]; t != nil {
		return t.Label
	}
	return trust.LabelLost
}

// Closings names the depots whose tokens the signer had promised to end, and had yet to.
func (old *Issued) Closings() []string { return old.closings }

// ForgetClosings follows the seal of those closures. It returns the write that deletes their rows.
func (old *Issued) ForgetClosings() *kv.Batch {
	var batch kv.Batch
	for _, key := range old.closingRows {
		batch.Delete(key)
	}
	old.closingRows = nil
	return &batch
}

// A View is the log by which old tokens are judged.
type View struct {
	Head      *trust.State
	Directory *trust.Directory
	Verifier  *trust.Verifier
}

func (v View) marked(key trust.PublicKey) bool { return v.Directory.Token(key).Withdrawn }

// Ended reports whether release 0.8.0 would refuse one of the signer's own tokens as withdrawn. The disk need not list the token.
func (old *Issued) Ended(v View, grant *trust.Grant) bool {
	t := old.rows[grant.Key]
	switch {
	case old.withdrawn(v, grant.Key), old.endedByRecovery(v, grant), old.depotClosed(v, grant):
		return true
	case !old.withdrawn(v, lostTokens(grant.Issuer)): // no label was ever withdrawn
		return false
	}
	// A mark that the log has and the disk lacks was logged from a later copy of the disk.
	return t == nil || t.found || v.marked(old.nextMarks[anyLabel]) || v.marked(old.nextMarks[t.Label])
}

func (old *Issued) withdrawn(v View, key trust.PublicKey) bool {
	return old.rows[key] != nil && old.rows[key].withdrawn || v.marked(key)
}

// endedByRecovery goes by the recovery that the grant names, if the token's row has no height.
func (old *Issued) endedByRecovery(v View, grant *trust.Grant) bool {
	recovered := v.Head.Summary.Recovered()
	if recovered == 0 {
		return false
	} else if t := old.rows[grant.Key]; t != nil && t.dated {
		return t.Height < recovered
	}
	named, _ := v.Head.GrantedAfter(v.Verifier, grant)
	return named < recovered
}

// depotClosed reports whether a token's depot has more marks than when it was issued, or has a closure on its way.
func (old *Issued) depotClosed(v View, grant *trust.Grant) bool {
	if grant.Depot == "" {
		return false
	}
	names := []string{grant.Depot}
	if v.Head.Summary.Recovered() > 0 { // a signer may have known only this much of the name
		names = append(names, trust.UnknownDepot(trust.DepotOf(grant.Depot)))
	}
	var closures, before uint64
	for _, name := range names {
		number := uint64(0)
		for v.marked(depotMark(name, number)) {
			number++
		}
		next := old.rows[depotMark(name, number)]
		owed := slices.ContainsFunc(old.closings, func(depot string) bool { return trust.FoldName(depot) == trust.FoldName(name) })
		if owed || next != nil && next.Height >= v.Head.Summary.Recovered() {
			return true
		}
		closures += number
	}
	if t := old.rows[grant.Key]; t != nil {
		before = t.closures
	}
	return closures > before
}

// Unlogged returns the keys whose withdrawal the signer had begun, and which the log still lacks.
func (old *Issued) Unlogged(v View) (keys []trust.PublicKey) {
	for key, t := range old.rows {
		if t.withdrawn && !v.marked(key) && !old.endedByRecovery(v, &t.Grant) {
			keys = append(keys, key)
		}
	}
	for _, p := range old.permits {
		if p.Withdrawn && !v.marked(p.Key) && p.Height >= v.Head.Summary.Recovered() {
			keys = append(keys, p.Key)
		}
	}
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}

// ClosesDepot reports whether some keys hold one of a depot's marks: the next, or one that the log has.
func ClosesDepot(v View, keys []trust.PublicKey, depot string) bool {
	for number := uint64(0); ; number++ {
		mark := depotMark(depot, number)
		if held := slices.Contains(keys, mark); held || !v.marked(mark) {
			return held
		}
	}
}

func compareKeys(a, b trust.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// anyLabel stood for a label that had itself been lost.
const anyLabel = ""

// labelMark is one of the numbered marks that withdrew a label. The signer's key hides the label.
func labelMark(signing trust.PrivateKey, label string, number uint64) trust.PublicKey {
	secret, label := trust.Hash(signing.Seed()), norm.NFC.String(label)
	return markOf("withdrawn label", func(c *codec.Coder) {
		secret.Code(c)
		codec.Uint(c, &number)
		c.String(&label, 3*trust.MaxLabel) // composing can lengthen a text that much
	})
}
