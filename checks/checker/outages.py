"""Promise 4."""

from checker.finding import Finding, answers, when
from checker.overload import without_fair_refusals
from checker.timeline import GRACE_S, Timeline, within

MARKED_WITHIN_S = 2
LEAST_SHARE = 0.999


def latest_audited(record, stretches_of):
    """The longest time from a loss to an `audited` answer, and the moments of those that were too late."""
    lost = {gateway: stretches_of(gateway) for gateway in Timeline(record).gateways}
    during = [(a, a["done"] - start) for a in answers(record) for start, end in lost[a["gateway"]] if start <= a["done"] < end]
    delays = [(delay_s, answer["done"]) for answer, delay_s in during if answer["integrity"] == "audited"]
    if any(delay_s > MARKED_WITHIN_S for _, delay_s in during):
        late = [done for delay_s, done in delays if delay_s > MARKED_WITHIN_S]
        yield f"latest {max([(0, 0), *delays])[0]:.2f} s, of {len(during)} answers{when(record, late)}", not late


def marked_in_time(record):
    timeline = Timeline(record)
    for outcome in latest_audited(record, timeline.dark):
        yield Finding("4 unverified 2 s after the majority is lost", *outcome)
    for outcome in latest_audited(record, timeline.without_auditor):
        yield Finding("+ unverified 2 s after the auditors are lost", *outcome)


def never_guessed(record):
    timeline = Timeline(record)
    dark = {reader: timeline.dark(reader) for reader in timeline.verifiers + timeline.gateways}
    # A verifier that is cut off may take longer to refuse than the cut lasts, so only whole reads count.
    during = [read for read in record["reads"] if within(dark[read["reader"]], read["sent"], read["done"])]
    guessed = [read["sent"] for read in during if read["verdicts"] is not None]
    if during:
        yield Finding("4 no read succeeds without a majority", f"{len(guessed)} of {len(during)}{when(record, guessed)}", not guessed)


def inference_goes_on(record):
    timeline = Timeline(record)
    dark = {gateway: timeline.dark(gateway) for gateway in timeline.gateways}
    running = {gateway: timeline.running(gateway) for gateway in timeline.gateways}
    during = [
        request
        for request in without_fair_refusals(record, record["requests"])
        if within(dark[request["gateway"]], request["sent"], request["sent"])
        and within(running[request["gateway"]], request["sent"], request["done"], GRACE_S)
    ]
    failed = [request["sent"] for request in during if request["status"] != 200]
    if during:
        slowest_s = max(request["done"] - request["sent"] for request in during)
        figure = f"{len(failed)} of {len(during)} failed{when(record, failed)}, slowest {slowest_s:.1f} s"
        yield Finding("4 inference goes on without a majority", figure, len(failed) <= (1 - LEAST_SHARE) * len(during))


def audited_again(record):
    timeline = Timeline(record)
    sound = {gateway: timeline.sound(gateway) for gateway in timeline.gateways}
    calm = [answer for answer in answers(record) if within(sound[answer["gateway"]], answer["sent"], answer["done"], GRACE_S)]
    unverified = [answer["sent"] for answer in calm if answer["integrity"] != "audited"]
    if calm:
        share = 1 - len(unverified) / len(calm)
        yield Finding("4 99.9% audited from 5 s after", f"{share:.3%} of {len(calm)}{when(record, unverified)}", share >= LEAST_SHARE)
