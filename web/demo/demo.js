// The demo's additions to the dashboard. Only the demo's own process serves this, and what it calls.
import { exclusively, follow, newReply, newTurn, question, reveal, say, scene, setup } from "/web/chat.js";
import { card, count, h, note, p, powerOfTen, trouble } from "/web/dom.js";
import { call, pause, pool, stageOf, verdictOn, watch } from "/web/gateway.js";
import { lookUp } from "/web/receipt.js";
import { chunks } from "/web/reply.js";

const CHEAT = { text: "What is the capital of Japan?", tokens: 24 };
const KILL = { text: "What is photosynthesis?", tokens: 100, afterTokens: 10 };
// A stage has two volunteers, so a route has the chosen one about half the time.
const ROUTE_TRIES = 24;
const POLL_MS = 400;

let demo = await call("demo/state");
for (const [kind, token] of Object.entries(demo.tokens)) sessionStorage.setItem(kind, token);
const quarantined = new Set();
let chosen;

const chat = ({ text, tokens }) => ({ messages: [{ role: "user", content: text }], max_tokens: tokens });

// Users cannot choose a route, and nor does the demo: it hangs up and asks again until one suits it.
async function* onRoute(suits, asked, signal) {
  for (let tries = 0; tries < ROUTE_TRIES; tries++) {
    let route;
    // The same question would otherwise keep the route of the try before.
    for await (const chunk of chunks({ ...chat(asked), prompt_cache_key: `${Math.random()}` }, signal)) {
      route ??= (await lookUp(chunk.id)).route;
      if (!suits(route)) break;
      yield chunk;
    }
    if (suits(route)) return;
  }
  throw new Error("the pool kept choosing other routes");
}

const isHonest = (name) => demo.roles[name] === "honest";
const control = (path, options) => call(`demo/${path}`, { method: "POST", ...options }).then(refresh);
const conclude = (turn, words) => say(scene((turn.epilogue = words)));

// The case against a cheater, as the judge has it, until the verdict.
async function watchCase(name, node) {
  const [began, meter] = [performance.now(), h("div", { class: "meter", role: "progressbar", "aria-label": "Evidence" }, h("div"))];
  const steps = [h("li"), h("li"), h("li")];
  const odds = note();
  node.replaceChildren(h("h2", {}, `The case against ${name}`), h("ol", { class: "steps" }, steps), meter, odds);
  const show = (at, share, ...texts) => {
    steps.forEach((step, i) => (step.className = i < at ? "done" : i === at ? "now" : ""));
    texts.forEach((text, i) => steps[i].replaceChildren(...[text].flat()));
    meter.firstChild.style.width = `${100 * share}%`;
    meter.ariaValueNow = Math.round(100 * share);
  };
  for (; !verdictOn(name); await pause(POLL_MS)) {
    const work = await call(`v1/cases/${name}`, { as: "operator" }).catch(() => null);
    if (!work) continue;
    // However strong the odds, a verdict takes several results.
    const share = Math.min(0.9, work.log10_e_value / work.log10_threshold);
    show(work.quarantined || work.hits ? 1 : 0, share,
      "The pool has not been told. It recomputes a secret sample of everybody's work, as other users' requests come in." +
        (work.hits ? "" : " Until it draws one of the cheater's, even nonsense is marked audited."),
      work.hits ? `Found wrong so far: ${count(work.hits, "result")}. From now on all its work is recomputed.` : "After one wrong result, all its work is recomputed.",
      "A verdict takes several, so that a glitch is never blamed.");
    odds.textContent = !work.hits ? "No evidence yet." : `The odds against an honest machine doing this: at least ${powerOfTen(Math.floor(work.log10_e_value))} to 1. A verdict takes about ${powerOfTen(Math.round(work.log10_threshold))} to 1.`;
  }
  const { index } = verdictOn(name);
  const seconds = count(Math.round((performance.now() - began) / 1e3), "second");
  const summary = await call(`v1/verdicts/${index}`).catch(() => null);
  show(3, 1, "The pool was not told. It recomputed a secret sample of everybody's work.",
    summary ? `It found ${count(summary.steps.length, "wrong result")} that ${name} had signed.` : "It found enough wrong results.",
    [h("b", {}, `${name} is flagged, after ${seconds}. `), "It gets no more work, and its answers are tainted. ", h("a", { href: `#/verdicts/${index}` }, "See the evidence")]);
  odds.remove();
  follow(node);
}

async function cheat(name, signal) {
  const [right, wrong] = [newReply("Before the cheating"), newReply(`Through ${name}, your cheater`)];
  const pair = h("div", { class: "pair" }, right.node);
  const turn = newTurn(CHEAT.text, `You make ${name} cheat: it skips its part of the work, and signs as if it had done it.`);
  turn.replies.push(right);
  say(scene(turn.prologue), question(turn.asked), pair);
  await control("hush");
  try {
    const avoids = (route) => !route.includes(name) && route.every(isHonest);
    if (!(await right.play(onRoute(avoids, CHEAT, signal), () => follow(pair)))) {
      return conclude(turn, `It did not come to that, so ${name} is still honest.`);
    }
    wrong.labels[name] = "cheating";
    turn.replies.push(wrong);
    pair.append(wrong.node);
    reveal(wrong.node);
    await control(`cheat/${name}`);
    const isFoundOut = () => quarantined.has(name) || verdictOn(name);
    const isWhole = await wrong.play(onRoute((route) => route.includes(name) || isFoundOut(), CHEAT, signal), () => follow(wrong.node));
    if (isWhole && wrong.text === right.text) {
      wrong.show({ title: `While ${name} was cheating` });
      conclude(turn, `The pool was quicker than you: it was already on to ${name}, and kept its work from you. Try another.`);
    }
  } finally {
    await control("hush", { method: "DELETE" });
  }
  const box = h("section", { class: "card case" });
  watchCase(name, box);
  say(box);
  await pause(POLL_MS);
  follow(box);
}

