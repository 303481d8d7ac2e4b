package fiber

import (
	"container/heap"
	"os"
	"sync"
	"time"
)

const (
	// workPerWorker is the expected work for each running worker at which another one is woken. It is about 30 times the cost of that.
	workPerWorker = 2 * PollInterval
	// maxStallDuration is the longest time between polls that counts toward the age of input. A longer one is a pause of
	// the process, after which even the newest input would count as expired.
	maxStallDuration = 1250 * time.Millisecond
)

// scheduler runs fibers on worker goroutines, normally one. A worker without a runnable fiber polls,
// unless another one does. Times are relative to startTime.
type scheduler struct {
	poller    *poller
	startTime time.Time
	// maxBusyWorkerCount does not limit the workers that replace blocked ones.
	maxBusyWorkerCount int

	mutex                        sync.Mutex
	now                          time.Duration // the last reading of the clock
	runnable                     runQueue
	exactTimers, coalescedTimers timerHeap
	sockets                      map[int32]*polledSocket // by descriptor
	eventFibers                  map[int32]*Fiber        // by descriptor

	isPolling  bool
	isSleeping bool          // the polling worker waits, and has not been interrupted
	wakeTime   time.Duration // of the sleeping worker
	pollTime   time.Duration
	// pollStartTime is when the latest finished poll started. Input that it did not report has arrived later.
	pollStartTime time.Duration
	// sleepSinceInput is the time spent in polls since the last one that found a ready socket. While input is
	// frequent, sockets cause no wake-up.
	sleepSinceInput time.Duration
	isInputFrequent bool
	load            loadMeter
	runEndTime      time.Duration // of the latest run of a fiber

	// expectedWork is the sum of the expected durations of the runnable and running fibers.
	expectedWork time.Duration

	requestTime                                                   time.Duration // of the last wake-up of a worker
	workerCount, runningCount, idleWorkerCount, targetWorkerCount int
	hasWork                                                       sync.Cond
	watchdog                                                      watchdog
}

var getScheduler = sync.OnceValue(func() *scheduler {
	s := &scheduler{
		poller: newPoller(), watchdog: newWatchdog(), startTime: time.Now(), workerCount: 1,
		sockets: map[int32]*polledSocket{}, eventFibers: map[int32]*Fiber{},
	}
	s.adoptProcessorCount()
	s.hasWork.L, s.targetWorkerCount = &s.mutex, s.maxBusyWorkerCount
	if os.Getenv("GOMAXPROCS") == "" {
		go s.followProcessorLimits(readProcessorLimits())
	}
	go s.runWorker()
	go s.runWatchdog()
	return s
})

func (s *scheduler) readClockLocked() time.Duration {
	s.now = time.Since(s.startTime)
	return s.now
}

// resumeLocked makes f runnable. f may be nil, running or finished.
func (s *scheduler) resumeLocked(f *Fiber) {
	if f == nil {
		return
	}
	if !f.isSuspended {
		f.isResumed.Store(true)
		return
	}
	f.isSuspended = false
	f.cancelTimer()
	s.queueFiberLocked(f, false)
	s.requestWorkerLocked()
}

func (s *scheduler) queueFiberLocked(f *Fiber, hasYielded bool) {
	s.expectedWork += f.expectedDuration
	s.runnable.pushFiber(f, s.now, hasYielded)
}

// requestWorkerLocked wakes or starts a worker if none runs, or if the running ones have workPerWorker each. It does
// the latter once a PollInterval at most, so that each wake-up finds a batch of fibers.
func (s *scheduler) requestWorkerLocked() {
	if s.runningCount == 0 {
		s.interruptSleepLocked()
		return
	}
	if s.expectedWork < time.Duration(s.runningCount)*workPerWorker || s.now-s.requestTime < PollInterval {
		return
	}
	s.requestTime = s.now
	if s.isSleeping {
		s.interruptSleepLocked()
	} else {
		s.addWorkerLocked()
	}
}

func (s *scheduler) addWorkerLocked() {
	if s.idleWorkerCount > 0 {
		s.hasWork.Signal()
	} else if s.workerCount < s.targetWorkerCount {
		s.workerCount++
		go s.runWorker()
	}
}

func (s *scheduler) interruptSleepLocked() {
	if s.isSleeping {
		s.isSleeping = false
		s.poller.interruptWait()
	}
}

