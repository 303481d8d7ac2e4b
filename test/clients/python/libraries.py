"""Checks libraries that build on redis-py, with their default settings.

Usage: python3 libraries.py limits|flask_session|rq HOST:PORT
"""

import sys

import flask
import flask_session  # type: ignore[import-untyped]
import limits
import redis


def check_limits(address: str) -> None:
    limit = limits.parse("2/year")
    for scheme in ("redis", "redis+cluster"):
        storage = limits.storage.storage_from_string(f"{scheme}://{address}")
        for name, strategy in limits.strategies.STRATEGIES.items():
            limiter = strategy(storage)
            results = [limiter.hit(limit, scheme, name) for _ in range(3)]
            assert results == [True, True, False], (scheme, name, results)
            assert limiter.get_window_stats(limit, scheme, name).remaining == 0
            limiter.clear(limit, scheme, name)
            assert limiter.hit(limit, scheme, name)


def check_flask_session(address: str) -> None:
    application = flask.Flask(__name__)
    application.config.update(SESSION_TYPE="redis", SESSION_REDIS=redis.from_url(f"redis://{address}"))
    flask_session.Session(application)

    @application.get("/")
    def count_visit() -> str:
        flask.session["visit_count"] = flask.session.get("visit_count", 0) + 1
        return str(flask.session["visit_count"])

    first, second = application.test_client(), application.test_client()
    assert [client.get("/").text for client in (first, first, second, first)] == ["1", "2", "1", "3"]


def check_rq(address: str) -> None:
    import rq

    connection = redis.from_url(f"redis://{address}")
    queue = rq.Queue(connection=connection)
    first = queue.enqueue("operator.add", 1, 2)
    dependent = queue.enqueue("operator.mul", 3, 4, depends_on=first)
    failing = queue.enqueue("operator.truediv", 1, 0)
    rq.Worker([queue], connection=connection).work(burst=True)
    assert [first.return_value(), dependent.return_value()] == [3, 12]
    assert queue.failed_job_registry.get_job_ids() == [failing.id]
    # A worker reads and enqueues a job's dependents with the same two transactions.
    jobs = queue.enqueue_many([queue.prepare_data("operator.neg", (index,)) for index in range(1100)])
    assert rq.job.Job.fetch_many([job.id for job in jobs], connection) == jobs


if __name__ == "__main__":
    {"limits": check_limits, "flask_session": check_flask_session, "rq": check_rq}[sys.argv[1]](sys.argv[2])
