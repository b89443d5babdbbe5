"""One process's life: phase after phase, with a regroup after each failure."""

import traceback

import relay

import clock
import phases
from diary import Diary

ROUNDS_BETWEEN_VOTES = 5


def run_generation(job, options, diary):
    """One process's life in one generation. Returns the failure that ended it, if any."""
    diary.note_membership(job)
    round_ = phases.Round(job, diary, options.seed)
    while True:
        round_.begin()
        is_time_up = False
        if round_.number % ROUNDS_BETWEEN_VOTES == 0:
            # Every planted round is played, however short the soak.
            has_more_plants = options.plant and round_.number < phases.PLANTED_COUNTER_ROUND
            is_time_up = phases.vote(round_, clock.now() > options.until and not has_more_plants)
        elif not (options.plant and phases.run_planted_phase(round_)):
            phases.run_drawn_phase(round_)
        if (failure := round_.end()) or is_time_up:
            return failure


def run(options):
    diary = Diary(options.record, options.per_host)
    try:
        job = relay.Job.join()
        while failure := run_generation(job, options, diary):
            diary.note_failure(failure)
            diary.expect(job.failure is not None, "the job fails with its epoch")
            job = job.regroup()
        diary.note("leaving")
    except relay.NotAdmitted as error:
        diary.note("unadmitted", error)
    except relay.RegroupRefused as error:
        diary.note("refused", error)
        return 3
    except Exception as error:
        diary.note("error", repr(error))
        traceback.print_exc()
        return 4
    return 0
