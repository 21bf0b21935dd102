// One volunteer: its standing and uptime for anyone, and its work and drift for an operator.
import { banner, card, h, note, number, p, tile } from "./dom.js";
import { call, pause, stageOf, tokenOf, verdictOn } from "./gateway.js";
import { plot } from "./plot.js";
import { tokenField } from "./token.js";

const REFRESH_MS = 1500;
const STANDINGS = {
  serving: ["good", "is serving", "It is enrolled and gets its share of work. No verdict blames it."],
  away: ["plain", "is away", "It left or went silent, which is no blame. It gets work again when it returns."],
  revoked: ["plain", "was revoked", "The operator withdrew its invitation. No verdict blames it."],
  flagged: ["bad", "is flagged", "A saved verdict blames it. It gets no more work, and every answer that went through it is tainted."],
};

function headline({ name, standing, uptime_s }) {
  const verdict = verdictOn(name);
  const [tone, state, words] = STANDINGS[verdict ? "flagged" : standing === "serving" && uptime_s === null ? "away" : standing];
  const link = verdict && p(h("a", { href: `#/verdicts/${verdict.index}` }, "See what it did, and the evidence"));
  return banner(tone, `${name} ${state}`, p(words), link);
}

function duration(s) {
  const [size, unit] = [[86400, "days"], [3600, "hours"], [60, "min"]].find(([size]) => s >= 2 * size) ?? [1, "s"];
  return `${number(Math.floor(s / size))} ${unit}`;
}

function tiles(known, work) {
  return [
    tile(`Stage ${stageOf(known.name)}`, `its kind of rounding is ${known.class}`),
    tile(known.uptime_s === null ? "–" : duration(known.uptime_s), known.uptime_s === null ? "not connected" : "uptime"),
    work && tile(number(work.hops), "requests worked on"),
    work && tile(number(work.clean_hops), "recomputed, and passed"),
    work && tile(number(work.hits), "recomputed, and failed", work.hits ? "bad" : ""),
  ].filter(Boolean);
}

function drift({ history, baseline, quarantined }) {
  return [
    note("Drift is how far its results are from the exact ones. Honest rounding stays under the noise bound. The baseline starts at the noisiest honest machine's drift, and comes down to this one's own."),
    plot({
      x: { label: "its latest results that passed", whole: true, to: 10 },
      y: { label: "drift, as a multiple of the noise bound" },
      series: [{ tone: "calm", kind: "dots", points: history.map((level, i) => [i + 1, level]) }],
      rules: [{ y: 1, label: "the noise bound", tone: "warn" }, { y: baseline, label: "its baseline", tone: "good" }],
    }),
    quarantined && note("It is in quarantine: all its work is recomputed. That is no blame."),
  ].filter(Boolean);
}

export async function volunteer(signal, name) {
  const [top, figures, picture] = [h("div"), h("div", { class: "tiles" }), h("div", { class: "stack" })];
  const locked = h("label", { class: "token note" },
    "For operators only, since a volunteer must not learn when it is checked.",
    tokenField("operator", "An operator's token", signal));
  const details = card("Its work, and its drift against its baseline", locked, picture);
  let known, drawn;
  const refresh = async () => {
    known = await call(`v1/volunteers/${name}`);
    const token = tokenOf("operator");
    const work = token ? await call(`v1/cases/${name}`, { token }).catch(() => undefined) : undefined;
    figures.replaceChildren(...tiles(known, work));
    const state = JSON.stringify([known.standing, known.uptime_s === null, verdictOn(name), work]);
    if (state === drawn) return;
    drawn = state;
    top.replaceChildren(headline(known));
    [locked.hidden, details.hidden] = [Boolean(work), known.standing === "flagged"];
    picture.replaceChildren(...(work ? drift(work) : []));
  };
  await refresh();
  (async () => {
    while (await pause(REFRESH_MS), !signal.aborted) await refresh().catch(() => {});
  })();
  return [top, figures, details, note("Its public key: ", h("code", {}, known.key))];
}
