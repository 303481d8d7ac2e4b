// Package topologies embeds the sample topology files, so that the binary works outside its checkout.
package topologies

import _ "embed" // Enables the go:embed directives.

// Ring7 is seven regions around the northern hemisphere, and the default topology.
//
//go:embed ring7.json
var Ring7 []byte

// Atlantic7 is five regions around the Atlantic and two distant ones in Asia.
//
//go:embed atlantic7.json
var Atlantic7 []byte

// Uniform7 is seven sites with a round trip of 100 ms between every pair.
//
//go:embed uniform7.json
var Uniform7 []byte
