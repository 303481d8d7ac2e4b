// Package smoke holds the test on real processes that "make test" includes.
package smoke
