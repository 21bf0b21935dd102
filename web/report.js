// The page that `drill` and `simulate` write beside their report, which is embedded in it.
import { badge, banner, card, count, h, note, number, p, table, tile } from "./dom.js";
import { plot } from "./plot.js";

const PROMISES = {
  no_false_blame: "1. No honest volunteer is flagged",
  detection: "2. A cheater is flagged within 2,000 requests",
  saved_verdicts: "3. Saved verdicts never disappear, revert or change order",
  no_majority: "4. Without a majority, answers go on, marked unverified",
  canary_secrecy: "5. Canaries cannot be told from real requests",
};
const DEADLINE_REQUESTS = 2000;
const ROWS_SHOWN = 200;

const words = (key) => key.replaceAll("_", " ");
const sum = (runs, of) => runs.reduce((total, run) => total + of(run), 0);
const orDash = (value) => (value == null ? "–" : number(value));
const outcomes = (run) => ({ ...run.promises, ...run.also_promised });
const passed = (run) => !Object.values(outcomes(run)).includes(false) && run.requests.wrong === 0;

function longTable(heads, rows) {
  const cut = rows.length > ROWS_SHOWN;
  return [table(heads, rows.slice(0, ROWS_SHOWN)), cut && note(`The first ${ROWS_SHOWN} of ${number(rows.length)}.`)];
}

function setAside({ canary_auc_judged: judged, canary_auc_with_popular_repeats: whole, popular_repeats_share: share }) {
  if (judged == null || whole == null) return null;
  return note(`Promise 5 rests on an AUC of ${judged.toFixed(3)}, where 0.5 is guessing. With content and repeats, which are not ` +
    `promised, it is ${whole.toFixed(3)}: ${number(100 * share)}% of requests repeat a popular input, and no canary does.`);
}

function promises(runs) {
  const keys = new Set([...Object.keys(PROMISES), ...runs.flatMap((run) => Object.keys(outcomes(run)))]);
  const row = (key) => {
    const [held, broken] = [true, false].map((value) => runs.filter((run) => outcomes(run)[key] === value).length);
    const share = (n) => (runs.length > 1 ? ` in ${number(n)} of ${number(held + broken)} tested` : "");
    const untested = badge("plain", "not put to the test");
    const result = broken ? badge("bad", `broken${share(broken)}`) : held ? badge("good", `held${share(held)}`) : untested;
    return [result, PROMISES[key] ?? words(key)];
  };
  const rows = [...keys].map(row);
  const five = rows.splice(0, Object.keys(PROMISES).length);
  return h("div", { class: "halves" },
    card("The five promises", table(["Result", "Promise"], five), setAside(runs[0].figures)),
    rows.length > 0 && card("Also checked", h("div", { class: "tall" }, table(["Result", "Check"], rows))),
  );
}

function totals(runs) {
  const requests = (key) => sum(runs, (run) => run.requests[key]);
  const worst = (key, wait = "latency_ms") => `${number(runs.reduce((most, run) => Math.max(most, run[wait][key]), 0))} ms`;
  const [served, recomputed] = ["served", "recomputed_by_trusted"].map((key) => sum(runs, (run) => run.hops[key]));
  const blamed = sum(runs, (run) => run.honest_flagged.length);
  const ofRuns = runs.length > 1 ? ", worst run" : "";
  return h("div", { class: "tiles" },
    tile(number(requests("answered")), `answered, of ${number(requests("sent"))} sent`),
    tile(number(requests("wrong")), "wrong on honest routes", requests("wrong") ? "bad" : ""),
    tile(number(blamed), "honest volunteers flagged", blamed ? "bad" : ""),
    ...(runs[0].tokens
      ? [tile(worst("p99", "first_token_ms"), `first token, p99${ofRuns}`), tile(worst("p99", "token_gap_ms"), `between tokens, p99${ofRuns}`)]
      : [tile(worst("p50"), `median wait${ofRuns}`), tile(worst("p99"), `99th percentile${ofRuns}`)]),
    tile(served ? `${number((100 * recomputed) / served)}%` : "–", "of hops recomputed"),
  );
}

function timelines({ timeline, faults, cheaters }) {
  const points = (of) => timeline.map((second, at) => [at, of(second)]);
  const until = (fault) => Math.min(timeline.length, fault.at_s + (fault.for_s ?? Infinity));
  const verdicts = cheaters.flatMap((cheater) => cheater.flagged_at_s ?? []);
  const shared = {
    x: { label: "seconds", whole: true },
    bands: [
      ...faults.map((fault) => ({ from: fault.at_s, to: until(fault), name: "a fault (shaded)", tone: "plain" })),
      ...verdicts.map((at) => ({ from: at, to: at, name: "a verdict (upright)", tone: "bad" })),
    ],
  };
  const line = (name, tone, of) => ({ name, tone, kind: "line", points: points(of) });
  const waits = (name, tone) => {
    const all = line(name, tone, (second) => second.latency_ms[name]);
    return { ...all, points: all.points.filter(([at]) => timeline[at].sent) };
  };
  const requests = [["sent", "calm"], ["unverified", "warn"], ["failed", "bad"]].map(([key, tone]) =>
    line(key, tone, (second) => second[key]),
  );
  return h("div", { class: "halves" },
    card("Requests", plot({ ...shared, y: { label: "requests a second", whole: true }, series: requests })),
    card("Waits",
      plot({ ...shared, y: { label: "ms; a failed request is off the top", log: true }, series: [waits("p50", "calm"), waits("p99", "warn")] })),
  );
}

