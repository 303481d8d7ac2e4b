package clockcheck

import "time"

// IsKernelSynchronized returns false, since package unix cannot read the estimate of this kernel.
func IsKernelSynchronized(time.Duration) bool { return false }
