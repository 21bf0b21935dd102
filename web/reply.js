// One answer on the chat page: its text as it comes, its route, and how far to trust it.
import { h, note, number, p, trouble, update } from "./dom.js";
import { Refusal, pool, send, stageOf, verdictOn } from "./gateway.js";
import { asWritten, markdown } from "./markdown.js";
import { Receipt, mark, receiptLink } from "./receipt.js";

export const LEFT = "the page was left before the answer ended";
const COPIED_MS = 1500;
// A gateway that works sends something every 15 s, even while an answer waits.
const SILENCE_MAX_MS = 45_000;

// The chunks of a streamed answer. To stop reading them is to hang up.
export async function* chunks(request, signal, path = "v1/chat/completions") {
  const hangUp = new AbortController();
  const json = { model: "hearthmesh", stream: true, temperature: 0, ...request };
  const unlessSilent = (awaited) => {
    const timer = setTimeout(() => hangUp.abort(), SILENCE_MAX_MS);
    return awaited.finally(() => clearTimeout(timer));
  };
  try {
    const response = await unlessSilent(send(path, { as: "user", method: "POST", json, signal: AbortSignal.any([hangUp.signal, signal]) }));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = ""; ; ) {
      const { value, done } = await unlessSilent(reader.read()).catch(() => ({ done: true }));
      if (done) throw new Refusal("the answer broke off");
      const lines = (unread + value).split("\n");
      unread = lines.pop();
      for (const data of lines.filter((line) => line.startsWith("data:")).map((line) => line.slice(5).trim())) {
        if (data === "[DONE]") return;
        const chunk = JSON.parse(data);
        if (chunk.error) throw new Refusal(chunk.error.message, chunk.error);
        yield chunk;
      }
    }
  } catch (error) {
    signal.throwIfAborted();
    throw error;
  } finally {
    hangUp.abort();
  }
}

// Unlike `navigator.clipboard`, this works at a gateway with no TLS too.
function copy(text) {
  const fill = (event) => {
    event.clipboardData.setData("text/plain", text);
    event.preventDefault();
  };
  document.addEventListener("copy", fill);
  document.execCommand("copy");
  document.removeEventListener("copy", fill);
}