// The simulator keeps no timeline, so its runs are compared instead.
function byRun(runs) {
  const dots = (name, tone, of) => ({ name, tone, kind: "dots", points: runs.map((run, i) => [i + 1, of(run)]) });
  const x = { label: "run", whole: true };
  const wait = (name, tone) => dots(name, tone, (run) => run.latency_ms[name]);
  const share = (name, tone, of) => dots(name, tone, ({ requests }) => (100 * of(requests)) / (requests.sent || 1));
  const shares = [share("unverified", "warn", (n) => n.unverified), share("failed", "bad", (n) => n.sent - n.answered)];
  return h("div", { class: "halves" },
    card("Requests", plot({ x, y: { label: "% of those sent" }, series: shares })),
    card("Waits", plot({ x, y: { label: "ms, in virtual time" }, series: [wait("p50", "calm"), wait("p99", "warn")] })),
  );
}

function cheaters(runs) {
  const all = runs.flatMap((run) => run.cheaters);
  if (!all.length) return null;
  const delays = all.flatMap((cheater) => cheater.flagged_after_requests ?? []).sort((a, b) => a - b);
  const percent = (n) => (100 * n) / all.length;
  const steps = delays.flatMap((delay, i) => [[delay, percent(i)], [delay, percent(i + 1)]]);
  // The line goes no further than some cheater was followed.
  const followed = all.reduce((most, one) => Math.max(most, one.flagged_after_requests ?? one.carried), 0);
  const picture = plot({
    x: { label: "requests through the cheater", whole: true, to: DEADLINE_REQUESTS },
    y: { label: "% of cheaters flagged", to: 100 },
    series: [{ tone: "good", kind: "line", points: [[0, 0], ...steps, [followed, percent(delays.length)]] }],
    bands: [{ from: DEADLINE_REQUESTS, to: Math.max(DEADLINE_REQUESTS, followed), name: "promise 2's limit", tone: "bad" }],
  });
  const row = (one) => [one.volunteer, one.attack, ...[one.carried, one.altered, one.flagged_after_requests, one.corrupt_answers].map(orDash)];
  const median = delays.length ? `, at the median after ${count(delays[delays.length >> 1], "request")}` : "";
  return h("div", { class: "halves" },
    card("Time to a verdict", p(`${number(delays.length)} of ${count(all.length, "cheater")} flagged${median}.`), picture),
    card("Cheaters", h("div", { class: "tall" },
      longTable(["Who", "Attack", "Carried", "Altered", "Flagged after", "Corrupt answers"], all.map(row)))),
  );
}

function faults(run, suffix) {
  const row = (one) => [
    number(one.at_s), orDash(one.for_s), one.do, one.target,
    `${number(one.failed_during)} of ${number(one.sent_during)}`,
    number(one.latency_before_ms.p99), number(one.latency_during_ms.p99), orDash(one.verdicts_resumed_after_s),
  ];
  const heads = ["At (s)", "For (s)", "Fault", "Target", "Requests failed", "p99 before (ms)", "p99 during (ms)", "Verdicts back after (s)"];
  return run.faults.length > 0 && card(`Faults${suffix}`, longTable(heads, run.faults.map(row)));
}

function costs({ cpu_s, peak_rss_mib, figures }, suffix) {
  const role = (name) => [name, number(cpu_s[name]), orDash(peak_rss_mib?.[name])];
  const further = Object.entries(figures).map(([key, value]) => [words(key), orDash(value)]);
  return h("div", { class: "halves" },
    cpu_s && card("Cost by role", table(["Role", "CPU (s)", "Largest process (MiB)"], Object.keys(cpu_s).map(role))),
    further.length > 0 && card(`Further figures${suffix}`, table(["Figure", "Value"], further)),
  );
}

function page({ title, report }) {
  const runs = report.runs ?? [report];
  const failed = runs.filter((run) => !passed(run));
  const detailed = failed[0] ?? runs[0];
  const suffix = runs.length > 1 ? `, in run ${runs.indexOf(detailed) + 1}` : "";
  const violations = runs.flatMap((run) => run.violations).slice(0, 20);
  document.title = title;
  return h("main", {},
    failed.length
      ? banner("bad", "A promise was broken", note(title), violations.map((line) => p(line)))
      : banner("good", "Every promise that was put to the test held", note(title)),
    totals(runs),
    promises(runs),
    report.runs ? byRun(runs) : timelines(report),
    cheaters(runs),
    faults(detailed, suffix),
    costs(detailed, suffix),
  );
}

document.body.append(page(JSON.parse(document.querySelector("#report").textContent)));
