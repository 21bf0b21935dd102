// One volunteer's public standing.
import { banner, card, h, p, table } from "./dom.js";
import { call, stageOf, verdictOn, watch } from "./gateway.js";

const STANDINGS = {
  serving: ["good", "is serving", "It is enrolled and gets its share of work. No verdict blames it."],
  away: ["plain", "is away", "It left or went silent, which is no blame. It gets work again when it returns."],
  revoked: ["plain", "was revoked", "The operator withdrew its invitation. No verdict blames it."],
  flagged: ["bad", "is flagged", "A saved verdict blames it. It gets no more work, and every answer that went through it is tainted."],
};

export async function volunteer(signal, name) {
  const known = await call(`v1/volunteers/${name}`);
  const headline = h("div");
  watch(["verdicts"], signal, () => {
    const verdict = verdictOn(known.name);
    const [tone, state, words] = STANDINGS[verdict ? "flagged" : known.standing];
    const link = verdict && p(h("a", { href: `#/verdicts/${verdict.index}` }, "See what it did, and the evidence"));
    headline.replaceChildren(banner(tone, `${known.name} ${state}`, p(words), link));
  });
  const facts = [stageOf(known.name), known.class, h("code", {}, known.key)];
  return [headline, card("On record", table(["Stage", "Declared class", "Node key"], [facts]))];
}
