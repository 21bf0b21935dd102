// Picks the view for the address, and keeps the header's badge true.
import { answers } from "./answers.js";
import { cases } from "./cases.js";
import { banner, p } from "./dom.js";
import { connect, pool, watch } from "./gateway.js";
import { condition, overview } from "./overview.js";
import { verdict } from "./verdict.js";
import { volunteer } from "./volunteer.js";

const views = new Map(Object.entries({ "": overview, answers, cases, verdicts: verdict, volunteers: volunteer }));
let leaving = new AbortController();

async function show() {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  const [, name = "", argument] = location.hash.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  }
  let content;
  try {
    content = await (views.get(name) ?? overview)(signal, argument);
  } catch (error) {
    content = [banner("warn", "This page cannot be shown", p(`The gateway says: ${error.message}.`))];
  }
  if (signal.aborted) return;
  document.querySelector("main").replaceChildren(...content);
  scrollTo(0, 0);
}

watch(["status"], undefined, () => {
  const { tone, word } = condition(pool.status);
  Object.assign(document.querySelector("#pulse"), { className: `badge ${tone}`, textContent: word });
});
addEventListener("hashchange", show);
connect();
show();
