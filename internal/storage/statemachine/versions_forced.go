//go:build versiontable

package statemachine

const hasVersionTableTag = true
