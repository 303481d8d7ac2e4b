// Package workloads embeds workload files.
package workloads

import _ "embed" // Enables the go:embed directive.

// Booking is the flow of docs/booking.md at the full load.
//
//go:embed booking.json
var Booking []byte
