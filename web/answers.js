// A user's own answers: whether to trust one, and which are tainted.
import { badge, card, count, h, note, p, table, when } from "./dom.js";
import { call, pause, verdictOn } from "./gateway.js";
import { MARKS } from "./reply.js";
import { tokenField } from "./token.js";

const CHECK_POLLS = 120;
const CHECK_POLL_MS = 500;

const trouble = (error) => h("p", { role: "alert", class: "note" }, `No luck: ${error.message}.`);

function route({ route, flagged }) {
  const hop = (name) => {
    const verdict = verdictOn(name);
    const href = verdict ? `#/verdicts/${verdict.index}` : `#/volunteers/${name}`;
    return h("a", { class: `badge ${flagged.includes(name) ? "bad" : "plain"}`, href }, name);
  };
  return h("div", { class: "route" }, route.length ? route.map(hop) : "the gateway itself");
}

function receiptCard(signal) {
  const receipt = h("input", { placeholder: "Receipt", "aria-label": "Receipt", required: "", spellcheck: "false" });
  const token = tokenField("user", "Your token", signal);
  const result = h("div", { class: "stack", "aria-live": "polite", hidden: "" });
  const ask = (id, suffix = "", method = "GET") =>
    call(`v1/receipts/${encodeURIComponent(id)}${suffix}`, { token: token.value, method });

  const checkInFull = async (answer, button) => {
    Object.assign(button, { disabled: true, textContent: "Checking…" });
    let now = await ask(answer.receipt, "/check", "POST");
    for (let poll = 0; poll < CHECK_POLLS && now.check?.state === "running"; poll++) {
      now = await pause(CHECK_POLL_MS).then(() => ask(answer.receipt));
    }
    if (button.isConnected) show(now);
    if (now.check) throw new Error(now.check.reason ?? "the check has not finished; look again later");
  };
  const show = (answer) => {
    const [tone, title, words] = MARKS[answer.status];
    const onclick = ({ target }) =>
      checkInFull(answer, target).catch((error) => {
        target.remove();
        result.append(trouble(error));
      });
    const stale = !answer.current && answer.status !== "tainted";
    result.replaceChildren(
      h("div", { class: `banner ${tone}` }, h("h2", {}, title), p(words),
        stale && note("The ledger cannot be read now, so a recent verdict may be missing."),
        note(badge(tone, answer.status), ` Answered ${when(answer.time_ms)}.`)),
      route(answer),
    );
    if (["audited", "unverified"].includes(answer.status)) result.append(h("button", { onclick }, "Check it in full"));
  };
  const onsubmit = async (event) => {
    event.preventDefault();
    await ask(receipt.value.trim()).then(show, (error) => result.replaceChildren(trouble(error)));
    result.hidden = false;
  };
  return card("Can I trust this answer?",
    note("For an answer that a program got: paste its id, which is its receipt. The second box is for the token of the user who asked."),
    h("form", { onsubmit }, receipt, token, h("button", {}, "Look up")),
    result,
  );
}

function taintedCard(signal) {
  const token = tokenField("user", "Your token", signal);
  const result = h("div", { class: "stack", "aria-live": "polite" });
  const list = async (before, wasComplete, from_ms) => {
    const page = await call(`v1/tainted?from_ms=${from_ms}`, { token: token.value });
    const answers = before.concat(page.answers);
    const complete = wasComplete && page.complete;
    const row = (answer) => [when(answer.time_ms), route(answer), h("code", {}, answer.receipt)];
    const onclick = () => list(answers, complete, page.next_from_ms).catch((error) => result.append(trouble(error)));
    const amount = `${page.next_from_ms ? "More than " : ""}${count(answers.length, "tainted answer")}`;
    result.replaceChildren(...[
      p(`${amount} in the last ${count(page.retention_s / 60, "minute")}.`),
      !complete && note("A gateway or the ledger is out of reach, or a gateway has lately restarted or had disk trouble, so some may be missing."),
      answers.length > 0 && table(["Answered", "Route", "Receipt"], answers.map(row)),
      page.next_from_ms && h("button", { onclick }, "Show more"),
    ].filter(Boolean));
  };
  const onsubmit = (event) => {
    event.preventDefault();
    list([], true, 0).catch((error) => result.replaceChildren(trouble(error)));
  };
  return card("Which of my answers are tainted?", note("The box is for your token. A verdict taints every answer that its volunteer had a part in, even a checked one, to be safe. In the demo, the list has the tries that the page made to find a route, too."), h("form", { onsubmit }, token, h("button", {}, "List them")), result);
}

export const answers = (signal) => [receiptCard(signal), taintedCard(signal)];
