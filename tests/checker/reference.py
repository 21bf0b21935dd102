"""Whether one answer is right.

The stand-in's reference is the recorder's own, in numpy. A language model's is the same prompt's answer from a calm pool.
"""

import math

# What one hop may be off by, as a share of its output's norm: at most stage 1's bounds in crates/judge/docs/statistics.md, section 8.
NOISE = {"fp32": 2e-6, "tf32": 0.0031, "fp16": 0.0013, "fp16-acc16": 0.01, "bf16": 0.01}
# By stage, what is left of that in the answer. The bound falls to 0.55 of it by stage 8, while the stages that follow
# enlarge an error by 1.8, 1.6, 1.4, 1.3, 1.2, 1.1, 1.06 and 1 (medians, in the reference, on normal inputs).
CARRIED = [1.8, 1.44, 1.18, 1.0, 0.85, 0.73, 0.64, 0.55]
# Honest fp32 moves a log-probability by about 1e-5. Two tokens that are closer than this may come in either order.
NOISE_NATS = 1e-3
MOVED_NATS = 0.3


def is_right(record, request):
    if record["model"] == "stand-in":
        return excess(record, request) <= 1
    if not request["wishes"]:
        return has_the_same_tokens(record, request)
    return is_bit_for_bit(record, request) if request["wishes"]["exact"] else moved_by(record, request) <= MOVED_NATS


def excess(record, answer):
    """The answer's error as a multiple of its route's noise. Those who may have changed class get the widest."""
    classes = ["fp16-acc16" if name in record["reclassed"] else record["classes"].get(name, "fp16-acc16") for name in answer["route"]]
    # The gateway computes as `fp32` does.
    classes = ["fp32"] * len(CARRIED) if answer.get("served_by") == "gateway" else classes
    underflows = any(name.startswith("fp16") for name in classes) and "off_by_in_fp16" in answer
    return answer["off_by_in_fp16" if underflows else "off_by"] / sum(NOISE[name] * carried for name, carried in zip(classes, CARRIED))


def has_the_same_tokens(record, request):
    """Token for token what the calm pool gave, up to a tie, or to where the stream was broken off."""
    right = record["right"][request["prompt"]]
    if right["end"] != "done" or len(request["tokens"]) != len(request["logprobs"]):
        return False
    if request["end"] == "done" and len(request["tokens"]) != len(right["tokens"]):
        return False
    for token, logprob, due, due_logprob, margin in zip(request["tokens"], request["logprobs"], right["tokens"], right["logprobs"], right["margins"]):
        if abs(logprob - due_logprob) > NOISE_NATS or token != due:
            return token != due and max(margin, abs(logprob - due_logprob)) <= NOISE_NATS
    return request["text"] == right["text"] if request["end"] == "done" else len(request["tokens"]) <= len(right["tokens"])


def beside_the_reference(record, request):
    right = record["right"][request["prompt"]]["choices"]
    return [(choice, right[index]) for index, choice in request["choices"].items()]


def is_bit_for_bit(record, request):
    """Every token, its log-probability and those of its rivals, in every choice, to where the stream was broken off."""
    if request["end"] == "done":
        return request["choices"] == record["right"][request["prompt"]]["choices"]
    pairs = beside_the_reference(record, request)
    return all(got[key] == due[key][: len(got[key])] for got, due in pairs for key in ("tokens", "logprobs", "tops"))


def apart(p, q):
    """The KL divergence, the larger way round, of two lists of chances and of what each leaves over."""
    p, q = (each + [max(1 - sum(each), 1e-6)] for each in (p, q))
    return max(sum(a * math.log(a / b) for a, b in zip(*pair)) for pair in ((p, q), (q, p)))


def divergence(ours, theirs):
    """At most the true divergence, since only the likeliest tokens are listed. Only ASCII names one token for sure."""
    shared = [token for token in ours.keys() & theirs.keys() if token.isascii()]
    bounds = [apart(*([math.exp(top[token]) for token in shared] for top in (ours, theirs)))]
    for one, other in ((ours, theirs), (theirs, ours)):
        # An unlisted token is no likelier than any listed one, save a sampled pick.
        unlisted = sorted(other.values())[:2][-1]
        lost = [token for token in one if token.isascii() and one[token] > other.get(token, unlisted)]
        bounds.append(apart([math.exp(one[token]) for token in lost], [math.exp(other.get(token, unlisted)) for token in lost]))
    return max(bounds)


def moved_by(record, request):
    """Up to the first token that differs, after which the two have different pasts."""
    worst = 0
    for got, due in beside_the_reference(record, request):
        for token, top, due_token, due_top in zip(got["tokens"], got["tops"], due["tokens"], due["tops"]):
            worst = max(worst, divergence(top, due_top))
            if token != due_token:
                break
    return worst
