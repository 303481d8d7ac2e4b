//go:build !linux

package rowtable

func populateHugePage([]byte) {}
