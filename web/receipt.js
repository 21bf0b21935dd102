// What the pool says of an answer, kept up to date for as long as a page shows it.
//
// Invariants: a taint is never taken back. Any other status is shown only while the gateway's latest
// word on it is recent, and no later look-up has failed.
import { h } from "./dom.js";
import { call, pool, verdictOn, watch } from "./gateway.js";

// For each status of a receipt: a tone, a few words, and what they mean.
const MARKS = {
  audited: ["calm", "Sampled, not recomputed", "Trusted machines recompute a secret sample of every volunteer's work, and have caught nobody on this route. This answer itself may not have been in the sample."],
  checked: ["good", "Recomputed, and it passed", "Trusted machines redid every volunteer's part of this answer. Outside exact arithmetic, a close choice of words may still have been swayed."],
  tainted: ["bad", "Do not trust it", "A part of it was found wrong, or it went through a volunteer that was later caught."],
  unverified: ["warn", "Nobody can vouch for it", "It never ended, or sampling was down or was cut short, or a volunteer has yet to show its work."],
  expired: ["plain", "Too old to say", "The pool no longer has its details. Nobody on its first route has been caught, but who else worked on it is no longer known."],
  // The last two are the page's own.
  unknown: ["warn", "Do not rely on it for now", "The pool cannot say just now whether it is still to be trusted."],
  pending: ["plain", "Not confirmed yet", "The gateway is being asked whether it is still to be trusted."],
};
const GOOD = ["audited", "checked"];

// How long the gateway's word is shown for.
const FRESH_MS = 12_000;
// The time between two look-ups of one receipt. It is busy while it is young or being checked.
const PERIOD_MS = { busy: 700, inView: 3000, outOfView: 8000 };
const YOUNG_MS = 5000;
// All receipts share one pace, since a token allows only so many look-ups, and a browser so many connections.
const TICK_MS = 200;
const LOOK_UPS_AT_ONCE = 2;
const TOO_MANY_REST_MS = 1000;

const followed = new Set();
let restUntil = 0;

const pathOf = (id) => `v1/receipts/${encodeURIComponent(id)}`;
export const lookUp = (id) => call(pathOf(id), { as: "user" });
export const receiptLink = (id) => h("a", { class: "receipt", href: `#/answers/${encodeURIComponent(id)}`, title: "Look it up" }, id);

export function mark(status) {
  const [tone, words] = MARKS[status];
  return h("span", { class: `mark ${tone}` }, h("b", {}, words), h("code", {}, status));
}

// Times are by the date, which goes on while a laptop sleeps.
export class Receipt {
  // The gateway's latest word, in the form of a look-up.
  known;
  // Why the latest look-up failed, if it did.
  error;
  isLookingUp = false;
  #isTainted;
  #madeAt = Date.now();
  #heardAt = 0;
  #askedAt = 0;
  // Goes up when look-ups that are under way have been overtaken.
  #round = 0;
  #isAskingForCheck = false;
  #checkRefusal;
  #node;
  #onchange;
  #told;

