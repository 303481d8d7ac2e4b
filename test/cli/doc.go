// Package cli tests the onetrip binary as an operator uses it: a hand-written configuration, 'serve'
// processes without a supervisor, and the administrative commands.
package cli
