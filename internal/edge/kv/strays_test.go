package kv_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/edge/kv"
)

// crashedStore copies a running store, whose last rows are only in a log with a torn end.
func crashedStore(t *testing.T) (dir string, want []string) {
	running, dir := t.TempDir(), t.TempDir()
	db, err := kv.Open(running)
	must(t, err)
	defer db.Close()
	must(t, db.Write(setting("vote", "for block 7")))
	must(t, os.CopyFS(dir, os.DirFS(running)))
	log, err := os.OpenFile(onlyFile(t, dir, "*.log"), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	defer log.Close()
	_, err = log.WriteString("the start of another write")
	must(t, err)
	return dir, rows(t, db, nil, nil)
}

func onlyFile(t *testing.T, dir, pattern string) string {
	found, err := filepath.Glob(filepath.Join(dir, pattern))
	if must(t, err); len(found) != 1 {
		t.Fatalf("%s matches %v", pattern, found)
	}
	return found[0]
}

func wantRows(t *testing.T, dir string, want []string) {
	db, err := kv.Open(dir)
	must(t, err)
	defer db.Close()
	if got := rows(t, db, nil, nil); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestAStrayFileCostsNoRow(t *testing.T) {
	crashed, want := crashedStore(t)
	marker, log := filepath.Base(onlyFile(t, crashed, "marker.manifest.*")), filepath.Base(onlyFile(t, crashed, "*.log"))
	makers := map[string]func(path string) error{
		"empty":  func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"text":   func(path string) error { return os.WriteFile(path, bytes.Repeat([]byte("a note\n"), 10_000), 0o600) },
		"folder": func(path string) error { return os.MkdirAll(filepath.Join(path, "inner"), 0o700) },
		"link":   func(path string) error { return os.Symlink("nowhere", path) },
	}
	for _, name := range []string{
		"notes.txt", "20270105.log", "2027-01.log", "000099.log", "000000.log", "000001.log", "000003.log",
		strings.TrimLeft(log, "0"), "marker.txt", marker + "~", "marker.format-version.000099.bak", "marker.manifest.000099.MANIFEST-000098",
		"OPTIONS-999999", "MANIFEST-999999", "999999.sst", "18446744073709551615.sst", "CURRENT", "temporary.000099.dbtmp",
	} {
		for kind, create := range makers {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				must(t, os.CopyFS(dir, os.DirFS(crashed)))
				must(t, create(filepath.Join(dir, name)))
				wantRows(t, dir, want)
				wantRows(t, dir, want)
			})
		}
	}
}

func TestJunkWithTheNameOfTheNextLogCostsNoRow(t *testing.T) {
	dir, want := crashedStore(t)
	must(t, os.WriteFile(filepath.Join(dir, "000004.log"), []byte("a note to myself\n"), 0o600))
	wantRows(t, dir, want)
}

func TestARealLogThatTurnedToJunkIsDamage(t *testing.T) {
	dir, _ := crashedStore(t)
	must(t, os.WriteFile(onlyFile(t, dir, "*.log"), bytes.Repeat([]byte("junk"), 100), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "000004.log"), nil, 0o600))
	if _, err := kv.Open(dir); !kv.IsCorrupt(err) {
		t.Fatalf("got %v", err)
	}
}

func TestALogWithRecordsIsNoStrayWhateverItsNumber(t *testing.T) {
	dir := t.TempDir()
	wantRows(t, dir, nil)
	must(t, os.WriteFile(filepath.Join(dir, "500000.sst"), nil, 0o600)) // pebble numbers its files from there on
	db, err := kv.Open(dir)
	must(t, err)
	must(t, db.Write(setting("vote", "for block 7")))
	want := rows(t, db, nil, nil)
	must(t, db.Close())
	for _, pattern := range []string{"OPTIONS-5*", "MANIFEST-5*"} {
		high, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range high {
			must(t, os.Rename(path, filepath.Join(dir, strings.Replace(filepath.Base(path), "-5", "-1", 1))))
		}
	}
	marker := onlyFile(t, dir, "marker.manifest.*")
	must(t, os.Rename(marker, filepath.Join(dir, strings.Replace(filepath.Base(marker), "-5", "-1", 1))))
	wantRows(t, dir, want)
}

func TestARenamedMarkerIsDamage(t *testing.T) {
	dir, _ := crashedStore(t)
	marker := onlyFile(t, dir, "marker.manifest.*")
	must(t, os.Rename(marker, marker+".bak"))
	if _, err := kv.Open(dir); !kv.IsCorrupt(err) {
		t.Fatalf("got %v", err)
	}
}