  // `node` shows it, and `onchange` draws that. `route` and `isTainted` are what an earlier visit knew.
  constructor(id, { node, onchange, signal, route = [], isTainted = false }) {
    [this.id, this.route, this.#isTainted, this.#node, this.#onchange] = [id, route, isTainted, node, onchange];
    if (signal.aborted) return;
    followed.add(this);
    signal.addEventListener("abort", () => followed.delete(this));
  }

  get status() {
    // Verdicts come by a way of their own, which needs no token.
    if (this.#isTainted || this.route.some(verdictOn)) return "tainted";
    if (this.#doubt) return "unknown";
    return Math.abs(Date.now() - this.#heardAt) > FRESH_MS ? "pending" : this.known.status;
  }

  get #doubt() {
    if (this.error) return this.error.message;
    if (!GOOD.includes(this.known?.status)) return undefined;
    if (pool.status === null) return "the gateway does not answer";
    if (pool.status?.majority === false) return "no majority of verifiers can be reached";
  }

  get canBeChecked() {
    return ["audited", "unverified"].includes(this.status);
  }

  get isChecking() {
    return this.#isAskingForCheck || this.known?.check?.state === "running";
  }

  // Why a check that was asked for has not been made.
  get checkTrouble() {
    return this.isChecking || ["checked", "tainted"].includes(this.status) ? undefined : (this.#checkRefusal ?? this.known?.check?.reason);
  }

  // Its status as a tone, a title, and words about this very answer.
  describe() {
    const [tone, title, words] = MARKS[this.status];
    return { tone, title, words: this.#particulars() ?? words };
  }

  #particulars() {
    const { status, known } = this;
    const caught = this.route.filter(verdictOn);
    if (caught.length) {
      const link = h("a", { href: `#/verdicts/${verdictOn(caught[0]).index}` }, "See the evidence");
      return [`It went through ${caught.join(" and ")}, since caught cheating. That taints all its answers, even earlier ones. `, link];
    }
    if (status === "unknown") return `${MARKS.unknown[2]} Its receipt cannot be looked up: ${this.#doubt}.`;
    if (!GOOD.includes(status)) return undefined;
    if (known.served_by && !this.route.length) return "The gateway computed this answer itself. It was private, or else volunteers worked on a secret test in its place.";
    if (status === "checked" && known.exact) return "Trusted machines redid all of it in exact arithmetic, and got the same bits. No volunteer can have swayed a word.";
  }

  // Takes the `hearthmesh` of an answer's last chunk.
  handOver({ integrity, route, served_by, exact }) {
    this.#round++;
    this.#madeAt = this.#askedAt = Date.now();
    this.#hear({ status: integrity, route: route.split(",").filter(Boolean), served_by, exact }, Date.now());
    this.tell();
  }

  async check() {
    if (this.isChecking) return;
    [this.#isAskingForCheck, this.#checkRefusal] = [true, undefined];
    this.tell();
    const askedAt = Date.now();
    try {
      const known = await call(`${pathOf(this.id)}/check`, { as: "user", method: "POST" });
      // Without a majority the check goes ahead, but the reply has no status.
      if (known.status) this.#hear(known, askedAt);
    } catch (error) {
      this.#isTainted ||= error.warning === "tainted";
      this.#checkRefusal = error.message;
    }
    this.#round++;
    this.#isAskingForCheck = false;
    this.hurry();
  }

  // Something has happened that may have changed its status.
  hurry() {
    this.#askedAt = 0;
    this.tell();
  }

  // 1 or more once a look-up is due. Out of view it stays below 2, so a long chat cannot starve those in view.
  get urgency() {
    if (this.isLookingUp || (this.known?.status === "tainted" && this.known.time_ms)) return 0;
    const { top, bottom } = this.#node.getBoundingClientRect();
    const isInView = bottom > 0 && top < innerHeight;
    const isBusy = this.isChecking || Date.now() - this.#madeAt < YOUNG_MS;
    const periods = Math.abs(Date.now() - this.#askedAt) / PERIOD_MS[!isInView ? "outOfView" : isBusy ? "busy" : "inView"];
    return isInView || periods < 1 ? periods : 2 - 1 / periods;
  }

  async refresh() {
    const [round, askedAt] = [this.#round, Date.now()];
    [this.isLookingUp, this.#askedAt] = [true, askedAt];
    try {
      const known = await lookUp(this.id);
      if (round === this.#round || known.status === "tainted") this.#hear(known, askedAt);
    } catch (error) {
      this.#isTainted ||= error.warning === "tainted";
      if (error.status === 429) [restUntil, this.#askedAt] = [Date.now() + TOO_MANY_REST_MS, 0];
      else if (round === this.#round) this.error = error;
    }
    this.isLookingUp = false;
    this.tell();
  }

  #hear(known, at) {
    [this.known, this.error, this.#heardAt] = [known, undefined, at];
    this.#isTainted ||= known.status === "tainted";
    // A receipt holds only the first route, so a gateway that has forgotten the answer names fewer.
    if (known.route.length >= this.route.length) this.route = known.route;
  }

  // Calls `onchange` if there is anything new to show.
  tell() {
    const { status, route, known, isChecking, checkTrouble } = this;
    const facts = JSON.stringify([status, route, route.filter(verdictOn), known, isChecking, checkTrouble, this.#doubt]);
    if (facts === this.#told) return;
    this.#told = facts;
    this.#onchange();
  }
}

function tick() {
  const all = [...followed];
  all.forEach((receipt) => receipt.tell());
  if (document.hidden || Date.now() < restUntil || all.filter((it) => it.isLookingUp).length >= LOOK_UPS_AT_ONCE) return;
  const [urgency, first] = all.map((it) => [it.urgency, it]).sort(([a], [b]) => b - a)[0] ?? [];
  if (urgency >= 1) first.refresh();
}

const hurryAll = () => followed.forEach((receipt) => receipt.hurry());
let footing;
watch(["status", "verdicts"], undefined, () => {
  const before = footing;
  footing = `${pool.status?.majority} ${pool.status?.auditing} ${pool.verdicts.length}`;
  if (footing !== before) hurryAll();
});
addEventListener("token", hurryAll);
document.addEventListener("visibilitychange", tick);
setInterval(tick, TICK_MS);
