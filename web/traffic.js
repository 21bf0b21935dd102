// What this gateway has served since the page was opened, from its metrics. They take an operator's
// token: whoever knew how many requests were users' could count the canaries.
import { card, h, note, number } from "./dom.js";
import { pause, pool, send, tokenOf } from "./gateway.js";
import { plot } from "./plot.js";
import { tokenField } from "./token.js";

const PERIOD_MS = 2000;
const SAMPLES_KEPT = 150;
// Each point is an average over so many periods.
const PERIODS_AVERAGED = 5;

const samples = [];
const news = new EventTarget();
let trouble;

function parse(text) {
  const all = (name) => [...text.matchAll(new RegExp(`^hearthmesh_${name}(?:\\{\\w+="(.*)"\\})? (.+)$`, "gm"))];
  const within = all("answer_seconds_bucket").map(([, limit, count]) => [Number(limit), Number(count)]);
  const failures = Number(all("requests_total").find(([, outcome]) => outcome === "failed")[2]);
  return { s: performance.now() / 1e3, within, failures, answers: within.at(-1)[1], tokens: Number(all("answer_tokens_total")[0][2]) };
}

// Plots that no longer move would pass for the last minute's.
function forget() {
  [samples.length, trouble] = [0, undefined];
  news.dispatchEvent(new Event("sample"));
}

export async function recordTraffic() {
  addEventListener("token", forget);
  for (; ; await pause(PERIOD_MS)) {
    if (!tokenOf("operator")) {
      forget();
      continue;
    }
    try {
      const response = await send("metrics", { as: "operator", signal: AbortSignal.timeout(2 * PERIOD_MS) });
      const sample = parse(await response.text());
      // A gateway that has restarted counts from zero.
      samples.splice(0, ["answers", "failures"].some((it) => sample[it] < samples.at(-1)?.[it]) ? Infinity : samples.length - SAMPLES_KEPT + 1);
      samples.push(sample);
      trouble = undefined;
    } catch (error) {
      trouble = error.message;
    }
    news.dispatchEvent(new Event("sample"));
  }
}

// The time within which `share` of the answers between two samples came, as Prometheus estimates it.
function quantile(share, from, to) {
  const rank = share * (to.answers - from.answers);
  let [low, below] = [0, 0];
  for (const [i, [high, total]] of to.within.entries()) {
    const count = total - from.within[i][1];
    if (rank > 0 && count >= rank) return Number.isFinite(high) ? low + ((high - low) * (rank - below)) / (count - below) : low;
    [low, below] = [high, count];
  }
}

function plots() {
  const now = samples.at(-1).s;
  const points = (figure) =>
    samples.slice(1).map((to, i) => [to.s - now, figure(samples[Math.max(0, i + 1 - PERIODS_AVERAGED)], to)]).filter(([, y]) => y !== undefined);
  const rate = (field) => points((from, to) => (to[field] - from[field]) / (to.s - from.s));
  const x = { label: "seconds ago", from: -60, to: 0, format: (s) => number(Math.abs(s)) };
  const one = (label, ...series) => plot({ x, y: { label }, height: 170, series: series.map((it) => ({ kind: it.points.length > 1 ? "line" : "dots", tone: "calm", ...it })) });
  const waits = (share) => points((from, to) => quantile(share, from, to));
  return [
    one("requests a second", { name: "answered", points: rate("answers") }, { name: "failed", tone: "bad", points: rate("failures") }),
    pool.status?.language_model && one("tokens a second", { points: rate("tokens") }),
    one("latency of a whole answer, in seconds", { name: "median", points: waits(0.5) }, { name: "slowest tenth", tone: "warn", points: waits(0.9) }),
  ].filter(Boolean);
}

export function trafficCard(signal) {
  const figures = h("div", { class: "thirds" });
  const remark = note();
  const locked = h("label", { class: "token note" },
    "For operators only, since a count of users' requests would give away the pool's secret test requests.",
    tokenField("operator", "An operator's token", signal));
  const draw = () => {
    locked.hidden = samples.length > 0 && !trouble;
    remark.textContent = trouble ? `No luck: ${trouble}.` : samples.length === 1 ? "Measuring…" : "";
    remark.hidden = !remark.textContent;
    // Old plots would pass for the last minute's.
    figures.replaceChildren(...(samples.length > 1 && !trouble ? plots() : []));
  };
  news.addEventListener("sample", draw, { signal });
  draw();
  return card("Traffic at this gateway", locked, remark, figures);
}
