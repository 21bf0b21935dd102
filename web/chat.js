// The first page of a pool that serves a language model. The conversation is kept for as long as the tab is open.
import { caveatFor, messagesFor } from "./conversation.js";
import { card, h, note, p } from "./dom.js";
import { Refusal, pool, watch } from "./gateway.js";
import { mark } from "./receipt.js";
import { LEFT, Reply, chunks } from "./reply.js";
import { tokenField } from "./token.js";

// How near the bottom a reader has to be for the page to follow a growing answer, in pixels.
const FOLLOW_PX = 160;

// What the program that serves this page may set before it is first shown.
export const setup = {
  model: undefined,
  about: [],
  suggestions: ["Why is the sky blue?", "Write a short poem about the sea."],
  // Room for a model to think first. With no limit, volunteers would set four times as much aside for each answer.
  maxTokens: 2048,
  asksForToken: true,
  aside: () => [],
};

const thread = h("div", { class: "thread" });
const words = h("textarea", { placeholder: "Ask something", "aria-label": "Your question", rows: 1 });
const unsaved = h("p", { class: "alert warn", hidden: "" }, "This chat is too long for the browser to keep, so a reload would lose its latest part.");
const onlyChecked = h("input", { type: "checkbox" });
const onlyPrivate = h("input", { type: "checkbox" });
// As in conversation.js. Each also has `first`: the earliest turn that still fitted the model when it was answered.
let turns = [];
let clearing = new AbortController();
let running;
let page;
// The gateway's latest status, from before any silence.
let model;
watch(["status"], undefined, () => (model = pool.status ?? model));

// Runs `deed` unless another is running. It gets a signal that says when the user has pressed Stop.
export async function exclusively(deed) {
  if (running) return;
  running = new AbortController();
  document.body.classList.add("busy");
  try {
    await deed(running.signal);
  } finally {
    running = undefined;
    document.body.classList.remove("busy");
    save();
  }
}

// Adds to the conversation, and scrolls there.
export function say(...nodes) {
  thread.append(...nodes);
  reveal(nodes.at(-1));
}

export const reveal = (node) => node.scrollIntoView({ block: "nearest" });
export const newReply = (title) => new Reply({ title }, clearing.signal);
export const question = (text) => h("p", { class: "question" }, text);
export const scene = (words) => h("p", { class: "scene" }, words);

// Begins a turn that the caller draws and answers. It may be given an `epilogue`.
export function newTurn(asked, prologue) {
  turns.push({ asked, prologue, replies: [], first: turns.at(-1)?.first ?? 0 });
  return turns.at(-1);
}

// Keeps a growing answer in view, unless the reader has scrolled away from its end.
export function follow(node) {
  const below = node.getBoundingClientRect().bottom - innerHeight;
  if (Math.abs(below + FOLLOW_PX / 2) < FOLLOW_PX) reveal(node);
}

function save() {
  try {
    sessionStorage.setItem("chat", JSON.stringify({ turns, draft: words.value, onlyChecked: onlyChecked.checked, onlyPrivate: onlyPrivate.checked }));
    unsaved.hidden = true;
  } catch {
    unsaved.hidden = false;
  }
}

// Puts `saved` turns into the empty thread.
function draw(saved) {
  turns = saved.map((turn) => ({ ...turn, replies: turn.replies.map((reply) => new Reply(reply, clearing.signal)) }));
  for (const turn of turns) {
    const [before, after] = [turn.prologue, turn.epilogue].map((it) => (it ? [scene(it)] : []));
    thread.append(...before, question(turn.asked), ...turn.replies.map((reply) => reply.node), ...after);
    turn.replies.forEach((reply) => equip(reply, turn));
  }
}

