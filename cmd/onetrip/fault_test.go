package main

import (
	"strings"
	"testing"
)

func TestFaultCommandParsesNegativeNumbersAndFlagsInAnyPosition(t *testing.T) {
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"--data-dir", directory, "skew-clock", "-500", "tokyo"},
		{"skew-clock", "-500", "tokyo", "--data-dir", directory},
		{"skew-clock", "-500", "--data-dir=" + directory, "tokyo"},
		{"skew-clock", "--data-dir", directory, "--", "-500", "tokyo"},
	} {
		root := newRootCommand()
		root.SetArgs(append([]string{"fault"}, arguments...))
		expected := "no local cluster is running in " + directory + ";"
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("arguments %q: error %v, expected %q", arguments, err, expected)
		}
	}
}
