package signer

import "flag"

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")