function restore() {
  const saved = JSON.parse(sessionStorage.getItem("chat")) ?? { turns: [], draft: "" };
  words.value = saved.draft;
  onlyChecked.checked = Boolean(saved.onlyChecked);
  onlyPrivate.checked = Boolean(saved.onlyPrivate);
  draw(saved.turns);
  // The browser is about to hang up, which would else look like the gateway's failure.
  addEventListener("beforeunload", () => running?.abort(new Refusal(LEFT)));
  // A phone may drop a hidden tab without a further word.
  document.addEventListener("visibilitychange", save);
  addEventListener("pagehide", save);
}

// Gives `reply` the buttons that ask its question again.
function equip(reply, turn) {
  const again = (isExact) => () => {
    if (!hasToken()) return;
    exclusively((signal) => answer(turn, isExact, signal));
    focusBox();
  };
  reply.offers = () => {
    if (reply !== turn.replies.at(-1) || reply.state === "live") return [];
    if (reply.state !== "whole") return [{ label: "Try again", title: "Asks the same question.", onclick: again(turn.isExact) }];
    const why = "Slower, but every machine gets the same bits, so a check leaves no room at all to sway a word.";
    return !(turn.isExact || turn.isPrivate || reply.isExact) || reply.status === "tainted" ? [{ label: "Ask again in exact", title: why, onclick: again(true) }] : [];
  };
  reply.show();
}

// The chunks of an answer to `turn`. While the chat is too long, the older half of it is left out, and `reply` says so.
async function* fitted(turn, reply, signal) {
  const earlier = turns.slice(0, turns.indexOf(turn));
  for (let first = earlier.at(-1)?.first ?? 0; ; first = Math.ceil((first + earlier.length) / 2)) {
    const request = { messages: messagesFor(earlier.slice(first), turn), max_tokens: setup.maxTokens };
    request.model = `hearthmesh${turn.isPrivate ? ":private" : ""}${onlyChecked.checked ? ":checked" : ""}`;
    try {
      for await (const chunk of chunks({ ...request, ...(turn.isExact && { hearthmesh: { exact: true } }) }, signal)) {
        if (!reply.status) reply.show({ caveat: caveatFor(earlier, (turn.first = first), turn) });
        yield chunk;
      }
      return;
    } catch (error) {
      if (error.code !== "context_length_exceeded") throw error;
      if (first === earlier.length) throw new Refusal("this question is too long for the model, even by itself; shorten it");
    }
  }
}

async function answer(turn, isExact, signal) {
  const before = turn.replies.at(-1);
  const reply = newReply(isExact ? "Asked again, in exact arithmetic" : undefined);
  turn.isExact = isExact;
  // A question that was once private stays so, whatever the tick says later.
  turn.isPrivate ||= onlyPrivate.checked;
  reply.show({ isPrivate: turn.isPrivate });
  turn.replies.push(reply);
  equip(reply, turn);
  if (before) before.node.after(reply.node);
  else thread.append(reply.node);
  // A try that came to nothing gives way to the new one. Any other stays, with its mark.
  if (before?.text === "" && before.state !== "whole") turn.replies.splice(-2, 1)[0].remove();
  else before?.show();
  reveal(reply.node);
  const isWhole = await reply.play(fitted(turn, reply, signal), () => follow(reply.node));
  if (isWhole && isExact && !turn.isPrivate && reply.status !== "checked") reply.check();
  follow(reply.node);
}

function ask(asked) {
  return exclusively((signal) => {
    const turn = newTurn(asked);
    say(question(asked));
    return answer(turn, false, signal);
  });
}

// On a phone that would bring up the keyboard, over the answer.
const hasTouchKeyboard = () => matchMedia("(pointer: coarse)").matches;
const focusBox = () => hasTouchKeyboard() || words.focus({ preventScroll: true });

function fitBox() {
  words.style.height = "";
  if (words.value) words.style.height = `${words.scrollHeight + words.offsetHeight - words.clientHeight}px`;
}

