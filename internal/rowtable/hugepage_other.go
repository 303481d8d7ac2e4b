//go:build !linux

package rowtable

func adviseHugePages([]byte) {}
