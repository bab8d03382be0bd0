package cli

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

// maxTokenFile is in bytes. It leaves room for maxTokenRows rows, each of which names every replica.
const maxTokenFile = 2 << 30

var issuedColumns = []string{"name", "depot", "uses", "valid until", "id", "token"}

// A tokenFile is the output of `token create --csv`, which is also the record of what is done.
type tokenFile struct {
	path string
	// added are the headings of the columns that somebody else has put in.
	added  []string
	rows   []*tokenRow
	byName map[string]*tokenRow
}

type tokenRow struct {
	cells, added []string
	// These come from the token itself, since a spreadsheet may rewrite the cells. Only a row of an earlier run has them.
	control.Grant
	network trust.Hash
}

func (r *tokenRow) fits(request control.TokenRequest) bool {
	return r.Depot == request.Depot && r.Uses == request.Uses
}

// outlasts reports whether the token ends later than one that was issued now would. The issuer's clock may be a little ahead.
func (r *tokenRow) outlasts(request control.TokenRequest) bool {
	return time.Until(time.Unix(int64(r.Expires), 0)) > request.Lifetime+time.Minute
}

func (f *tokenFile) holdsAnother(request control.TokenRequest, difference string) error {
	return invalid("%s already holds a token for %q, %s", f.path, request.Label, difference).
		WithHint("withdraw that token and delete its row, or choose another --out")
}

// lockTokenFile keeps other runs from a file until unlock is called. It also shows that the folder can be written.
func (a *app) lockTokenFile(path string) (unlock func(), err error) {
	name := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock")
	err = a.poll("another run to finish with "+path, func() (bool, error) {
		file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return false, &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
		}
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		held, _ := file.Stat()
		if named, gone := os.Stat(name); err == nil && gone == nil && os.SameFile(held, named) { // the last holder removes it
			unlock = func() {
				os.Remove(name)
				file.Close()
			}
			return true, nil
		}
		if file.Close(); errors.Is(err, unix.EWOULDBLOCK) {
			err = nil
		}
		return false, err
	})
	return unlock, err
}

// readTokenFile reads an earlier run's output, if there is one, and refuses any other file.
func (a *app) readTokenFile(path string) (*tokenFile, error) {
	f := &tokenFile{path: path, byName: map[string]*tokenRow{}}
	if path == "" {
		return f, nil
	}
	const keeps = "meshlock does not overwrite it; choose another --out"
	foreign := invalid("%s exists, and is not the output of an earlier run", path).WithHint(keeps)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	table, err := sheet.ReadUpTo(file, maxTokenFile, issuedColumns)
	if errors.Is(err, sheet.ErrTooLarge) {
		return nil, invalid("%s: %v", path, err)
	} else if err != nil || len(table.Rows) == 0 || len(table.Titles) > 0 { // saving it again would drop those
		return nil, foreign
	} else if table.Damaged {
		return nil, invalid("%s is not UTF-8, so saving it again would damage its text", path).WithHint(`save it as "CSV UTF-8"`)
	}
	f.added = table.Others
	for _, row := range table.Rows {
		token, err := trust.ParseToken(row.Get("token"))
		if err != nil {
			return nil, foreign
		} else if row.Problem != "" {
			return nil, invalid("%s, line %d: %s", path, row.Line, row.Problem).WithHint(keeps)
		}
		cells := make([]string, len(issuedColumns))
		for i, column := range issuedColumns {
			cells[i] = row.Get(column)
		}
		g := &token.Grant
		grant := control.Grant{ID: g.Key, Issuer: g.Issuer, Uses: g.Uses, Depot: g.Depot, Expires: g.Expires, Issued: token.Pin.Height, Signature: g.Signature[:]}
		f.add(&tokenRow{cells, row.Others, grant, token.Network})
	}
	return f, nil
}

// refuseOtherNetworks checks every row, so that no file comes to mix the tokens of two networks.
func (a *app) refuseOtherNetworks(f *tokenFile) error {
	if len(f.rows) == 0 {
		return nil
	}
	network, err := a.networkOf(a.signer())
	if err != nil {
		return err
	}
	for _, row := range f.rows {
		if row.network != network {
			return invalid("%s holds a token for %q that is another network's", f.path, row.cells[0]).
				WithHint("meshlock does not overwrite it; choose another --out")
		}
	}
	return nil
}

func (f *tokenFile) add(row *tokenRow) {
	f.rows, f.byName[trust.FoldName(row.cells[0])] = append(f.rows, row), row
}

func (f *tokenFile) find(name string) *tokenRow { return f.byName[trust.FoldName(name)] }

// put gives a token the row of its name, so that a search by name finds one token.
func (f *tokenFile) put(t control.Token) {
	cells := []string{t.Label, t.Depot, fmt.Sprint(t.Uses), t.Expires.Format(time.RFC3339), t.ID.String(), t.Secret}
	if earlier := f.find(t.Label); earlier != nil {
		*earlier = tokenRow{cells: cells, added: earlier.added}
	} else {
		f.add(&tokenRow{cells: cells, added: make([]string, len(f.added))})
	}
}

// save writes the added columns as they were read, after its own.
func (f *tokenFile) save() error {
	records := [][]string{slices.Concat(issuedColumns, f.added)}
	for _, row := range f.rows {
		var record []string
		for _, cell := range row.cells {
			record = append(record, sheet.Protect(cell))
		}
		records = append(records, append(record, row.added...))
	}
	var file bytes.Buffer
	if err := csv.NewWriter(&file).WriteAll(records); err != nil {
		return err
	}
	return home.Replace(f.path, file.Bytes())
}
