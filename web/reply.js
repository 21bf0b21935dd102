// One answer on the chat page: its text as it comes, its route, and how far to trust it.
// The text is a volunteer's work, and only ever goes into the page as text.
import { h, note, number, p } from "./dom.js";
import { call, pause, pool, stageOf, tokenOf, verdictOn, watch } from "./gateway.js";

// For each status of a receipt: a tone, a few words, and what they mean.
export const MARKS = {
  audited: ["calm", "Sampled, not recomputed", "Trusted machines recompute a secret sample of every volunteer's work, and have caught nobody on this route. This answer itself may not have been in the sample."],
  checked: ["good", "Recomputed, and it passed", "Trusted machines redid every volunteer's part of this answer. Outside exact arithmetic, a close choice of words may still have been swayed."],
  tainted: ["bad", "Do not trust it", "A part of it was found wrong, or it went through a volunteer that was later caught."],
  unverified: ["warn", "Nobody can vouch for it", "Sampling was down or was cut short, or a volunteer has yet to show its work."],
  expired: ["plain", "Too old to say", "The pool no longer has its details. Nobody on its route has been caught."],
  // The page's own, while a receipt cannot be looked up.
  unknown: ["warn", "Do not rely on it for now", "The gateway has not said whether it is still to be trusted."],
};
// A receipt is looked up often while its answer is young or being checked, and at every verdict.
const LOOK_MS = { least: 700, most: 30_000, shareOfAge: 0.05 };

// The chunks of a streamed answer. To stop reading them is to hang up.
export async function* chunks(request, signal, path = "v1/chat/completions") {
  const hangUp = new AbortController();
  const body = JSON.stringify({ model: "hearthmesh", stream: true, temperature: 0, ...request });
  const headers = { Authorization: `Bearer ${tokenOf("user")}`, "Content-Type": "application/json" };
  const options = { method: "POST", headers, body, signal: AbortSignal.any([hangUp.signal, signal]) };
  try {
    const response = await fetch(path, options);
    if (!response.ok) throw new Error(await response.json().then(({ error }) => error.message ?? error));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = ""; ; ) {
      const { value, done } = await reader.read();
      if (done) throw new Error("the answer broke off");
      const lines = (unread + value).split("\n");
      unread = lines.pop();
      for (const data of lines.filter((line) => line.startsWith("data:")).map((line) => line.slice(5).trim())) {
        if (data === "[DONE]") return;
        const chunk = JSON.parse(data);
        if (chunk.error) throw new Error(chunk.error.message);
        yield chunk;
      }
    }
  } finally {
    hangUp.abort();
  }
}

export const lookUp = (receipt) => call(`v1/receipts/${encodeURIComponent(receipt)}`, { token: tokenOf("user") });

export function mark(status) {
  const [tone, words] = MARKS[status];
  return h("span", { class: `mark ${tone}` }, h("b", {}, words), h("code", {}, status));
}

