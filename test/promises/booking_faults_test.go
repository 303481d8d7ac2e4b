package promises

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"
)

// clockSkew is a period in which a wall clock was wrong by offset, or nodes could still rely on its readings.
type clockSkew struct{ start, end, offset time.Duration }

func (r *bookingRun) drawBool() bool { return r.random.IntN(2) == 0 }

func (r *bookingRun) listOtherSites(sites ...string) []string {
	return slices.DeleteFunc(slices.Clone(r.sites), func(site string) bool { return slices.Contains(sites, site) })
}

func (r *bookingRun) cutLinks(sources, destinations []string) {
	for _, source := range sources {
		for _, destination := range destinations {
			r.cluster.ApplyFault("cut", source, destination)
		}
	}
	r.logEvent("cut from %v to %v", sources, destinations)
}

// blockTrafficFrom drops what sites send to the other sites, by a partition or by one-way cuts.
func (r *bookingRun) blockTrafficFrom(sites []string) {
	if r.drawBool() {
		r.applyFault("partition", sites...)
	} else {
		r.cutLinks(sites, r.listOtherSites(sites...))
	}
}

// separateSites drops the traffic between sites and the other sites in one direction or both.
func (r *bookingRun) separateSites(sites []string) {
	if r.drawBool() {
		sites = r.listOtherSites(sites...)
	}
	r.blockTrafficFrom(sites)
}

// moveCuts replaces all cuts with those of blockTrafficFrom(sites), which are all running or all down. heal has no
// target, so sites are paused meanwhile, after their delayed messages have been dropped.
func (r *bookingRun) moveCuts(sites []string) {
	if !slices.Contains(r.crashedSites, sites[0]) {
		defer r.stopTargets("pause", sites...)()
	}
	time.Sleep(500 * time.Millisecond)
	r.applyFault("heal")
	r.blockTrafficFrom(sites)
}

func (r *bookingRun) crashSites(sites ...string) {
	r.stopTargets(r.crashAction, sites...)
	r.crashedSites = append(r.crashedSites, sites...)
}

// startSites starts those of sites that the schedule has crashed. A node that exited by itself stays down, and fails the round.
func (r *bookingRun) startSites(sites ...string) {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(r.crashedSites, site) })
	r.crashedSites = slices.DeleteFunc(r.crashedSites, func(site string) bool { return slices.Contains(sites, site) })
	if len(sites) > 0 {
		r.applyFault("start", sites...)
	}
}

// copyDisks copies the data directories of site, whose nodes are paused or down. restore needs them to be down.
func (r *bookingRun) copyDisks(site string) (restore func()) {
	const suffix = ".copy"
	var directories []string
	for _, n := range r.cluster.GetFile().Nodes {
		if n.Site == site {
			directories = append(directories, n.DataDirectory)
			if output, err := exec.Command("cp", "-a", n.DataDirectory, n.DataDirectory+suffix).CombinedOutput(); err != nil {
				r.t.Fatalf("copy %s: %v\n%s", n.DataDirectory, err, output)
			}
		}
	}
	r.logEvent("copied the disks of %s", site)
	return func() {
		r.logEvent("roll back the disks of %s", site)
		for _, directory := range directories {
			if err := os.RemoveAll(directory); err != nil {
				r.t.Fatal(err)
			}
			if err := os.Rename(directory+suffix, directory); err != nil {
				r.t.Fatal(err)
			}
		}
	}
}

// snapshotDisks copies the data directories of a running site at one instant, as a volume snapshot does.
func (r *bookingRun) snapshotDisks(site string) (restore func()) {
	defer r.stopTargets("pause", site)()
	return r.copyDisks(site)
}

func (r *bookingRun) skewClock(site string, offset time.Duration) {
	r.history.clockSkews = append(r.history.clockSkews, clockSkew{r.getTime(), infiniteTime, offset})
	r.clockOffsets[site] = offset
	r.applyFault("skew-clock", fmt.Sprint(offset.Milliseconds()), site)
}

// skewClocks gives sites wrong clocks, with one offset or with one each. Each offset has one of signs.
func (r *bookingRun) skewClocks(sites []string, signs ...time.Duration) {
	magnitudes := []time.Duration{time.Second, r.getOutageDuration(), 30 * time.Second, 2 * time.Hour}
	isCommon, offset := r.drawBool(), time.Duration(0)
	for _, site := range sites {
		if offset == 0 || !isCommon {
			offset = signs[r.random.IntN(len(signs))] * magnitudes[r.random.IntN(len(magnitudes))]
		}
		r.skewClock(site, offset)
	}
}

// resetClocks corrects every wall clock of a connected cluster.
func (r *bookingRun) resetClocks() {
	if len(r.clockOffsets) == 0 {
		return
	}
	r.applyFault("skew-clock", append([]string{"0"}, slices.Sorted(maps.Keys(r.clockOffsets))...)...)
	clear(r.clockOffsets)
	r.checkService(r.sites, r.faultDuration)
	for index := range r.history.clockSkews {
		skew := &r.history.clockSkews[index]
		skew.end = min(skew.end, r.getTime())
	}
}
