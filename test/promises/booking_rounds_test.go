package promises

import (
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	majoritySize, maxWrongClockCount = 4, 3
	// rebootQuorumSize is the number of sites that resume by themselves after a power-off, except under the scheme witness.
	rebootQuorumSize = 6
	// unsafeWindow is how long sites that may lack a write stay apart from those that have it. It exceeds replyLimit,
	// so a command that they hold back is answered within it.
	unsafeWindow = replyLimit + time.Second
)

var crashActions = []string{"kill", "power-off"}

// bookingRounds maps the kinds of rounds, without their prefix from crashActions, to their faults.
// The argument is a permutation of the sites.
var bookingRounds = map[string]func(*bookingRun, []string){
	"rollback-one":    (*bookingRun).rollBackOneSite,
	"rollback-two":    (*bookingRun).rollBackWithSecondFault,
	"rollback-unseen": (*bookingRun).rollBackUnseenVotes,
	"five":            func(r *bookingRun, sites []string) { r.restartMajority(sites, 5, false) },
	"five-trusted":    func(r *bookingRun, sites []string) { r.restartMajority(sites, 5, true) },
	"four":            func(r *bookingRun, sites []string) { r.restartMajority(sites, 4, false) },
	"four-trusted":    func(r *bookingRun, sites []string) { r.restartMajority(sites, 4, true) },
	"clocks-behind":   func(r *bookingRun, sites []string) { r.restartWithWrongClocks(sites, false, -1) },
	"clocks-ahead":    func(r *bookingRun, sites []string) { r.restartWithWrongClocks(sites, false, 1) },
	"clocks-survivor": func(r *bookingRun, sites []string) { r.restartWithWrongClocks(sites, true, -1, -1, 1) },
	"clocks-split":    (*bookingRun).partitionWithWrongClocks,
}

// parseBookingKind returns the fault that ends processes in a round of kind, and its key in bookingRounds.
func parseBookingKind(kind string) (crashAction, name string, isValid bool) {
	for _, action := range crashActions {
		if name, hasPrefix := strings.CutPrefix(kind, action+"-"); hasPrefix {
			return action, name, bookingRounds[name] != nil
		}
	}
	return "", "", false
}

// listBookingKinds returns each round of names, which are separated by spaces, with each of crashActions.
func listBookingKinds(names string) (kinds []string) {
	for name := range strings.FieldsSeq(names) {
		for _, action := range crashActions {
			kinds = append(kinds, action+"-"+name)
		}
	}
	return kinds
}

func isBookingKind(kind string) bool {
	_, _, isValid := parseBookingKind(kind)
	return isValid
}

func (r *bookingRun) getOutageDuration() time.Duration { return 3 * r.faultDuration }

// getRestartQuorumSize returns the number of sites that must resume by themselves after a crash of all nodes.
func (r *bookingRun) getRestartQuorumSize() int {
	if r.crashAction == "kill" {
		return majoritySize
	}
	return rebootQuorumSize
}

func (r *bookingRun) trustDisks(sites []string) {
	for _, n := range r.getNodes(sites...) {
		r.logEvent("trust-disk at %s", n.Name)
		if _, err := r.runAdminCommand(n.AdminAddress, "trust-disk"); err != nil {
			r.t.Error(err)
		}
	}
}

// trustDisksUnderWitness acts as the operator where six rebooted sites need not resume by themselves.
func (r *bookingRun) trustDisksUnderWitness(intactSites []string) {
	if r.crashAction == "power-off" && r.scheme == "witness" {
		time.Sleep(unsafeWindow)
		r.trustDisks(intactSites)
	}
}

// runBookingRound runs the faults of kind under a new scheme, and then requires every replica to vote again.
// Half of the rounds that do not set clocks themselves have up to three wrong ones.
func (r *bookingRun) runBookingRound(kind string) {
	crashAction, name, isValid := parseBookingKind(kind)
	if !isValid {
		r.t.Fatalf("-rounds combines rounds of the booking flow with %q, which is not one", kind)
	}
	r.crashAction, r.scheme = crashAction, r.drawScheme()
	r.logEvent("round %s, scheme %s; %s", kind, r.scheme, r.machine.takeReport())
	r.switchScheme(r.nodes[0].AdminAddress, r.scheme)
	if !strings.HasPrefix(name, "clocks-") && r.drawBool() {
		r.skewClocks(shuffleElements(r.random, r.sites)[:1+r.random.IntN(maxWrongClockCount)], -1, 1)
	}
	time.Sleep(drawDuration(r.random, r.faultDuration))
	bookingRounds[name](r, shuffleElements(r.random, r.sites))
	r.applyFault("heal")
	r.startSites(r.sites...)
	r.checkService(r.sites, 2*r.faultDuration)
	r.resetClocks()
	// A replica counts as faulty until it votes again. Each call covers the replicas of all other sites.
	r.waitUntilReady(r.sites)
	for _, n := range r.getNodes(r.sites[:2]...) {
		r.waitUntilSafeToStop(n)
	}
	r.waitUntilNoCopyRemains()
}

