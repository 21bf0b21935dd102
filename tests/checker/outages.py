"""Promise 4: without a majority, verdicts are delayed and never guessed, and inference goes on, marked unverified."""

import math

from checker.availability import without_fair_refusals
from checker.detection import ENOUGH_BAD_HOPS
from checker.finding import Finding, when
from checker.timeline import GRACE_S, MARKED_WITHIN_S, Timeline, within
from checker.views import answers, first_seen, waited_for, wants

LEAST_SHARE = 0.999
HITS_TO_CONVICT = 3
# So many bad hops in one outage count as a verdict earned.
HITS_ENOUGH = 9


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


def no_label_is_guessed(record):
    timeline = Timeline(record)
    dark = {gateway: timeline.dark(gateway) for gateway in timeline.gateways}
    during = [look for look in record["looks"] if within(dark[look["asked"]], look["sent"], look["done"])]
    guessed = [look["sent"] for look in during if look["code"] == 200]
    handed_over = [a for a in answers(record) if wants(a, "check") and within(dark[a["gateway"]], a["done"] - MARKED_WITHIN_S, a["done"])]
    guessed += [answer["done"] for answer in handed_over if answer["integrity"] == "checked"]
    if total := len(during) + len(handed_over):
        yield Finding("4 no label is shown without a majority", f"{len(guessed)} of {total}{when(record, guessed)}", not guessed)


def inference_goes_on(record):
    timeline = Timeline(record)
    dark = {gateway: timeline.dark(gateway) for gateway in timeline.gateways}
    running = {gateway: timeline.running(gateway) for gateway in timeline.gateways}
    during = [
        request
        for request in without_fair_refusals(record, waited_for(record))
        if within(dark[request["gateway"]], request["sent"], request["sent"])
        and within(running[request["gateway"]], request["sent"], request["done"], GRACE_S)
    ]
    failed = [request["sent"] for request in during if request["status"] != 200]
    if during:
        slowest_s = max(request["done"] - request["sent"] for request in during)
        figure = f"{len(failed)} of {len(during)} failed{when(record, failed)}, slowest {slowest_s:.1f} s"
        yield Finding("4 inference goes on without a majority", figure, len(failed) <= (1 - LEAST_SHARE) * len(during))


def delayed_not_dropped(record):
    """A gateway spares a suspect work during an outage, so it may never get to 93 bad hops.

    Fewer will do if its bad hops outside the outage, up to its verdict, are too few to convict it. A verdict that they
    may have earned shows nothing, but they do not excuse one that never came.
    """
    timeline, seen = Timeline(record), first_seen(record)
    dark = [timeline.dark(gateway) for gateway in timeline.gateways]

    def has_earned(name, hops):
        in_the_dark = [all(within(stretches, at_s, at_s) for stretches in dark) for at_s, beyond in hops if beyond and at_s < seen.get(name, math.inf)]
        others = in_the_dark.count(False)
        needed = HITS_TO_CONVICT if others == 0 else HITS_ENOUGH if others < HITS_TO_CONVICT or name not in seen else ENOUGH_BAD_HOPS
        return sum(in_the_dark) >= needed

    if earned := {name for name, cheater in record["cheaters"].items() if has_earned(name, cheater["hops"])}:
        dropped = sorted(earned - seen.keys())
        yield Finding("4 verdicts earned in an outage come", f"{len(dropped)} of {len(earned)} dropped {' '.join(dropped)}", not dropped)


def audited_again(record):
    """An answer that asked for a check is marked with that check's result instead."""
    timeline = Timeline(record)
    sound = {gateway: timeline.sound(gateway) for gateway in timeline.gateways}
    calm = [answer for answer in answers(record) if within(sound[answer["gateway"]], answer["sent"], answer["done"], GRACE_S)]
    calm = [answer for answer in calm if not wants(answer, "check")]
    unverified = [answer["sent"] for answer in calm if answer["integrity"] not in ("audited", "checked", "tainted")]
    if calm:
        share = 1 - len(unverified) / len(calm)
        yield Finding("4 99.9% audited from 5 s after", f"{share:.3%} of {len(calm)}{when(record, unverified)}", share >= LEAST_SHARE)


def every_reader_recovers(record):
    last = {read["reader"]: read for read in sorted(record["reads"], key=lambda read: read["sent"])}
    refusing = sorted(reader for reader, read in last.items() if read["verdicts"] is None)
    yield Finding("4 every reader resumes unaided", f"{len(refusing)} of {len(last)} refuse at the end {' '.join(refusing)}", not refusing if last else None)
