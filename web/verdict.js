// One verdict: what the volunteer did, how sure the pool is, and how to check.
import { badge, banner, card, count, h, isInfinite, note, number, p, powerOfTen, table, when } from "./dom.js";
import { call, pool, stageOf } from "./gateway.js";
import { plot } from "./plot.js";

const REQUESTS_SHOWN = 8;
// A drift above this gets a logarithmic axis.
const LINEAR_DRIFT_MAX = 8;
const isHit = (summary) => summary.steps.length > 0;

function deed(summary) {
  const { steps, volunteer } = summary;
  if (!isHit(summary)) {
    return `${volunteer} stayed inside the noise bound, but on ${count(steps.length, "secret test input")} ` +
      "its errors kept pointing the same way. Rounding has no steady direction; a purposeful push has.";
  }
  const worst = Math.max(...steps.map((step) => step.drift));
  const size = isInfinite(worst)
    ? "At least one was not a finite number."
    : `The worst was off by ${number(worst)} times the most that honest ${summary.class} arithmetic can be.`;
  return `${volunteer} signed ${count(steps.length, "result")} that trusted machines recomputed, ` +
    `from the very input that it signed for, and found wrong. ${size}`;
}

function certainty({ steps, log10_threshold, false_blame_budget, class: hardware }) {
  const odds = powerOfTen(Math.floor(steps.at(-1).log10_e_value));
  return [
    p(`An honest ${hardware} machine would build up this much evidence with a chance below 1 in ${odds}. ` +
      `A verdict needs about 1 in ${powerOfTen(Math.round(log10_threshold))}, which keeps the chance that any ` +
      `honest volunteer of this pool is ever flagged below 1 in ${number(1 / false_blame_budget)}.`),
    note("That assumes that honest arithmetic stays inside the published noise bound. The verdict says " +
      "that this machine's results were wrong; it cannot tell tampering from broken hardware."),
  ];
}

function driftPlot(summary) {
  const { history, steps, baseline } = summary;
  const exhibits = steps.map((step, i) => [history.length + i + 1, step.drift]);
  const log = steps.some((step) => step.drift > LINEAR_DRIFT_MAX);
  return plot({
    x: { label: "latest checked hops, then the evidence", whole: true },
    y: { label: "drift, as a multiple of the noise bound", log },
    series: [
      { name: "inside the bound", tone: "calm", kind: "dots", points: history.map((drift, i) => [i + 1, drift]) },
      { name: "in evidence", tone: "bad", kind: "dots", points: exhibits },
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
    x: { label: isHit(summary) ? "wrong results found" : "test inputs", whole: true },
    y: { label: "odds against honest noise (e-value)", whole: true, format: (n) => powerOfTen(Math.round(n)) },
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
    y: { label: "drift, as a multiple of each one's noise bound", log: steps.some((step) => step.drift > LINEAR_DRIFT_MAX) },
    series: [
      { name: "other volunteers", tone: "calm", kind: "dots", points: points((hop) => !own(hop)) },
      { name: summary.volunteer, tone: "bad", kind: "dots", points: points(own) },
    ],
    rules: [{ y: 1, label: "the bound", tone: "warn" }],
  });
  const row = (step) => [
    step.is_canary ? "canary" : "a user's",
    h("div", { class: "route" }, step.route.map((hop) => badge(own(hop) ? "bad" : hop.level == null ? "plain" : "calm", hop.volunteer))),
    number(step.drift),
  ];
  return h("div", { class: "halves" },
    card("The hops around it", note("Each hop is recomputed from its own input, so a fault shows at its own stage and at no later one."), picture),
    card(steps.length < summary.steps.length ? "The last requests in evidence" : "The requests in evidence",
      table(["Request", "Route", "Drift"], steps.map(row)),
      note("Grey: no figure is published for that hop.")),
  );
}

function recheck(index, summary) {
  const file = `verdict-${index}.evidence`;
  const users = summary.steps.filter((step) => !step.is_canary).length;
  if (pool.status?.language_model) {
    return card("Checking it",
      p("A language model's evidence can show a user's conversation, so only an operator can fetch it:"),
      h("pre", {}, `curl -H "Authorization: Bearer $OPERATOR_TOKEN" -o ${file} ${new URL(`v1/verdicts/${index}/evidence`, location)}\n` +
        `hearthmesh evidence check ${file} --model model --pool pool.toml`));
  }
  return card("Check it yourself",
    p("Download ", h("a", { href: `v1/verdicts/${index}/evidence`, download: file }, "the evidence"), " and ",
      h("a", { href: "v1/pool.toml", download: "pool.toml" }, "the pool's public keys"), ". With the model, and no network:"),
    h("pre", {}, `hearthmesh evidence check ${file} --model model.safetensors --pool pool.toml`),
    note(`The file publishes ${count(summary.steps.length, "row")} of this stage's input and output, ` +
      (users ? `${users} of them from users' requests. It names no user.` : "all from canaries and none from a user.")),
  );
}

export async function verdict(_signal, index) {
  const summary = await call(`v1/verdicts/${index}`);
  const record = `Verdict ${index}, ${when(summary.time_ms)}. Before it, ${count(summary.clean_hops, "checked hop")} had been inside the noise bound.`;
  return [
    banner("bad", `${summary.volunteer} is flagged`, p(deed(summary)),
      p("It gets no more work, and every answer that went through it is tainted."), note(record)),
    card("How sure is this?", certainty(summary)),
    h("div", { class: "halves" },
      card("Its drift against its baseline and the bound", driftPlot(summary),
        note("Drift is how far a result is from the exact one. A baseline starts from its class's, and is learned from hops inside the bound.")),
      card("The evidence, growing to the verdict", evidencePlot(summary),
        isHit(summary) && note("However strong the odds, a verdict takes at least three, so that a stray glitch leads to nothing."))),
    hopsAround(summary),
    recheck(index, summary),
  ];
}
