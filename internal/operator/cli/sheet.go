package cli

import (
	"io"
	"os"

	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

func (a *app) readSheet(path string, names []string, others ...string) (*sheet.Table, error) {
	input := io.NopCloser(a.in)
	if path != "-" {
		var err error
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	defer input.Close()
	table, err := sheet.Read(input, names, others...)
	if err != nil {
		return nil, invalid("%s: %v", path, err)
	}
	if len(table.Rows) == 0 {
		return nil, invalid("%s has no rows below its heading", path)
	}
	if len(table.Titles) > 0 {
		a.note("In %s the heading is on line %d. Passing over %s above it.", path, table.HeadingLine, terminal.Count(len(table.Titles), "title row"))
	}
	return table, nil
}
