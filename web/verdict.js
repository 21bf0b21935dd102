// One verdict: what the volunteer did, how sure the pool is, and how to check.
import { badge, banner, card, count, h, isInfinite, note, number, p, powerOfTen, table, when } from "./dom.js";
import { call, stageOf, successive, tokenOf } from "./gateway.js";
import { plot } from "./plot.js";
import { tokenField } from "./token.js";

const REQUESTS_SHOWN = 8;
// A drift above this gets a logarithmic axis.
const LINEAR_DRIFT_MAX = 8;
const BLAMELESS = {
  stopped: ["is stopped, without blame", "Something went wrong with its work, but that proves nothing against it. All its work is now recomputed."],
  readmitted: ["is let back in", "It was flagged under another name, for results beyond the noise bound. The operator has invited it back, in exact arithmetic only."],
};
// An exact result has no noise bound. Its drift is 1 more than the number of its values that are wrong.
const isExact = (summary) => summary.grounds === "exact";

function deed(summary) {
  const { steps, volunteer } = summary;
  const worst = Math.max(...steps.map((step) => step.drift));
  const size = isExact(summary) ? "They were in exact arithmetic, where an honest machine gets every bit right."
    : isInfinite(worst) ? "At least one was not a finite number."
    : `The worst was off by ${number(worst)} times the most that honest rounding in ${summary.class} can explain.`;
  return `${volunteer} signed ${count(steps.length, "result")} that trusted machines recomputed, ` +
    `from the very input that it signed for, and found wrong. ${size}`;
}

function certainty(summary) {
  const { steps, log10_threshold, false_blame_budget } = summary;
  const odds = powerOfTen(Math.floor(steps.at(-1).log10_e_value));
  return [
    p(`An honest machine would build up this much evidence with a chance below 1 in ${odds}. ` +
      `A verdict needs about 1 in ${powerOfTen(Math.round(log10_threshold))} (later volunteers need more), which keeps the chance that any ` +
      `honest volunteer of this pool is ever flagged below 1 in ${number(1 / false_blame_budget)}.`),
    note(isExact(summary)
      ? "That assumes that a sound machine only rarely flips a bit. "
      : "That assumes that honest rounding stays inside the published noise bound. In case that is ever wrong, the operator can invite it back, in exact arithmetic only. ",
    "The verdict says that this machine's results were wrong; it cannot tell tampering from broken hardware."),
  ];
}

function exactPlot({ steps }) {
  return plot({
    x: { label: "wrong results found", whole: true },
    y: { label: "numbers that differ from the right ones" },
    series: [{ tone: "bad", kind: "dots", points: steps.map((step, i) => [i + 1, step.drift - 1]) }],
  });
}

function driftPlot(summary) {
  const { history, steps, baseline } = summary;
  const proofs = steps.map((step, i) => [history.length + i + 1, step.drift]);
  const log = steps.some((step) => step.drift > LINEAR_DRIFT_MAX);
  return plot({
    x: { label: "latest results, then the evidence", whole: true },
    y: { label: "drift, as a multiple of the noise bound", log },
    series: [
      { name: "inside the bound", tone: "calm", kind: "dots", points: history.map((drift, i) => [i + 1, drift]) },
      { name: "in evidence", tone: "bad", kind: "dots", points: proofs },
    ],
    rules: [
      { y: 1, label: `the bound for ${summary.class}`, tone: "warn" },
      { y: baseline, label: "its baseline", tone: "good" },
    ],
  });
}

function evidencePlot(summary) {
  const points = [[0, 0], ...summary.steps.map((step, i) => [i + 1, step.log10_e_value])];
  return plot({
    x: { label: "wrong results found", whole: true },
    y: { label: "odds against an honest machine", whole: true, format: (n) => powerOfTen(Math.round(n)) },
    series: [{ tone: "bad", kind: "dotted-line", points }],
    rules: [{ y: summary.log10_threshold, label: "threshold", tone: "warn" }],
  });
}

