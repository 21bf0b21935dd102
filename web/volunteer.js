// One volunteer: its standing, uptime and what it has given for anyone, and its work and drift for an operator.
import { banner, card, h, note, number, p, tile, trouble, update } from "./dom.js";
import { call, pool, repeat, stageOf, stateOf, tokenOf, verdictOn, watch } from "./gateway.js";
import { plot } from "./plot.js";
import { tokenField } from "./token.js";

const REFRESH_MS = 1500;
const STANDINGS = {
  serving: ["good", "is serving", "It is enrolled and gets its share of work. No verdict blames it."],
  away: ["plain", "is away", "It left or went silent, which is no blame. It gets work again when it returns."],
  unreachable: ["warn", "is unreachable", "It is connected to the gateway, but other volunteers cannot dial it, so it gets no work. That is no blame. Its owner should check --advertise, the router's forwarding and the firewall."],
  revoked: ["plain", "was revoked", "The operator withdrew its invitation. No verdict blames it."],
  flagged: ["bad", "is flagged", "A saved verdict blames it. It gets no more work, and every answer that went through it is tainted."],
};

function headline(name, state, error, { moved_to: movedTo, flagged_as: accused } = {}) {
  const verdict = verdictOn(accused ?? name);
  if (error?.status === 404) return banner("warn", `No volunteer is named ${name}`, p(h("a", { href: "#/pool" }, "See who is in the pool")));
  if (state === "unknown") return banner("warn", `How ${name} stands is not known`, p(`It cannot be looked up just now: ${error?.message ?? "the gateway does not answer"}.`));
  if (state === "away" && movedTo) return banner("plain", `${name} has moved`, p(`The pool needed its machine in stage ${stageOf(movedTo)}, where it is `, h("a", { href: `#/volunteers/${movedTo}` }, movedTo), "."));
  const [tone, title, words] = STANDINGS[state];
  const link = verdict && p(h("a", { href: `#/verdicts/${verdict.index}` }, "See what it did, and the evidence"));
  return banner(tone, `${name} ${title}`, p(words), accused && p(`The verdict names ${accused}, which is the same machine.`), link);
}

function duration(s) {
  const [size, unit] = [[86400, "days"], [3600, "hours"], [60, "min"]].find(([size]) => s >= 2 * size) ?? [1, "s"];
  return `${number(Math.floor(s / size))} ${unit}`;
}

function tiles(known, state, work) {
  return [
    tile(`Stage ${stageOf(known.name)}`, `its kind of rounding is ${known.class}`),
    state !== "unknown" && (known.online ? tile(duration(known.uptime_s), "uptime") : tile("–", "not connected")),
    known.tokens !== undefined && tile(number(known.requests), "requests over its life, by its own count"),
    known.tokens !== undefined && tile(number(known.tokens), "tokens over its life"),
    known.tokens !== undefined && tile(duration(known.hours * 3600), "given over its life"),
    known.tokens === undefined && tile("–", "it has told no totals; a demo's volunteers keep none"),
    work && tile(number(work.hops), "requests worked on"),
    work && tile(number(work.clean_hops), "recomputed, and passed"),
    work && tile(number(work.hits), "recomputed, and failed", work.hits ? "bad" : ""),
  ];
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

export function volunteer(signal, name) {
  const [top, figures, picture] = [h("div", { role: "status" }), h("div", { class: "tiles" }), h("div", { class: "stack" })];
  const locked = h("label", { class: "token note" },
    "For operators only, since a volunteer must not learn when it is checked.",
    tokenField("operator", "An operator's token", signal));
  const [details, key] = [card("Its work, and its drift against its baseline", locked, picture), note()];
  // Each comes with the error of its latest reading.
  let known, knownError, work, workError, plotted;

  const draw = () => {
    const state = verdictOn(name) ? "flagged" : known ? stateOf(known) : "unknown";
    if (known || knownError || pool.status === null) update(top, headline(name, state, knownError, known));
    update(figures, known && tiles(known, state, work));
    update(key, known && ["Its public key: ", h("code", {}, known.key)]);
    [locked.hidden, details.hidden] = [Boolean(work), !known || state === "flagged"];
    const facts = JSON.stringify([work, workError?.message]);
    if (facts !== plotted) picture.replaceChildren(...(work ? drift(work) : workError ? [trouble(workError.message)] : []));
    plotted = facts;
  };
  watch(["status", "verdicts"], signal, draw);
  repeat(REFRESH_MS, signal, async () => {
    const unconfirmed = (error) => [known && { ...known, online: null }, error];
    [known, knownError] = await call(`v1/volunteers/${name}`).then((it) => [it], unconfirmed);
    draw();
  });
  repeat(REFRESH_MS, signal, async () => {
    [work, workError] = tokenOf("operator") ? await call(`v1/cases/${name}`, { as: "operator" }).then((it) => [it], (error) => [undefined, error]) : [];
    draw();
  });
  return [top, figures, details, key];
}
