//go:build !versiontable

package statemachine

const hasVersionTableTag = false