export class Reply {
  text = "";
  // Words to put under some names on the route.
  labels = {};
  route = [];
  #parts = {
    text: h("p", { class: "said" }),
    route: h("ol", { class: "pipeline", "aria-label": "The volunteers that made this answer, stage by stage" }),
    trust: h("div", { class: "trust", role: "status" }),
    actions: h("div", { class: "actions" }),
  };
  #check = h("button", { class: "quiet", hidden: "", onclick: () => this.check() }, "Check this answer");
  #pace = h("span", { class: "note" });
  #drawn = {};
  #receipt;
  #known;
  #isExact = false;
  #trouble;
  #lookUpError;
  #isAsking = false;
  #wake = () => {};

  constructor(title) {
    this.#parts.actions.append(this.#check, this.#pace);
    const { text, ...about } = this.#parts;
    this.node = h("article", { class: "reply live" }, title && h("h3", {}, title), text, h("footer", {}, Object.values(about)));
    this.#draw();
  }

  get status() {
    const said = this.#known?.status;
    if (!said || said === "tainted") return said;
    // Verdicts come by a way of their own, which needs no token.
    if (this.route.some(verdictOn)) return "tainted";
    return this.#lookUpError ? "unknown" : said;
  }

  offer(label, title, onclick) {
    this.#pace.before(h("button", { class: "quiet", title, onclick }, label));
  }

  // Puts a remark at this point of the text.
  remark(words) {
    this.#parts.text.append(h("span", { class: "remark" }, words));
  }

  // Shows `stream` to its end. Says whether it came whole.
  async play(stream, onToken) {
    let [tokens, firstMs, isWhole] = [0, 0, true];
    try {
      for await (const { id, choices: [choice], hearthmesh } of stream) {
        if (!this.#receipt) {
          [this.#receipt, firstMs] = [id, performance.now()];
          this.#follow();
        }
        const words = choice?.delta.content ?? "";
        this.text += words;
        this.#parts.text.append(words, choice?.finish_reason === "length" ? " …" : "");
        if (hearthmesh) {
          [this.route, this.#isExact] = [hearthmesh.route.split(",").filter(Boolean), hearthmesh.exact];
          this.#known = { status: hearthmesh.integrity, served_by: hearthmesh.served_by };
          this.#lookUpError = undefined;
        } else {
          await onToken?.(++tokens);
        }
      }
    } catch (error) {
      isWhole = false;
      if (error.name === "AbortError") this.remark("stopped");
      else this.#parts.text.append(h("span", { class: "alert bad", role: "alert" }, `No luck: ${error.message}.`));
    }
    if (isWhole && tokens > 1) this.#pace.append(`${number(Math.round(((tokens - 1) * 1e3) / (performance.now() - firstMs)))} tokens a second`);
    this.node.classList.remove("live");
    this.#draw();
    return isWhole;
  }

  async check() {
    this.#trouble = undefined;
    this.#known = { ...this.#known, check: { state: "running" } };
    this.#isAsking = true;
    this.#draw();
    const request = call(`v1/receipts/${encodeURIComponent(this.#receipt)}/check`, { token: tokenOf("user"), method: "POST" });
    await request.catch((error) => (this.#trouble = error.message));
    this.#isAsking = false;
    this.#wake();
  }

  async #follow() {
    const began = performance.now();
    watch(["verdicts"], undefined, () => {
      this.#draw();
      this.#wake();
    });
    for (;;) {
      const [wasLive, woken] = [this.#isLive, new Promise((wake) => (this.#wake = wake))];
      const { known, error } = await lookUp(this.#receipt).then((known) => ({ known }), (error) => ({ error }));
      // What was true in mid-answer, or before a check was asked for, is no news.
      if (wasLive === this.#isLive && !this.#isAsking) {
        this.#lookUpError = error && !wasLive ? error.message || "no reason was given" : undefined;
        if (known) [this.#known, this.route] = [known, known.route.length >= this.route.length ? known.route : this.route];
        this.#draw();
      }
      const { least, most, shareOfAge } = LOOK_MS;
      const waitMs = this.#known?.check?.state === "running" ? 0 : Math.min(most, (performance.now() - began) * shareOfAge);
      await Promise.race([pause(Math.max(least, waitMs)), woken]);
    }
  }

  get #isLive() {
    return this.node.classList.contains("live");
  }

  #draw() {
    const { check, current } = this.#known ?? {};
    const isChecking = check?.state === "running";
    const status = this.#isLive ? undefined : this.status;
    const caught = this.route.filter(verdictOn);
    this.#redraw("route", [this.route, this.#isLive, caught, this.labels, pool.status?.stages], () => this.#stages());
    this.#redraw("trust", [this.#isLive, status, check, current, caught, this.#trouble, this.#lookUpError], () => {
      if (!status) return this.#isLive ? [note("Volunteers are working on it…")] : [];
      const why = this.#trouble ?? check?.reason;
      return [
        mark(status),
        p(this.#meaning(status, caught)),
        current === false && status !== "tainted" && note("Verdicts cannot be read just now, so a recent one may be missing."),
        why && h("p", { class: "alert warn" }, `It could not be checked: ${why}.`),
      ];
    });
    this.node.dataset.status = status ?? "";
    this.#check.hidden = !["audited", "unverified"].includes(status);
    Object.assign(this.#check, { disabled: isChecking, textContent: isChecking ? "Recomputing…" : "Check this answer" });
  }

  // Only what has changed, so that a selection or a pointer is not disturbed.
  #redraw(part, facts, make) {
    if (this.#drawn[part] === JSON.stringify(facts)) return;
    this.#drawn[part] = JSON.stringify(facts);
    this.#parts[part].replaceChildren(...make().filter(Boolean));
  }

  #meaning(status, caught) {
    if (status === "tainted" && caught.length) {
      const link = h("a", { href: `#/verdicts/${verdictOn(caught[0]).index}` }, "See the evidence");
      return [`It went through ${caught.join(" and ")}, since caught cheating. That taints all its answers, even earlier ones. `, link];
    }
    if (status === "unknown") return `${MARKS.unknown[2]} Its receipt cannot be looked up: ${this.#lookUpError}.`;
    if (this.#known?.served_by && !this.route.length) return "The gateway computed this answer itself, while volunteers worked on a secret test in its place.";
    if (status === "checked" && (this.#isExact || this.#known.exact)) return "Trusted machines redid all of it in exact arithmetic, and got the same bits. No volunteer can have swayed a word.";
    return MARKS[status][2];
  }

  // Where a stage has two names, the second took over in mid-answer.
  #stages() {
    const stop = (name, place, all) => {
      const label = verdictOn(name) ? "caught" : (this.labels[name] ?? (place > 0 && "took over"));
      const tone = verdictOn(name) || this.labels[name] ? "bad" : place < all.length - 1 ? "plain" : "";
      return h("a", { class: `stop ${tone}`, href: `#/volunteers/${name}` }, name, label && h("small", {}, label));
    };
    if (!this.route.length && !this.#isLive) return [];
    return Array.from({ length: pool.status?.stages ?? stageOf(this.route.at(-1) ?? "s0") }, (_, i) => {
      const names = [...new Set(this.route.filter((name) => stageOf(name) === i + 1))];
      const item = h("li", {}, names.length ? names.map(stop) : h("span", { class: "stop plain" }, "···"));
      item.style.setProperty("--place", i);
      return item;
    });
  }
}