// waitUntilNoCopyRemains waits until trust-disk, which a later round may run, accepts each restored directory.
func (r *bookingRun) waitUntilNoCopyRemains() {
	credentials, err := localcluster.LoadCredentials(r.cluster.GetDataDirectory())
	testutil.RequireNoError(r.t, err)
	for _, n := range r.getNodes(r.sites...) {
		client := admin.Client{Address: n.AdminAddress, Credentials: credentials}
		r.waitUntil("the end of the copy at "+n.Name, recoveryTimeout, func() bool {
			metrics, err := client.GetMetrics(r.t.Context())
			isCopy, exists := metrics["onetrip_data_is_copy"]
			return err == nil && exists && isCopy == 0
		})
	}
}

// rollBackOneSite lets one site commit with three others, rolls its disks back, and connects it to the remaining three.
func (r *bookingRun) rollBackOneSite(sites []string) {
	firstSide, site, secondSide := sites[:3], sites[3], sites[4:]
	var restore func()
	switch r.random.IntN(4) {
	case 0: // The copy is from an earlier process.
		r.crashSites(site)
		restore = r.copyDisks(site)
		r.startSites(site)
		r.waitUntilReady([]string{site})
	case 1: // The copy is from an earlier epoch.
		restore = r.snapshotDisks(site)
	}
	r.blockTrafficFrom(sites[:majoritySize])
	if restore == nil {
		r.checkService(sites[:majoritySize], r.faultDuration)
		restore = r.snapshotDisks(site)
	}
	r.checkService(sites[:majoritySize], r.faultDuration/2+drawDuration(r.random, 2*r.faultDuration))
	r.crashSites(site)
	if r.random.IntN(3) == 0 {
		r.crashSites(secondSide...)
	}
	restore()
	r.moveCuts(firstSide)
	r.startSites(sites...)
	time.Sleep(unsafeWindow)
}

// rollBackWithSecondFault lets four sites commit. Then one is rolled back, and another is rolled back, wiped or stays down.
func (r *bookingRun) rollBackWithSecondFault(sites []string) {
	faultySites, informedSites := sites[:2], sites[2:majoritySize]
	secondFault := []string{"rollback", "rollback", "wipe", "down"}[r.random.IntN(4)]
	isCopyOlderThanCut := r.drawBool()
	if !isCopyOlderThanCut {
		r.blockTrafficFrom(sites[:majoritySize])
		r.checkService(sites[:majoritySize], r.faultDuration)
	}
	diskFaults := []func(){r.snapshotDisks(faultySites[0])}
	returningSites := slices.Concat(sites[2:], faultySites)
	switch secondFault {
	case "rollback":
		diskFaults = append(diskFaults, r.snapshotDisks(faultySites[1]))
	case "wipe":
		diskFaults = append(diskFaults, func() { r.applyFault("wipe", faultySites[1]) })
	case "down":
		returningSites = returningSites[:len(sites)-1]
	}
	if isCopyOlderThanCut {
		r.blockTrafficFrom(sites[:majoritySize])
	}
	r.checkService(sites[:majoritySize], r.faultDuration/2+drawDuration(r.random, 2*r.faultDuration))
	r.crashSites(sites[:[]int{len(faultySites), majoritySize, len(sites)}[r.random.IntN(3)]]...)
	for _, applyDiskFault := range diskFaults {
		applyDiskFault()
	}
	r.moveCuts(informedSites)
	r.startSites(returningSites...)
	time.Sleep(unsafeWindow)
	r.applyFault("heal")
	r.startSites(returningSites...)
	if secondFault == "down" {
		r.trustDisksUnderWitness(sites[2:])
	}
	r.checkService(returningSites, r.faultDuration)
}

