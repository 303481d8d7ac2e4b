package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// mutation replaces the only occurrence of original in the declarations named anchor, after which test must fail.
type mutation struct {
	name                  string
	anchor                string // a function, method, type, variable or constant of any package under internal/
	original, replacement string
	test                  string // a package under internal/, a dot and a test function
}

// getID returns a hash of the source change.
func (m mutation) getID() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", m.anchor, m.original, m.replacement))
	return hex.EncodeToString(hash[:8])
}

// splitTest returns the test's package, relative to the repository's root, and its function.
func (m mutation) splitTest() (packagePath, testName string) {
	packagePath, testName, _ = strings.Cut(m.test, ".")
	return "./internal/" + packagePath, testName
}

// isSimulated reports whether the test needs the deterministic runtime to have the same result in every run.
func (m mutation) isSimulated() bool { return strings.HasPrefix(m.test, "testing/nodesim.") }

// apply returns the file that the mutation changes, and its content after the change.
func (m mutation) apply(index declarationIndex) (file *sourceFile, mutated string, err error) {
	file, offset, err := index.findText(m.anchor, m.original)
	if err != nil {
		return nil, "", err
	}
	return file, file.content[:offset] + m.replacement + file.content[offset+len(m.original):], nil
}
