"""Shows that the checker can fail: real records, each with one planted fault."""

import copy

import checker
import record
from job import Order


def dropped_item(trial):
    """A client books an item that it never pushes, as a lossy library would look."""
    view = trial.start()
    trial.job.order(view, 0, Order.drop_an_item)
    trial.step("planted: a dropped item")
    trial.finish()
    noticed = {promise for promise, _ in findings(*evidence(trial))}
    trial.require("checker", {"P1", "P3"} <= noticed, "a dropped item was not noticed")


def doctored_records(trial):
    view = trial.start()
    trial.crash(view, [0])
    trial.told(view, view.without([0]), [0])
    trial.regrouped(view, view.without([0]))
    trial.finish()
    events, epochs, verdicts = evidence(trial)
    trial.findings += findings(events, epochs, verdicts)
    first_epoch = {(0, 1, 0): epochs[0, 1, 0]}
    for promise, doctor in DOCTORS:
        false_events, false_epochs = copy.deepcopy((events, first_epoch))
        doctor(false_events, false_epochs[0, 1, 0][view.pids[1]])
        trial.step(f"planted: {doctor.__name__}")
        noticed = {found for found, _ in findings(false_events, false_epochs, verdicts)}
        trial.require("checker", promise in noticed, f"{doctor.__name__} was not noticed")


def evidence(trial):
    return trial.job.events(), record.read_epochs(trial.job.folder), trial.verdicts


def findings(events, epochs, verdicts):
    return list(checker.check(events, epochs, verdicts, "P4"))


def first(events, kind, generation):
    return next(event for event in events
                if event["kind"] == kind and event["generation"] == generation)


def repeated_item(_, ledger):
    ledger.delivered[0] += 1


def delivery_after_done(_, ledger):
    ledger.last_delivery_ns = ledger.ended_ns + 1


def split_outcome(_, ledger):
    ledger.status = record.FAILED


def healthy_rank_named(events, _):
    first(events, "failed", 0)["lost"].append(1)


def lost_rank_not_named(events, _):
    first(events, "failed", 0)["lost"].clear()


def clashing_views(events, _):
    first(events, "member", 1)["launch_ranks"].append(1000)


DOCTORS = (("P1", repeated_item), ("P3", delivery_after_done), ("P6", split_outcome),
           ("P4", healthy_rank_named), ("P4", lost_rank_not_named), ("regroup", clashing_views))

# Unlike the others, these end their jobs and judge their records themselves.
SCENARIOS = (dropped_item, doctored_records)