// rollBackUnseenVotes lets origin commit with votes that voter has sent to no other site. Then all nodes crash,
// the disks of voter are rolled back to before those votes, and origin stays down.
func (r *bookingRun) rollBackUnseenVotes(sites []string) {
	origin, voter, informedSites, uninformedSites := sites[:1], sites[1:2], sites[2:majoritySize], sites[majoritySize:]
	session := r.newSession(r.getNodes(origin...)[0])
	defer session.closeConnection()
	r.cutLinks(voter, uninformedSites)
	r.checkService(sites[:majoritySize], r.faultDuration)
	resume := r.stopTargets("pause", voter...)
	r.cutLinks(voter, informedSites)
	restore := r.copyDisks(voter[0])
	resume()
	r.cutLinks(origin, uninformedSites)
	r.logEvent("the last pipeline at %s was answered: %v", origin, session.sendOperations(32))
	r.crashSites(sites...)
	restore()
	r.applyFault("heal")
	r.startSites(sites[1:]...)
	r.trustDisksUnderWitness(sites[2:])
	r.checkService(sites[1:], r.faultDuration)
}

// crashDuringNetworkFault crashes all nodes while up to three random sites lack the latest writes, and heals the network.
func (r *bookingRun) crashDuringNetworkFault() {
	connectedSites := shuffleElements(r.random, r.sites)[:majoritySize+r.random.IntN(3)]
	r.separateSites(connectedSites)
	if r.drawBool() {
		r.checkService(connectedSites, drawDuration(r.random, 3*r.faultDuration))
	} else {
		time.Sleep(drawDuration(r.random, time.Second)) // The crash interrupts the change of epoch.
	}
	r.crashSites(r.sites...)
	r.applyFault("heal")
}

// startOnly starts sites. The other sites stay down, or start behind a partition.
func (r *bookingRun) startOnly(sites []string) {
	if r.drawBool() {
		r.applyFault("partition", sites...)
		sites = r.sites
	}
	r.startSites(sites...)
}

// connectOnly starts and connects sites, after crashing the other sites.
func (r *bookingRun) connectOnly(sites []string) {
	r.crashSites(r.listOtherSites(sites...)...)
	r.applyFault("heal")
	r.startSites(sites...)
}

// restartMajority requires the first siteCount sites, which are fewer than rebootQuorumSize, to resume after a kill. After
// a power-off they must refuse until an operator trusts their disks if isTrusted, and otherwise until further sites start.
func (r *bookingRun) restartMajority(sites []string, siteCount int, isTrusted bool) {
	r.crashDuringNetworkFault()
	servingSites := sites[:siteCount]
	r.startOnly(servingSites)
	if r.crashAction == "power-off" {
		r.checkRefusal(sites, unsafeWindow)
	}
	if isTrusted {
		r.trustDisks(servingSites)
	} else if r.crashAction == "power-off" {
		servingSites = sites[:r.getRestartQuorumSize()]
		r.connectOnly(servingSites)
		r.trustDisksUnderWitness(servingSites)
	}
	r.checkService(servingSites, 2*r.faultDuration)
}

// restartWithWrongClocks starts the fewest sites that must resume after an outage, up to three of them with clock
// offsets of signs. With hasSurvivor, one site keeps running behind a partition until the end of the round.
func (r *bookingRun) restartWithWrongClocks(sites []string, hasSurvivor bool, signs ...time.Duration) {
	if hasSurvivor {
		r.applyFault("partition", sites[0])
		sites = sites[1:]
		r.crashSites(sites...)
	} else {
		r.crashDuringNetworkFault()
	}
	time.Sleep(r.getOutageDuration())
	r.skewClocks(sites[:1+r.random.IntN(maxWrongClockCount)], signs...)
	firstSites := sites[:r.getRestartQuorumSize()]
	r.startSites(firstSites...)
	r.trustDisksUnderWitness(firstSites)
	r.checkService(firstSites, r.faultDuration)
	if r.random.IntN(3) == 0 { // The second start reads what the first has stored about the time.
		r.crashSites(firstSites...)
		firstSites = shuffleElements(r.random, sites)[:len(firstSites)]
		r.startSites(firstSites...)
		r.trustDisksUnderWitness(firstSites)
		r.checkService(firstSites, r.faultDuration)
	}
	r.startSites(sites...)
	r.checkService(sites, r.faultDuration)
}

// partitionWithWrongClocks gives a running majority three wrong clocks, and then moves its fourth site to the three
// other sites, which have restarted meanwhile.
func (r *bookingRun) partitionWithWrongClocks(sites []string) {
	wrongSites, restartedSites := sites[:maxWrongClockCount], sites[majoritySize:]
	r.skewClocks(wrongSites, -1, 1)
	r.separateSites(restartedSites)
	r.crashSites(restartedSites...)
	r.startSites(restartedSites...)
	r.checkService(sites[:majoritySize], 2*r.faultDuration)
	r.applyFault("heal")
	connectedSites := sites[len(sites)-r.getRestartQuorumSize():]
	r.separateSites(connectedSites)
	r.trustDisksUnderWitness(connectedSites)
	r.checkService(connectedSites, 2*r.faultDuration)
}
