//go:build !linux

package offheap

// PopulateHugePage does nothing on this system.
func (Mapping) PopulateHugePage() {}