function hopsAround(summary) {
  const steps = summary.steps.slice(-REQUESTS_SHOWN);
  const own = ({ volunteer }) => volunteer === summary.volunteer;
  const drift = (step, hop) => (own(hop) ? step.drift : hop.level);
  const points = (keep) =>
    steps.flatMap((step) =>
      step.route.filter((hop) => keep(hop) && drift(step, hop) != null).map((hop) => [stageOf(hop.volunteer), drift(step, hop)]),
    );
  const picture = plot({
    x: { label: "stage", whole: true, from: 1, to: Math.max(2, ...steps.flatMap((step) => step.route.map((hop) => stageOf(hop.volunteer)))) },
    y: { label: "drift; honest work is at most 1", log: steps.some((step) => step.drift > LINEAR_DRIFT_MAX) },
    series: [
      { name: "other volunteers", tone: "calm", kind: "dots", points: points((hop) => !own(hop)) },
      { name: summary.volunteer, tone: "bad", kind: "dots", points: points(own) },
    ],
    rules: [{ y: 1, label: "the bound", tone: "warn" }],
  });
  const row = (step) => [
    when(step.time_ms),
    h("div", { class: "route" }, step.route.map((hop) => badge(own(hop) ? "bad" : hop.level == null ? "plain" : "calm", hop.volunteer))),
    number(step.drift),
  ];
  return h("div", { class: "halves" },
    card("The volunteers around it", note("Each one's result is recomputed from its own input, so a fault shows at its own stage and at no later one."), picture),
    card(steps.length < summary.steps.length ? "The last requests in evidence" : "The requests in evidence",
      table(["Found", "Route", "Drift"], steps.map(row)),
      note("Grey: no figure is shown for that volunteer.")),
  );
}

// The gateway's address, as one word of a shell. A link's author can add a user name to it, or a path that a proxy ignores.
function ownAddress() {
  const { origin, pathname } = new URL(".", location);
  const address = origin + pathname;
  return /^[\w:/.-]+$/.test(address) ? address : `'${address.replaceAll("'", "%27")}'`;
}

function recheck(index) {
  const fetch = (as) => h("pre", {}, `hearthmesh evidence fetch ${index} --from ${ownAddress()} ${as}`);
  return card("Checking it",
    p("The evidence can show what users sent, so only two may fetch it. The volunteer, beside its key file:"),
    fetch('--invitation "$INVITATION"'),
    p("Or an operator, beside the pool file:"), fetch('--token "$OPERATOR_TOKEN"'),
    p("That brings the stage's weights too. Then, with no network:"),
    h("pre", {}, `hearthmesh evidence check verdict-${index}/evidence --pool verdict-${index}/pool.toml`));
}

// An operator is told more. A token that the gateway does not take gets what anybody does.
const summaryOf = (index) => call(`v1/verdicts/${index}`, { as: /^[!-~]+$/.test(tokenOf("operator")) ? "operator" : undefined });

// Follows the operator's token as it is typed or removed.
function neighbours(summary, index, signal) {
  const [figures, latest] = [h("div", {}, hopsAround(summary)), successive(signal)];
  const field = h("label", { class: "token note" }, "Only operators see who else was audited.", tokenField("operator", "An operator's token", signal));
  const redraw = async () => {
    const asked = latest();
    const fresh = await summaryOf(index).catch(() => undefined);
    if (fresh && !asked.aborted) figures.replaceChildren(hopsAround(fresh));
  };
  addEventListener("token", redraw, { signal });
  return [figures, field];
}

export async function verdict(signal, index) {
  const summary = await summaryOf(index);
  const date = `Verdict ${index}, ${when(summary.time_ms)}.`;
  if (summary.kind in BLAMELESS) {
    const [state, words] = BLAMELESS[summary.kind];
    const page = h("a", { href: `#/volunteers/${summary.volunteer}` }, "See how it stands now");
    return [banner("plain", `${summary.volunteer} ${state}`, p(words), p(page), note(date))];
  }
  const record = `${date} Before it, ${count(summary.clean_hops, "result")} had passed.`;
  return [
    banner("bad", `${summary.volunteer} is flagged`, p(deed(summary)),
      p("It gets no more work, and every answer that went through it is tainted."), note(record)),
    card("How sure is this?", certainty(summary)),
    h("div", { class: "halves" },
      isExact(summary)
        ? card("How wrong it was", exactPlot(summary), note("For one token of each result. An honest machine has none."))
        : card("Its drift against its baseline and the bound", driftPlot(summary),
          note("Drift is how far a result is from the exact one. The noise bound is the most that honest rounding can explain, and the baseline is the drift expected of this volunteer: at first the noisiest honest machine's, and then its own.")),
      card("The evidence, growing to the verdict", evidencePlot(summary),
        note("However strong the odds, a verdict takes at least three, so that a stray glitch leads to nothing."))),
    ...neighbours(summary, index, signal),
    recheck(index),
  ];
}