function composer() {
  const onsubmit = (event) => {
    event.preventDefault();
    if (running || !words.value.trim() || !hasToken()) return;
    ask(words.value.trim());
    words.value = "";
    fitBox();
    focusBox();
  };
  words.oninput = words.onfocus = fitBox;
  words.onkeydown = (event) => {
    // Enter also ends a word in an input method, and is a touch keyboard's only way to a new line.
    if (event.key === "Enter" && !event.shiftKey && !event.isComposing && !hasTouchKeyboard()) onsubmit(event);
  };
  const stop = () => {
    running?.abort();
    focusBox();
  };
  return h("form", { class: "composer", onsubmit },
    words, h("button", { type: "button", class: "stop-answer", onclick: stop }, "Stop"), h("button", { class: "send" }, "Ask"), options());
}

function options() {
  let cleared;
  const link = (kind, label, deed) => {
    const onclick = () => {
      deed();
      undo.hidden = turns.length > 0;
      save();
      focusBox();
    };
    return h("button", { type: "button", class: `link ${kind}`, onclick }, label);
  };
  const clear = link("clear", "Clear the chat", () => {
    running?.abort();
    clearing.abort();
    [cleared, turns, clearing] = [turns, [], new AbortController()];
    thread.replaceChildren();
  });
  const undo = link("undo", "Bring the chat back", () => draw(JSON.parse(JSON.stringify(cleared))));
  undo.hidden = true;
  const tick = (box, label, title) => model.verification && h("label", { class: "note", title }, box, label);
  return h("div", { class: "options" },
    tick(onlyChecked, "Only recomputed answers", "Nothing is shown until trusted machines have redone all of it."),
    setup.asksForToken && tick(onlyPrivate, "Private", "Trusted machines answer, and no volunteer sees it. Your token has to allow that."),
    clear, undo);
}

// A click moves things on this page, so the second of a double click would land on some other control.
function dropSecondClick(event) {
  if (event.detail < 2 || !event.target.closest("button, a")) return;
  event.preventDefault();
  event.stopPropagation();
}

function hasToken() {
  return Boolean(sessionStorage.getItem("user")) || page.querySelector("input[type=password]").reportValidity();
}

function welcome() {
  const { language_model, stages } = model;
  const suggest = (text) => h("button", { class: "quiet", onclick: () => hasToken() && ask(text) }, text);
  return h("header", { class: "welcome" },
    h("h1", {}, "Ask a model that runs on volunteers' machines"),
    p(`${setup.model ?? language_model} is cut into ${stages} stages, and your answer passes through one volunteer for each. ` +
      "Any of them could tamper with it, so every answer says how far you can trust it."),
    setup.about,
    setup.asksForToken && h("label", { class: "token" }, "You need a token from the pool's operator.", tokenField("user", "Your token")),
    h("div", { class: "actions" }, setup.suggestions.map(suggest)),
  );
}

function meanings() {
  const entry = ([status, words]) => h("div", { class: "trust" }, mark(status), note(words));
  const briefly = {
    audited: "Its volunteers are being spot-checked, in secret. This answer may still be wrong.",
    checked: "Trusted machines redid this very answer, because you asked or it fell in the sample.",
    tainted: "It, or a volunteer on its route, was found wrong. This overrides the others.",
    unverified: "Spot checks were down, or were cut short.",
  };
  return card("What the marks mean", Object.entries(briefly).map(entry),
    h("details", { class: "note" }, h("summary", {}, "What is exact?"),
      "Honest machines round differently, and a cheater can hide a nudge in that, enough to tip a close choice of words. " +
      "Exact is a slower arithmetic in which all get the same bits, so nothing can hide."),
    note("The first volunteer on a route can read your chat, but for its private turns."));
}

export function chat() {
  if (!page) {
    const talk = h("div", { class: "talk" }, welcome(), thread, unsaved, composer());
    talk.addEventListener("click", dropSecondClick, { capture: true });
    page = h("div", { class: "chat" }, talk, h("aside", { class: "stack" }, setup.aside(), meanings()));
    restore();
  }
  return [page];
}