async function kill(name, signal) {
  const reply = newReply();
  const turn = newTurn(KILL.text, `You pull the plug on ${name}, in the middle of an answer that it is working on.`);
  turn.replies.push(reply);
  say(scene(turn.prologue), question(turn.asked), reply.node);
  const onToken = async (tokens) => {
    follow(reply.node);
    if (tokens !== KILL.afterTokens) return;
    reply.labels[name] = "killed";
    reply.remark(`${name} killed`);
    await refresh();
  };
  const isWhole = await reply.play(chunks(chat(KILL), signal, `demo/kill/${name}`), onToken);
  if (!reply.labels[name]) await refresh();
  if (demo.roles[name] !== "killed") {
    conclude(turn, `It did not come to that, so ${name} is still running.`);
  } else if (isWhole && reply.route.length > new Set(reply.route.map(stageOf)).size) {
    conclude(turn, "Its work was taken over, and the answer went on from the same word. Crashing is not cheating, so nobody is blamed.");
  }
}

const grid = h("div", { class: "crew", role: "radiogroup", "aria-label": "A volunteer to meddle with" });
const news = h("div", { class: "stack" });
const buttons = [cheat, kill].map((deed) => {
  const complain = (error) => say(trouble(error.message));
  return h("button", { class: deed === cheat ? "" : "quiet", onclick: () => exclusively((signal) => deed(chosen, signal).catch(complain)) });
});
let drawn;

function draw() {
  const standing = (name) => pool.volunteers?.find((it) => it.name === name)?.standing;
  const state = (name) => (verdictOn(name) ? "caught" : !isHonest(name) ? demo.roles[name] : standing(name) === "serving" ? "honest" : "joining");
  const names = Object.keys(demo.roles);
  const stages = [...new Set(names.map(stageOf))].map((stage) => names.filter((name) => stageOf(name) === stage));
  const honest = stages.map((crew) => crew.filter((name) => state(name) === "honest"));
  const free = honest.filter((crew) => crew.length > 1).flat();
  // What comes through quarantine is checked first, so a cheater there could show the visitor nothing.
  const unwatched = free.filter((name) => !quarantined.has(name));
  if (!free.includes(chosen)) chosen = unwatched.find((name) => stageOf(name) === 2) ?? unwatched[0] ?? free[0];

  const facts = JSON.stringify([names.map(state), unwatched, chosen]);
  if (facts === drawn) return;
  drawn = facts;
  const cell = (name) => {
    const onchange = () => {
      chosen = name;
      draw();
      grid.querySelector(":checked").focus();
    };
    const radio = Object.assign(h("input", { type: "radio", name: "crew", onchange }), { checked: name === chosen, disabled: !free.includes(name) });
    return h("label", { class: state(name) }, radio, name, h("small", {}, state(name) === "honest" && quarantined.has(name) ? "watched" : state(name)));
  };
  const isGone = (name) => ["caught", "killed"].includes(state(name));
  const column = (crew, i) => h("div", {}, h("span", { class: "note" }, `Stage ${i + 1}`), crew.filter((name) => !isGone(name) || name === crew.findLast(isGone)).map(cell));
  grid.replaceChildren(...stages.map(column));
  const textContent = quarantined.has(chosen) ? `${chosen} is too closely watched to cheat` : `Make ${chosen ?? "one"} cheat`;
  Object.assign(buttons[0], { textContent, disabled: !unwatched.includes(chosen) });
  Object.assign(buttons[1], { textContent: `Kill ${chosen ?? "one"} in mid-answer`, disabled: !chosen });

  const [first, verdict] = [demo.first_cheater, verdictOn(demo.first_cheater)];
  news.replaceChildren(verdict
    ? note(`${first} was the demo's own cheater. The pool `, h("a", { href: `#/verdicts/${verdict.index}` }, "caught it"), ".")
    : note(`${first} is the demo's own cheater. The pool has not been told, and has yet to catch it.`));
}

async function refresh() {
  const cases = await call("v1/cases", { as: "operator" }).then((it) => it.cases, () => []);
  quarantined.clear();
  cases.forEach((it) => quarantined.add(it.volunteer));
  demo = await call("demo/state");
  draw();
}

Object.assign(setup, {
  asksForToken: false,
  maxTokens: 120,
  aside: () => card("Try to break it", note("Pick a volunteer. In this demo each is a process on your machine."), grid, h("div", { class: "deeds actions" }, buttons), news),
});
if (demo.is_smol) {
  setup.model = "SmolLM2";
  setup.about = note("This model is tiny, so that the demo runs anywhere: 135 million parameters, where well-known chatbots have " +
    "hundreds of billions. It is often wrong, or repeats itself, with no help from a cheater. It does best with simple questions, like these:");
  setup.suggestions = ["What is a volunteer?", "What is a volcano?", "Write a short poem about the sea."];
}
await import("/web/app.js");
await refresh();
watch(["volunteers", "verdicts"], undefined, draw);
setInterval(() => document.hidden || refresh().catch(() => {}), 1000);
