// The first page of a pool that serves a language model. The conversation outlives a visit to other pages.
import { card, h, note, p } from "./dom.js";
import { pool, tokenOf } from "./gateway.js";
import { Reply, chunks, mark } from "./reply.js";
import { tokenField } from "./token.js";

// Earlier questions that the model is reminded of, with their answers.
const TURNS_RECALLED = 3;
// How near the bottom a reader has to be for the page to follow a growing answer, in pixels.
const FOLLOW_PX = 160;

// What the program that serves this page may set before it is first shown.
export const setup = {
  model: undefined,
  about: [],
  suggestions: ["Why is the sky blue?", "Write a short poem about the sea."],
  maxTokens: 1024,
  asksForToken: true,
  aside: () => [],
};

const thread = h("div", { class: "thread" });
let turns = [];
let running;
let page;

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
  }
}

// Adds to the conversation, and scrolls there.
export function say(...nodes) {
  thread.append(...nodes);
  reveal(nodes.at(-1));
}

export const reveal = (node) => node.scrollIntoView({ block: "nearest" });
export const question = (text) => h("p", { class: "question" }, text);

// Keeps a growing answer in view, unless the reader has scrolled away from its end.
export function follow(node) {
  const below = node.getBoundingClientRect().bottom - innerHeight;
  if (Math.abs(below + FOLLOW_PX / 2) < FOLLOW_PX) reveal(node);
}

async function answer(messages, isExact, signal) {
  const reply = new Reply(isExact && "Asked again, in exact arithmetic");
  say(reply.node);
  const request = { messages, max_tokens: setup.maxTokens, ...(isExact && { hearthmesh: { exact: true } }) };
  const isWhole = await reply.play(chunks(request, signal), () => follow(reply.node));
  if (isWhole && !isExact) {
    const why = "Slower, but every machine gets the same bits, so a check leaves no room at all to sway a word.";
    reply.offer("Ask again in exact", why, () => exclusively((signal) => answer(messages, true, signal)));
  }
  if (isWhole && isExact) reply.check();
  follow(reply.node);
  return reply;
}

function ask(text) {
  return exclusively(async (signal) => {
    const trusted = turns.filter(({ reply }) => reply.text && reply.status !== "tainted").slice(-TURNS_RECALLED);
    const earlier = trusted.flatMap(({ asked, reply }) => [asked, { role: "assistant", content: reply.text }]);
    const asked = { role: "user", content: text };
    say(question(text));
    turns.push({ asked, reply: await answer([...earlier, asked], false, signal) });
  });
}

function composer() {
  const words = h("input", { placeholder: "Ask something", "aria-label": "Your question", required: "", autocomplete: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    if (running || !words.value.trim() || !hasToken()) return;
    ask(words.value.trim());
    words.value = "";
  };
  const stop = h("button", { type: "button", class: "stop-answer", onclick: () => running?.abort() }, "Stop");
  return h("form", { class: "composer", onsubmit }, words, h("button", { class: "send" }, "Ask"), stop);
}

function hasToken() {
  return tokenOf("user") || (page.querySelector("input[type=password]").reportValidity() && false);
}

function welcome() {
  const { language_model, stages } = pool.status;
  const suggest = (text) => h("button", { class: "quiet", onclick: () => hasToken() && ask(text) }, text);
  const clear = () => {
    running?.abort();
    turns = [];
    thread.replaceChildren();
  };
  return h("header", { class: "welcome" },
    h("h1", {}, "Ask a model that runs on volunteers' machines"),
    p(`${setup.model ?? language_model} is cut into ${stages} stages, and your answer passes through one volunteer for each. ` +
      "Any of them could tamper with it, so every answer says how far you can trust it."),
    setup.about,
    setup.asksForToken && h("label", { class: "token" }, "You need a token from the pool's operator.", tokenField("user", "Your token")),
    h("div", { class: "actions" }, setup.suggestions.map(suggest), h("button", { class: "link clear", onclick: clear }, "Clear the chat")),
  );
}

function meanings() {
  const entry = ([status, words]) => h("div", { class: "trust" }, mark(status), note(words));
  const briefly = {
    audited: "Its volunteers are being spot-checked, in secret. This answer may still be wrong.",
    checked: "Trusted machines redid this very answer, because you asked or it fell in the sample.",
    tainted: "It, or a volunteer on its route, was found wrong. This overrides the others.",
    unverified: "Spot checks were down.",
  };
  return card("What the marks mean", Object.entries(briefly).map(entry),
    h("details", { class: "note" }, h("summary", {}, "What is exact?"),
      "Honest machines round differently, and a cheater can hide a nudge in that, enough to tip a close choice of words. " +
      "Exact is a slower arithmetic in which all get the same bits, so nothing can hide."),
    note("The first volunteer on a route can read your chat."));
}

export function chat() {
  page ??= h("div", { class: "chat" },
    h("div", { class: "talk" }, welcome(), thread, composer()),
    h("aside", { class: "stack" }, setup.aside(), meanings()),
  );
  return [page];
}
