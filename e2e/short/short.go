// Package short chooses the tests of `go test -short`, which has ten minutes on two cores, compiling included.
//
// A package runs whole unless its TestMain calls this one. Without -short nothing here has any effect,
// and nor does it when the command line chooses tests itself.
package short

import (
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Only has -short run these tests and no others. A name may go on to a subtest, after a slash.
func Only(tests ...string) { filter("test.run", tests) }

// Except has -short run all tests but these.
func Except(tests ...string) { filter("test.skip", tests) }

// None has -short end the program here, before the package builds anything or waits for its turn.
func None(m *testing.M) {
	if filter("test.run", nil) {
		os.Exit(m.Run())
	}
}

// filter sets one of the testing package's patterns to match the tests, and reports whether it did.
func filter(option string, tests []string) bool {
	flag.Parse()
	if !testing.Short() || given("test.run") || given("test.skip") || given("test.bench") {
		return false
	}
	source, patterns := testSource(), []string{"^$"}
	for _, test := range tests {
		// A test that is renamed must not drop out unnoticed.
		if function, _, _ := strings.Cut(test, "/"); !strings.Contains(source, "\nfunc "+function+"(") {
			log.Fatalf("TestMain names %s, which does not exist", function)
		}
		patterns = append(patterns, "^"+strings.ReplaceAll(test, "/", "$/^")+"$")
	}
	must(flag.Set(option, strings.Join(patterns, "|")))
	return true
}

func given(option string) bool { return flag.Lookup(option).Value.String() != "" }

// testSource returns the text of the package's test files, in whose folder `go test` runs it.
func testSource() string {
	paths, err := filepath.Glob("*_test.go")
	must(err)
	var all strings.Builder
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(err)
		all.Write(text)
	}
	return all.String()
}

func must(err error) {
	if err != nil {
		log.Fatalln("choosing the tests of -short:", err)
	}
}
