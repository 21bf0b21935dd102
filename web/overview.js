// The pool's page: whether answers are audited, who serves, and the verdicts.
import { badge, banner, card, h, note, number, p, tile, update, when } from "./dom.js";
import { atWork, pool, watch } from "./gateway.js";
import { mapCard } from "./map.js";
import { trafficCard } from "./traffic.js";

const VERDICTS_SHOWN = 200;

export function condition() {
  const { status } = pool;
  const is = (tone, word, title, words) => ({ tone, word, title, words });
  const unverified = (why) => is("warn", "Unverified", "Answers are not being audited", why);
  if (status === undefined) return is("plain", "Connecting", "Connecting…", "Asking the gateway.");
  if (status === null) {
    return is("bad", "Offline", "The gateway does not answer", "What is shown below may be out of date.");
  }
  const unserved = atWork().flatMap((serving, i) => (serving ? [] : [i + 1]));
  if (unserved.length) {
    const stages = unserved.length === status.stages ? "any stage" : `stage ${unserved.join(", ")}`;
    const why = `No volunteer is serving ${stages}. A request needs one at every stage.`;
    return is("bad", "Not serving", "The pool cannot answer requests", why);
  }
  if (!status.verification) return unverified("This pool runs with verification turned off.");
  if (!status.majority) {
    return unverified(
      "No majority of verifiers can be reached. Requests are still answered, and marked unverified. " +
        "Saved verdicts stand; new ones wait until the majority is back.",
    );
  }
  if (!status.auditing) {
    const why = status.auditors ? "The auditors are too few, or have fallen behind." : "No auditor can be reached.";
    return unverified(`${why} Requests are still answered, and marked unverified.`);
  }
  const how = "Trusted machines recompute a secret sample of every volunteer's work. A volunteer that " +
    "tampers is flagged, gets no more work, and its past answers are marked tainted.";
  return is("good", "Auditing", "Answers are being audited", how);
}

function tiles() {
  const { status, volunteers } = pool;
  const standing = (word) => volunteers?.filter((it) => it.standing === word && !it.flagged_as).length;
  const shown = (value) => (value === undefined ? "–" : number(value));
  return [
    tile(status ? (status.language_model ?? "The stand-in") : "–", status ? `the model, in ${status.stages} stages` : "the model", "model"),
    tile(shown(atWork()?.reduce((sum, online) => sum + online)), "volunteers online"),
    tile(shown(standing("flagged")), "flagged for tampering", standing("flagged") ? "bad" : ""),
    tile(shown(status?.auditors), `auditor${status?.auditors === 1 ? "" : "s"} up, to recompute work`, status?.auditors === 0 ? "warn" : ""),
    tile(status ? (status.majority ? "Yes" : "No") : "–", "most verifiers up, to save verdicts", status?.majority === false ? "warn" : ""),
  ];
}

function verdicts() {
  const row = ({ index, kind, volunteer, time_ms }) =>
    h("li", { "data-key": index }, h("a", { href: `#/verdicts/${index}` },
      h("span", { class: "note" }, `#${index}`),
      h("b", {}, volunteer),
      badge(kind === "flagged" ? "bad" : "plain", kind),
      time_ms && h("time", { class: "note" }, when(time_ms)),
    ));
  const latest = pool.verdicts.slice(-VERDICTS_SHOWN).reverse();
  return [
    !pool.status?.majority && note("The ledger cannot be read now, so this list may be behind."),
    pool.status?.majority && !latest.length && note("None so far. They appear here as they are saved."),
    latest.length > 0 && h("ol", { class: "verdicts" }, latest.map(row)),
    pool.verdicts.length > latest.length && note(`The latest ${VERDICTS_SHOWN} of ${number(pool.verdicts.length)}.`),
  ];
}

export function overview(signal) {
  const headline = h("div", { role: "status" });
  const figures = h("div", { class: "tiles" });
  const ledger = h("div", { class: "stack" });
  watch(["status", "volunteers"], signal, () => {
    const { tone, title, words } = condition();
    update(headline, banner(tone, title, p(words)));
  });
  watch(["status", "volunteers"], signal, () => figures.replaceChildren(...tiles()));
  watch(["status", "verdicts"], signal, () => update(ledger, verdicts()));
  return [headline, figures, h("div", { class: "overview" }, mapCard(signal), card("Verdicts", ledger)), trafficCard(signal)];
}
