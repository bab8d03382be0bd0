package cli

import (
	"bytes"
	"errors"
	"io/fs"
	"strconv"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

var issuedColumns = []string{"name", "depot", "uses", "valid until", "id", "token"}

// A tokenFile is the output of `token create --csv`, which is also the record of what is done.
type tokenFile struct {
	path   string
	rows   []*tokenRow
	byName map[string]*tokenRow
}

type tokenRow struct {
	cells []string
	// These come from the token itself, since a spreadsheet may rewrite the cells. Only a row of an earlier run has them.
	control.Grant
	network trust.Hash
}

func (r *tokenRow) fits(request control.TokenRequest) bool {
	return r.cells[1] == request.Depot && r.cells[2] == strconv.Itoa(int(request.Uses))
}

// readTokenFile reads an earlier run's output, if there is one, and refuses any other file.
func (a *app) readTokenFile(path string) (*tokenFile, error) {
	f := &tokenFile{path: path, byName: map[string]*tokenRow{}}
	if path == "" {
		return f, nil
	}
	foreign := invalid("%s exists, and is not the output of an earlier run", path).WithHint("meshlock does not overwrite it; choose another --out")
	table, err := a.readSheet(path, issuedColumns)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil || len(table.Titles) > 0 { // saving it again would drop those
		return nil, foreign
	}
	for _, row := range table.Rows {
		token, err := trust.ParseToken(row.Get("token"))
		if err != nil {
			return nil, foreign
		}
		cells := make([]string, len(issuedColumns))
		for i, column := range issuedColumns {
			cells[i] = row.Get(column)
		}
		g := &token.Grant
		f.add(&tokenRow{cells, control.Grant{ID: g.Key, Issuer: g.Issuer, Uses: g.Uses, Depot: g.Depot, Expires: g.Expires}, token.Network})
	}
	return f, nil
}

// refuseOtherNetworks checks every row, so that no file comes to mix the tokens of two networks.
func (a *app) refuseOtherNetworks(f *tokenFile) error {
	if len(f.rows) == 0 {
		return nil
	}
	status, err := call(a, a.signer(), control.StatusRoute, control.None{})
	if err != nil {
		return err
	} else if status.Authority == nil {
		return noHead(&status)
	}
	for _, row := range f.rows {
		if row.network != status.Network {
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
	row := tokenRow{cells: []string{t.Label, t.Depot, strconv.Itoa(int(t.Uses)), t.Expires.Format(time.RFC3339), t.ID.String(), t.Secret}}
	if earlier := f.find(t.Label); earlier != nil {
		*earlier = row
	} else {
		f.add(&row)
	}
}

func (f *tokenFile) save() error {
	rows := [][]string{issuedColumns}
	for _, row := range f.rows {
		rows = append(rows, row.cells)
	}
	var file bytes.Buffer
	if err := sheet.Write(&file, rows); err != nil {
		return err
	}
	return home.Replace(f.path, file.Bytes())
}
