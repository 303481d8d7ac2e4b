//go:build !linux

package rowtable

func (mapping) populateHugePage() {}