func (s *scheduler) runWorker() {
	var pool coroutinePool
	defer pool.stopCoroutines()
	s.mutex.Lock()
	for {
		switch {
		case !s.isPolling && (s.runnable.isEmpty() || s.now-s.pollTime > PollInterval):
			s.pollLocked()
			if !s.runnable.isEmpty() {
				s.runNextLocked(&pool)
			}
		case !s.runnable.isEmpty():
			s.runNextLocked(&pool)
		case s.workerCount <= s.targetWorkerCount:
			s.idleWorkerCount++
			s.hasWork.Wait()
			s.idleWorkerCount--
		default:
			s.workerCount--
			s.mutex.Unlock()
			return
		}
	}
}

// runNextLocked runs the first runnable fiber until it suspends, with the mutex unlocked.
func (s *scheduler) runNextLocked(pool *coroutinePool) {
	f, startTime := s.runnable.popFiber(), s.readClockLocked()
	if s.runningCount++; !s.runnable.isEmpty() || !s.isPolling {
		s.requestWorkerLocked()
	}
	s.mutex.Unlock()
	awaited, isAlive := f.runUntilSuspended(pool)
	s.mutex.Lock()
	duration := s.readClockLocked() - startTime
	s.runnable.recordRun(f, duration)
	f.runEndTime, s.runEndTime = s.now, s.now
	s.expectedWork -= f.expectedDuration
	f.expectedDuration = min(max(f.busyDuration, f.expectedDuration/2, f.excessDuration-saturationDuration+workPerWorker), workPerWorker)
	s.runningCount--
	if !isAlive {
		return
	}
	if f.isResumed.Load() {
		s.queueFiberLocked(f, true)
		return
	}
	f.isSuspended = true
	if awaited.deadline.IsZero() {
		return
	}
	f.deadline = awaited.deadline.Sub(s.startTime)
	if awaited.isCoalesced {
		heap.Push(&s.coalescedTimers, f)
	} else {
		heap.Push(&s.exactTimers, f)
	}
	if f.deadline < s.wakeTime {
		s.interruptSleepLocked()
	}
}

// pollLocked resumes the fibers whose socket, event or deadline is ready. If no fiber is runnable, it
// first waits, with the mutex unlocked.
func (s *scheduler) pollLocked() {
	now := s.readClockLocked()
	idlePollInterval := max(GetBatchingDelay()-PollInterval, PollInterval)
	moderationWindow := 5 * idlePollInterval / 2 // the longest sleep between two inputs that counts as frequent input
	isModerating := s.isInputFrequent && s.sleepSinceInput < moderationWindow
	batchTime := s.pollTime + idlePollInterval
	if !isModerating {
		batchTime = max(batchTime, s.coalescedTimers.getEarliestDeadline())
	}
	s.wakeTime = min(batchTime, s.exactTimers.getEarliestDeadline())
	shouldSleep := s.runnable.isEmpty() && s.wakeTime > now
	s.isPolling, s.isSleeping = true, shouldSleep
	wakeTime := s.wakeTime
	s.mutex.Unlock()
	events, socketEvents := s.poller.pollEvents(shouldSleep, now, wakeTime, !isModerating)
	s.mutex.Lock()
	s.isPolling, s.isSleeping = false, false
	s.pollTime = s.readClockLocked()
	s.postponeWatchdogLocked()
	if shouldSleep && s.runningCount == 0 {
		s.load.addSleep(max(now, s.runEndTime), wakeTime, s.pollTime)
	}

	if s.sleepSinceInput += s.pollTime - now; len(socketEvents) > 0 {
		s.isInputFrequent, s.sleepSinceInput = s.sleepSinceInput < moderationWindow, 0
	}
	for _, event := range events {
		s.resumeLocked(s.eventFibers[event.Fd])
	}
	arrivalTime := estimateArrivalTime(s.pollStartTime, s.pollTime)
	s.pollStartTime = now
	for _, event := range socketEvents {
		if socket := s.sockets[event.Fd]; socket != nil {
			socket.handleEventsLocked(event.Events, arrivalTime)
		}
	}
	for _, timers := range [...]*timerHeap{&s.coalescedTimers, &s.exactTimers} {
		for timers.getEarliestDeadline() <= s.pollTime {
			s.resumeLocked((*timers)[0])
		}
	}
}

// estimateArrivalTime dates the input that a poll has found at pollTime. After a stall, it assumes the earliest arrival.
func estimateArrivalTime(previousPollStartTime, pollTime time.Duration) time.Duration {
	if gap := pollTime - previousPollStartTime; gap < 2*watchdogInterval || gap > maxStallDuration {
		return pollTime
	}
	return previousPollStartTime
}
