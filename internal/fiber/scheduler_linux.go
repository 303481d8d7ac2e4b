package fiber

import (
	"container/heap"
	"runtime"
	"sync"
	"time"
)

const (
	// watchdogInterval is the period of the check for blocked or saturated workers.
	watchdogInterval = 40 * time.Millisecond
	// parallelDuration is how long additional workers stay after the last such finding.
	parallelDuration = 200 * time.Millisecond
	// moderationWindow is the longest time between two inputs that counts as frequent input.
	moderationWindow = 5 * PollInterval / 2
)

// scheduler runs fibers on worker goroutines, normally one. A worker without a runnable fiber polls,
// unless another one does. Times are relative to startTime.
type scheduler struct {
	poller    *poller
	startTime time.Time
	// maxBusyWorkerCount does not limit the workers that replace blocked ones.
	maxBusyWorkerCount int

	mutex                        sync.Mutex
	runnable                     runQueue
	exactTimers, coalescedTimers timerHeap
	sockets                      map[int32]*polledSocket // by descriptor
	eventFibers                  map[int32]*Fiber        // by descriptor

	isPolling  bool
	isSleeping bool          // the polling worker waits, and has not been interrupted
	wakeTime   time.Duration // of the sleeping worker
	pollTime   time.Duration
	// inputTime is the last poll that found a ready socket. Until moderationEnd, sockets cause no wake-up.
	inputTime, moderationEnd time.Duration

	workerCount, idleWorkerCount int
	hasWork                      sync.Cond
	parallelEnd                  time.Duration
	// hasSlept and hasPolled record progress since the watchdog's last check.
	hasSlept, hasPolled bool
}

var getScheduler = sync.OnceValue(func() *scheduler {
	s := &scheduler{
		poller: newPoller(), startTime: time.Now(), workerCount: 1, maxBusyWorkerCount: runtime.GOMAXPROCS(0),
		sockets: map[int32]*polledSocket{}, eventFibers: map[int32]*Fiber{},
	}
	s.hasWork.L = &s.mutex
	runtime.GOMAXPROCS(s.maxBusyWorkerCount + 1) // The polling worker keeps a processor while it sleeps.
	go s.runWorker()
	go s.runWatchdog()
	return s
})

func (s *scheduler) readClock() time.Duration { return time.Since(s.startTime) }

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
	if f.isUrgent {
		s.runnable.pushFront(f)
	} else {
		s.runnable.pushBack(f)
	}
	if s.idleWorkerCount > 0 {
		s.hasWork.Signal()
	} else {
		s.interruptSleepLocked()
	}
}

func (s *scheduler) interruptSleepLocked() {
	if s.isSleeping {
		s.isSleeping = false
		s.poller.interruptWait()
	}
}

func (s *scheduler) runWorker() {
	s.mutex.Lock()
	for {
		switch {
		case !s.isPolling && (s.runnable.head == nil || s.readClock()-s.pollTime > PollInterval):
			s.pollLocked()
			if s.runnable.head != nil {
				s.runNextLocked()
			}
		case s.runnable.head != nil:
			s.runNextLocked()
		case s.readClock() < s.parallelEnd:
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
func (s *scheduler) runNextLocked() {
	f := s.runnable.popFront()
	if s.idleWorkerCount > 0 && (!s.isPolling || s.runnable.head != nil) {
		s.hasWork.Signal()
	}
	s.mutex.Unlock()
	awaited, isAlive := f.runUntilSuspended()
	s.mutex.Lock()
	if !isAlive {
		return
	}
	if f.isResumed.Load() {
		s.runnable.pushBack(f)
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
	now := s.readClock()
	isModerating := now < s.moderationEnd
	batchTime := s.pollTime + PollInterval
	if !isModerating {
		batchTime = max(batchTime, s.coalescedTimers.getEarliestDeadline())
	}
	s.wakeTime = min(batchTime, s.exactTimers.getEarliestDeadline())
	shouldSleep := s.runnable.head == nil && s.wakeTime > now
	s.isPolling, s.isSleeping = true, shouldSleep
	wakeTime := s.wakeTime
	s.mutex.Unlock()
	events, socketEvents := s.poller.pollEvents(shouldSleep, now, wakeTime, !isModerating)
	s.mutex.Lock()
	s.isPolling, s.isSleeping = false, false
	s.pollTime, s.hasPolled, s.hasSlept = s.readClock(), true, s.hasSlept || shouldSleep

	if len(socketEvents) > 0 {
		if s.pollTime-s.inputTime < moderationWindow {
			s.moderationEnd = s.pollTime + moderationWindow
		}
		s.inputTime = s.pollTime
	}
	for _, event := range events {
		s.resumeLocked(s.eventFibers[event.Fd])
	}
	for _, event := range socketEvents {
		if socket := s.sockets[event.Fd]; socket != nil {
			socket.handleEventsLocked(event.Events)
		}
	}
	for _, timers := range [...]*timerHeap{&s.coalescedTimers, &s.exactTimers} {
		for timers.getEarliestDeadline() <= s.pollTime {
			s.resumeLocked((*timers)[0])
		}
	}
}

// runWatchdog adds a worker when all are blocked, or when they are saturated and a processor is unused.
func (s *scheduler) runWatchdog() {
	for range time.Tick(watchdogInterval) {
		s.mutex.Lock()
		if !s.hasSlept && !s.isPolling {
			s.parallelEnd = s.readClock() + parallelDuration
			if s.idleWorkerCount == 0 && (!s.hasPolled || s.workerCount < s.maxBusyWorkerCount) {
				s.workerCount++
				go s.runWorker()
			}
		}
		s.hasSlept, s.hasPolled = false, false
		s.mutex.Unlock()
	}
}
