"""Checks of what `--more wary` adds to a record, with an error to plant for each."""

from typing import Any

from agent_checks import UNSAVED
from customer_checks import Findings, History, Json, Plants
from rig import GATEWAYS

from checks import check


@check("R8 A10")
def the_checked_name_and_token_get_only_what_has_passed(h: History) -> Findings:
    """Whatever leaves is whole and the quiet pool's. Only an outage, or a verdict since, keeps it from saying `checked`."""
    for it in (it for it in h.requests if it.get("by") and it["choices"]):
        about = it["about"] or {}
        is_unsaved = UNSAVED in (about.get("check") or {}).get("reason", "")
        is_labelled = not about or about.get("exact") and (it["integrity"] in ("checked", "tainted") or is_unsaved)
        is_unseen = h.surely_lacks(it["gateway"], "auditor", it["began"], it["ended"])
        is_bad = it["wrong"] or it["end"] == "broke" or not is_labelled or is_unseen
        yield is_bad and f"{h.tell(it)} differs in {it['wrong']}: {about} {it['error']}"


@check("R16")
def an_exchange_checks_offline_and_fails_for_another_request(h: History) -> Findings:
    for it in h.proofs:
        request = h.requests[it["request"]]
        is_replaced = h.hurt([it["gateway"], request["gateway"]], request["began"] - 1, it["ended"], ("stolen",))
        yield (it["whole"] != 0 and not is_replaced or it["changed"] != 1) and f"{it} of {h.tell(request)}"


@check("A7")
def the_tokenizer_gives_a_prompts_own_tokens_and_its_text_back(h: History) -> Findings:
    for it in h.tokenizings:
        entry = h.catalogue[it["entry"]]
        if it["code"] == 200:
            yield (it["tokens"], it["text"]) != (entry["prompt_ids"], entry["body"]["prompt"]) and f"{it}"
        elif not h.hurt([it["gateway"]], it["began"] - 5, it["ended"]):
            yield not h.may_refuse(it["gateway"], it["began"], it["ended"]) and f"{it}"


def wary_plants(h: History) -> Plants:
    """As in plants.py."""
    call: dict[str, Any] = dict(gateway=GATEWAYS[0], began=h.closing + 80, ended=h.closing + 80, code=200)

    def hand_over(r: Json) -> None:
        it = r["requests"][next(it["id"] for it in h.finished if it["exact"] and it["integrity"] == "checked")]
        it["by"] = "name"
        it["choices"]["0"]["tokens"][0] += 1

    def miscount(r: Json) -> None:
        entry = next(at for at, it in enumerate(h.catalogue) if "prompt" in it["body"])
        r["tokenizings"].append(call | dict(entry=entry, tokens=[], text=h.catalogue[entry]["body"]["prompt"]))

    return {
        the_checked_name_and_token_get_only_what_has_passed: hand_over,
        an_exchange_checks_offline_and_fails_for_another_request: lambda r: r["proofs"].append(
            call | dict(request=0, whole=0, changed=0)
        ),
        the_tokenizer_gives_a_prompts_own_tokens_and_its_text_back: miscount,
    }