export class Reply {
  // Words to put under some names on the route.
  labels;
  // Gives the further buttons to show, each as `{ label, title, onclick }`.
  offers = () => [];
  #parts = {
    title: h("h3"),
    thinking: h("details", { class: "thinking" }),
    text: h("div", { class: "said" }),
    ending: h("div", { class: "ending" }),
    route: h("ol", { class: "pipeline", "aria-label": "The volunteers that made this answer, stage by stage" }),
    trust: h("div", { class: "trust", role: "status" }),
    receipt: h("p", { class: "note receipt-line" }),
    actions: h("div", { class: "actions" }),
  };
  // All that a reload keeps. `state` is "live", "whole", "stopped" or "failed", and then `failure` says why.
  // `caveat` says what the model was not shown. No volunteer works on one that `isPrivate`.
  #facts = { state: "live", text: "", thinking: "" };
  #remarks;
  // The label of the button that has just copied something.
  #copied;
  #isAsWritten = false;
  #receipt;
  #gone = new AbortController();
  #signal;

  // `saved` has a `title` at most, or is what `toJSON` gave. Its mark is kept up to date until `signal` ends.
  constructor({ receipt, labels = {}, remarks = [], ...facts }, signal) {
    [this.labels, this.#remarks] = [labels, remarks];
    Object.assign(this.#facts, facts);
    this.#signal = AbortSignal.any([signal, this.#gone.signal]);
    const { title, thinking, text, ending, ...about } = this.#parts;
    this.node = h("article", { class: "reply" }, title, thinking, text, ending, h("footer", {}, Object.values(about)));
    if (receipt) this.#follow(receipt);
    this.show();
  }

  toJSON() {
    const receipt = this.#receipt && { id: this.#receipt.id, route: this.route, isTainted: this.status === "tainted" };
    const interrupted = this.state === "live" && { state: "failed", failure: LEFT };
    return { ...this.#facts, ...interrupted, receipt, labels: this.labels, remarks: this.#remarks };
  }

  get state() {
    return this.#facts.state;
  }

  get text() {
    return this.#facts.text;
  }

  get route() {
    return this.#receipt?.route ?? [];
  }

  get status() {
    return this.#receipt?.status;
  }

  get isExact() {
    return Boolean(this.#receipt?.known?.exact);
  }

  check() {
    this.#receipt.check();
  }

  remove() {
    this.#gone.abort();
    this.node.remove();
  }

  // Puts a remark at this point of the text.
  remark(words) {
    this.#remarks.push({ at: this.text.length, words });
    this.show();
  }

  // Shows `stream` to its end. Says whether it came whole.
  async play(stream, onToken) {
    let [tokens, firstMs] = [0, 0];
    try {
      for await (const { id, choices: [choice], hearthmesh } of stream) {
        if (!this.#receipt) this.#follow({ id });
        const { content, reasoning_content } = choice?.delta ?? {};
        this.show({
          text: this.text + (content ?? ""),
          thinking: this.#facts.thinking + (reasoning_content ?? ""),
          isCut: this.#facts.isCut || choice?.finish_reason === "length",
        });
        if (hearthmesh) {
          this.#receipt.handOver(hearthmesh);
          // It was held back for its check, and then came all at once.
          if ("check" in hearthmesh) tokens = 0;
        } else {
          firstMs ||= performance.now();
          await onToken?.(++tokens);
        }
      }
      this.show({ state: "whole", pace: tokens > 1 ? Math.round(((tokens - 1) * 1e3) / (performance.now() - firstMs)) : undefined });
    } catch (error) {
      this.show(error.name === "AbortError" ? { state: "stopped" } : { state: "failed", failure: error.message });
      this.#receipt?.hurry();
    }
    return this.state === "whole";
  }

  #follow({ id, ...known }) {
    this.#receipt = new Receipt(id, { ...known, node: this.node, signal: this.#signal, onchange: () => this.#drawStanding() });
  }

  // Draws it again, with these facts changed.
  show(changes) {
    const { title, thinking, state, failure, isCut, caveat } = Object.assign(this.#facts, changes);
    const isThinking = state === "live" && !this.text;
    this.node.classList.toggle("live", state === "live");
    update(this.#parts.title, title);
    update(this.#parts.thinking, thinking.trim() && [h("summary", {}, isThinking ? "Thinking…" : "Its thinking"), p(thinking.trim())]);
    update(this.#parts.text, this.#words());
    update(this.#parts.ending,
      state === "stopped" && note("You stopped it."),
      state === "failed" && trouble(failure),
      isCut && note("It was cut off at the length limit."),
      caveat && h("p", { class: "alert warn" }, caveat),
    );
    this.#drawStanding();
  }

  #words() {
    const starts = [0, ...this.#remarks.map(({ at }) => at)];
    const draw = this.#isAsWritten ? asWritten : markdown;
    return starts.map((from, i) => [draw(this.text.slice(from, starts[i + 1])), this.#remarks[i] && h("span", { class: "remark" }, this.#remarks[i].words)]);
  }

  #drawStanding() {
    const isLive = this.state === "live";
    // What a receipt says in mid-answer is no news.
    const receipt = isLive ? undefined : this.#receipt;
    const button = ({ label, title, onclick, isBusy }) =>
      h("button", { class: "quiet", "data-key": title, title, onclick, "aria-disabled": isBusy }, label);
    const check = receipt?.canBeChecked && !this.#facts.isPrivate && this.state === "whole" && {
      label: receipt.isChecking ? "Recomputing…" : "Check this answer",
      title: "Trusted machines redo all of it.",
      onclick: () => this.check(),
      isBusy: receipt.isChecking,
    };
    const hasWords = !isLive && this.text !== "";
    const view = hasWords && {
      label: this.#isAsWritten ? "Show formatted" : "Show raw text",
      title: "The raw text has every character that the model wrote.",
      onclick: () => {
        this.#isAsWritten = !this.#isAsWritten;
        this.show();
      },
    };
    const copyText = hasWords && this.#copier("Copy", "Copies the raw text.", this.text);
    const copyReceipt = receipt && this.#copier("Copy receipt", "Copies the whole receipt.", receipt.id);
    this.node.dataset.status = receipt?.status ?? "";
    update(this.#parts.route, this.#stages());
    update(this.#parts.trust,
      isLive && note(`${this.#facts.isPrivate ? "Trusted machines" : "Volunteers"} are working on it…`),
      receipt && [mark(receipt.status), p(receipt.describe().words)],
      receipt?.checkTrouble && h("p", { class: "alert warn" }, `It could not be checked: ${receipt.checkTrouble}.`),
    );
    update(this.#parts.receipt, receipt && ["Receipt", receiptLink(receipt.id)]);
    update(this.#parts.actions,
      [check, ...this.offers(), view, copyText, copyReceipt].filter(Boolean).map(button),
      this.#facts.pace > 0 && h("span", { class: "note" }, `${number(this.#facts.pace)} tokens a second`),
    );
  }

  #copier(label, title, text) {
    const tell = (copied) => {
      this.#copied = copied;
      this.#drawStanding();
    };
    const onclick = () => {
      copy(text);
      tell(label);
      setTimeout(() => this.#copied === label && tell(undefined), COPIED_MS);
    };
    return { label: this.#copied === label ? "Copied" : label, title, onclick };
  }

  // Where a stage has two names, the second took over in mid-answer.
  #stages() {
    const stop = (name, place, all) => {
      const label = verdictOn(name) ? "caught" : (this.labels[name] ?? (place > 0 && "took over"));
      const tone = verdictOn(name) || this.labels[name] ? "bad" : place < all.length - 1 ? "plain" : "";
      return h("a", { class: `stop ${tone}`, href: `#/volunteers/${name}` }, name, label && h("small", {}, label));
    };
    if (!this.route.length && (this.state !== "live" || this.#facts.isPrivate)) return [];
    return Array.from({ length: pool.status?.stages ?? Math.max(0, ...this.route.map(stageOf)) }, (_, i) => {
      const names = [...new Set(this.route.filter((name) => stageOf(name) === i + 1))];
      const item = h("li", {}, names.length ? names.map(stop) : h("span", { class: "stop plain" }, "···"));
      item.style.setProperty("--place", i);
      return item;
    });
  }
}
