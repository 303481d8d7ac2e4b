package formats

import "slices"

// addNextVersion gives the next cluster version a new version of every format that may change.
func addNextVersion(f *Format) *Format {
	if !slices.Contains([]string{"layout file", "entry file", "membership file", "version promise"}, f.name) {
		newest := f.SelectVersion(MinCluster)
		f.written = append(append(f.written, slices.Repeat([]uint8{newest}, int(MinCluster)-len(f.written))...), newest+1)
	}
	return f
}
