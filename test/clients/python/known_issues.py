"""Calls a part of a library that a known issue breaks. Prints the server's error, or nothing if the call works.

Usage: python3 known_issues.py limits|rq|rq_scheduler|rq_dependents|rq_worker HOST:PORT
"""

import datetime
import os
import sys
from typing import Any

import redis


def reset_limits(address: str) -> None:
    import limits

    storage = limits.storage.storage_from_string(f"redis://{address}")
    assert isinstance(storage, limits.storage.Storage)
    limiter, limit = limits.strategies.FixedWindowRateLimiter(storage), limits.parse("1/year")
    assert limiter.hit(limit, "reset")
    storage.reset()
    assert limiter.hit(limit, "reset")


def empty_queue(address: str) -> None:
    import rq

    queue = rq.Queue("emptied", connection=redis.from_url(f"redis://{address}"))
    queue.enqueue("operator.add", 1, 2)
    queue.empty()
    assert queue.count == 0


def enqueue_due_jobs(address: str) -> None:
    import rq.scheduler

    connection = redis.from_url(f"redis://{address}")
    queue, job_count = rq.Queue("scheduled", connection=connection), 5
    for _ in range(job_count):
        queue.enqueue_at(datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC), "builtins.len", os.urandom(900_000))
    scheduler = rq.scheduler.RQScheduler([queue], connection, logging_level="CRITICAL")
    scheduler.acquire_locks()
    scheduler.enqueue_scheduled_jobs()
    assert queue.count == job_count


def enqueue_dependents(address: str) -> None:
    import rq

    checked_ids: set[str] = set()

    class CheckedJob(rq.job.Job):
        def dependencies_are_met(self, *arguments: Any, **options: Any) -> bool:
            if self.id in checked_ids:
                print("the worker's heartbeat aborted the transaction that enqueues the dependents", flush=True)
                os._exit(0)
            checked_ids.add(self.id)
            return super().dependencies_are_met(*arguments, **options)

    connection = redis.from_url(f"redis://{address}")
    parents, dependents = rq.Queue("parents", connection=connection), rq.Queue("dependents", connection=connection)
    parent = parents.enqueue("operator.neg", 1)
    for index in range(70):  # Two round trips of 10 ms for each exceed job_monitoring_interval.
        dependents.enqueue("operator.neg", index, depends_on=parent)
    rq.Worker([parents], connection=connection, job_class=CheckedJob, job_monitoring_interval=1).work(burst=True, logging_level="CRITICAL")


def start_worker(address: str) -> None:
    import rq

    connection = redis.from_url(f"redis://{address}")
    rq.SimpleWorker([rq.Queue("idle", connection=connection)], connection=connection).work(burst=True, logging_level="CRITICAL")


if __name__ == "__main__":
    try:
        checks = {"limits": reset_limits, "rq": empty_queue, "rq_scheduler": enqueue_due_jobs, "rq_dependents": enqueue_dependents, "rq_worker": start_worker}
        checks[sys.argv[1]](sys.argv[2])
    except redis.ResponseError as error:
        print(error)
