// Picks the view for the address, and keeps the header's badge true.
import { answers } from "./answers.js";
import { cases } from "./cases.js";
import { chat } from "./chat.js";
import { banner, p } from "./dom.js";
import { Refusal, connect, nameFrom, pause, pool, watch } from "./gateway.js";
import { condition, overview } from "./overview.js";
import { recordTraffic } from "./traffic.js";
import { verdict } from "./verdict.js";
import { volunteer } from "./volunteer.js";

const views = new Map(Object.entries({ chat, pool: overview, answers, cases, verdicts: verdict, volunteers: volunteer }));
// Whoever wrote the link chose the argument, and views put it into paths and into commands to be pasted.
// So each view that takes one has a reader, which gives undefined for a broken one.
const ARGUMENTS = {
  verdicts: (text) => text.match(/^[1-9]\d*$/)?.[0],
  volunteers: nameFrom,
  answers: (text) => text.match(/^[\w-]*$/)?.[0],
};
// A page that an outage kept from being shown is tried again so often.
const RETRY_MS = 2000;
let leaving = new AbortController();
let hasChat;
// A chat that is shown for the first time opens at its last question.
let chatScroll;

// `hearthmesh run` prints a link with a token. Elsewhere a stranger's link could make a visitor chat under the stranger's name.
function takeTokenFromLink() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (!token) return;
  if (/^(localhost|127(\.\d+){3}|\[::1\])$/.test(location.hostname)) sessionStorage.setItem("user", token);
  history.replaceState(null, "", "#/");
}

async function show() {
  takeTokenFromLink();
  leaving.abort();
  if (document.querySelector(".chat")) chatScroll = scrollY;
  const { signal } = (leaving = new AbortController());
  const [, asked, text = ""] = location.hash.split("/");
  const name = views.has(asked) && (asked !== "chat" || hasChat) ? asked : hasChat ? "chat" : "pool";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  }
  const argument = ARGUMENTS[name]?.(text);
  let content;
  try {
    content = ARGUMENTS[name] && argument === undefined
      ? [banner("warn", "There is no such page", p("The link is broken."))]
      : await views.get(name)(signal, argument);
  } catch (error) {
    content = [banner("warn", "This page cannot be shown", p(`The reason: ${error.message}.`))];
    if (error instanceof Refusal && !(error.status < 500)) pause(RETRY_MS).then(() => signal.aborted || show());
  }
  if (signal.aborted) return;
  document.querySelector("main").replaceChildren(...content);
  const subject = argument && (name === "verdicts" ? `Verdict ${argument}` : argument);
  document.title = `${document.querySelector("nav [aria-current]")?.textContent ?? subject ?? "Pool"} · Hearthmesh`;
  scrollTo(0, name === "chat" ? (chatScroll ?? 0) : 0);
  if (name === "chat" && chatScroll === undefined) [...document.querySelectorAll(".question")].at(-1)?.scrollIntoView();
}

watch(["status", "volunteers"], undefined, () => {
  const { tone, word } = condition();
  Object.assign(document.querySelector("#pulse"), { className: `badge ${tone}`, textContent: word });
  document.querySelector("#disk").hidden = !pool.status?.disk_failing;
  // The first page depends on the model, so it waits until the gateway has answered or failed to.
  const hadChat = hasChat;
  if (pool.status !== undefined) hasChat ||= Boolean(pool.status?.language_model);
  document.querySelector('nav [href="#/chat"]').hidden = !hasChat;
  if (hasChat !== hadChat) show();
});
addEventListener("hashchange", async () => {
  await show();
  // If the link that was followed has gone with its page, the keyboard goes on from the top of the new one.
  if (document.activeElement === document.body) document.querySelector("main").focus({ preventScroll: true });
});
connect();
recordTraffic();
