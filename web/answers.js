// A user's own answers: whether to trust one, and which are tainted. Both stay up to date while they are shown.
import { badge, card, count, h, note, p, table, trouble, update, when } from "./dom.js";
import { call, pool, repeat, successive, unwrapped, verdictOn, watch } from "./gateway.js";
import { Receipt, receiptLink } from "./receipt.js";
import { tokenField } from "./token.js";

// For each page of the list, since a user may ask for only one a second.
const LIST_REST_MS = 3000;

function route(names, flagged = []) {
  const hop = (name) => {
    const verdict = verdictOn(name);
    const href = verdict ? `#/verdicts/${verdict.index}` : `#/volunteers/${name}`;
    return h("a", { class: `badge ${verdict || flagged.includes(name) ? "bad" : "plain"}`, href }, name);
  };
  return h("div", { class: "route", "data-key": "route" }, names.length ? names.map(hop) : "the gateway itself");
}

function standing(receipt) {
  const { status, known, error, isChecking, checkTrouble } = receipt;
  // The gateway knows of no such answer, or of no such user: there is nothing to give a label to.
  if (!known && status !== "tainted" && error?.status < 500) return trouble(error.message);
  const { tone, title, words } = receipt.describe();
  return [
    h("div", { class: `banner ${tone}`, "data-status": status }, h("h2", {}, title), p(words),
      note(badge(tone, status), known && ` Answered ${when(known.time_ms)}.`)),
    known && route(receipt.route, known.flagged),
    receipt.canBeChecked && h("button", { "aria-disabled": isChecking, onclick: () => receipt.check() }, isChecking ? "Checking…" : "Check it in full"),
    checkTrouble && trouble(checkTrouble),
  ];
}

function receiptCard(leaving, token, linked) {
  const field = h("input", { placeholder: "Receipt", "aria-label": "Receipt", required: "", spellcheck: "false", autocomplete: "off", value: linked });
  const node = h("div", { class: "stack", "aria-live": "polite" });
  const nextSignal = successive(leaving);
  const show = (id) => {
    const signal = nextSignal();
    const receipt = new Receipt(id, { node, signal, onchange: () => signal.aborted || update(node, standing(receipt)) });
    receipt.tell();
  };
  const onsubmit = (event) => {
    event.preventDefault();
    field.value = unwrapped(field.value).replace(/[.,;]$/, "");
    // An answer's `system_fingerprint` has its label in front.
    field.value = field.value.replace(/^(audited|checked|tainted|unverified):/, "");
    field.value = field.value.replace(/^.*(#\/answers|\/v1\/receipts)\//, "");
    if (!field.reportValidity() || !token.reportValidity()) return;
    // A reload then shows the same receipt.
    history.replaceState(null, "", /^[\w-]+$/.test(field.value) ? `#/answers/${field.value}` : "#/answers");
    show(field.value);
  };
  if (linked) show(linked);
  return card("Can I trust this answer?",
    note("Paste its receipt. The chat shows one under each answer, and a program gets it as the answer's id."),
    h("form", { onsubmit }, field, h("button", {}, "Look up")),
    node,
  );
}

// The first `pages` pages of the list, as one.
async function readTainted(pages) {
  let list = { answers: [], complete: true, next_from_ms: 0 };
  for (let read = 0; read < pages && list.next_from_ms !== null; read++) {
    const page = await call(`v1/tainted?from_ms=${list.next_from_ms}`, { as: "user" });
    // The list is whole from the latest date that any page gives, and from no date if one gives none.
    const dates = [list, page].filter((it) => !it.complete).map((it) => it.complete_from_ms);
    const complete_from_ms = dates.every(Number.isFinite) ? Math.max(0, ...dates) : null;
    list = { ...page, answers: list.answers.concat(page.answers), complete: dates.length === 0, complete_from_ms };
  }
  return list;
}

const DAY_S = 86_400;
const span = (s) => (s >= DAY_S ? count(s / DAY_S, "day") : count(s / 60, "minute"));
const gap = (wholeFromMs) =>
  wholeFromMs === null
    ? "A gateway or the ledger is out of reach, or a gateway has lately restarted or had disk trouble, so some may be missing."
    : `Of the answers from before ${when(wholeFromMs)}, some may be missing.`;

function taintedCard(leaving, token) {
  const node = h("div", { class: "stack tainted" });
  const nextSignal = successive(leaving);
  let list, error;

  const draw = (pages) => {
    const why = pool.status === null ? "the gateway does not answer" : error?.message;
    const answers = list?.answers ?? [];
    const row = (answer) => [when(answer.time_ms), route(answer.route, answer.flagged), receiptLink(answer.receipt)];
    const amount = `${list?.next_from_ms ? "More than " : ""}${count(answers.length, "tainted answer")}`;
    // Those that were listed stay tainted, but an old count would say that there are no others.
    update(node,
      why ? trouble(why) : list && h("p", { role: "status" }, `${amount} in the last ${span(list.retention_s)}.`),
      list && why && note("This list is from before, so some may be missing."),
      list && !why && !list.complete && note(gap(list.complete_from_ms)),
      answers.length > 0 && table(["Answered", "Route", "Receipt"], answers.map(row), answers.map((it) => it.receipt)),
      list?.next_from_ms && h("button", { onclick: () => show(pages + 1) }, "Show more"),
    );
  };
  const show = (pages) => {
    const signal = nextSignal();
    watch(["status", "verdicts"], signal, () => draw(pages));
    repeat(pages * LIST_REST_MS, signal, async () => {
      const read = await readTainted(pages).then((list) => [list], (error) => [list, error]);
      if (signal.aborted) return;
      [list, error] = read;
      draw(pages);
    });
  };
  const onclick = () => {
    if (!token.reportValidity()) return;
    [list, error] = [];
    show(1);
  };
  return card("Which of my answers are tainted?",
    note("A verdict taints every answer that its volunteer had a part in, even a checked one, to be safe."),
    note("You may not have seen them all: those that were broken off are here, and those of any other program that asks in your name. The demo does both."),
    h("button", { onclick }, "List them"),
    node,
  );
}

export function answers(signal, linked) {
  const token = tokenField("user", "Your token", signal);
  return [h("label", { class: "token" }, "Only the user who asked, or an operator, can look an answer up.", token), receiptCard(signal, token, linked), taintedCard(signal, token)];
}
