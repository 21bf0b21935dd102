// What only operators may see: open cases, since a volunteer must not learn that it is watched, and users' usage.
import { badge, card, h, note, number, p, table, trouble, update, when } from "./dom.js";
import { call, pool, repeat, successive, tokenOf, watch } from "./gateway.js";
import { tokenField } from "./token.js";

const REFRESH_MS = 2000;
const HEADS = ["Volunteer", "Signs (e-value)", "Rows beyond the bound", "Requests left in quarantine", "In exact", "Baseline"];
const USAGE_HEADS = ["User", "Requests", "Model's tokens", "Last asked", "Their tokens, by serial"];

const row = (one) => [
  h("a", { href: `#/volunteers/${one.volunteer}` }, one.volunteer),
  h("div", { class: "route" }, one.signs.map(([sign, e]) => badge("warn", `${sign} ${number(e)}`))),
  number(one.hits),
  number(one.quarantine_requests),
  one.exact ? "yes" : "no",
  number(one.baseline),
];

const caseTable = ({ cases }) => (cases.length ? table(HEADS, cases.map(row), cases.map((one) => one.volunteer)) : p("No case is open."));

function limits({ serial, tokens, budget, expires_s }) {
  const isSpent = budget !== null && tokens >= budget;
  const isExpired = expires_s !== null && expires_s * 1e3 <= Date.now();
  return h("div", {}, h("code", {}, serial),
    budget !== null && [" ", badge(isSpent ? "warn" : "plain", `${number(tokens)} of ${number(budget)}`)],
    expires_s !== null && [" ", badge(isExpired ? "warn" : "plain", `${isExpired ? "expired" : "expires"} ${when(expires_s * 1e3)}`)],
  );
}

function usageTable({ users, complete }) {
  const row = (one) => [one.user, number(one.requests), number(one.tokens), when(one.last_used_ms), one.keys.map(limits)];
  return [
    !complete && note("Some gateway has not been heard lately, so these may be too low."),
    users.length ? table(USAGE_HEADS, users.map(row), users.map((one) => one.user)) : p("Nobody has asked anything yet."),
  ];
}

// A node that shows `path`, as `draw` draws it, until `signal` ends.
function live(path, draw, signal) {
  const node = h("div", { class: "stack" });
  let content;
  const show = () => update(node, pool.status === null ? trouble("the gateway does not answer") : content?.());
  watch(["status"], signal, show);
  repeat(REFRESH_MS, signal, async () => {
    content = await call(path, { as: "operator" }).then((body) => () => draw(body), (error) => () => trouble(error.message));
    show();
  });
  return node;
}

export function cases(leaving) {
  const [open, usage] = [h("div"), h("div")];
  const nextSignal = successive(leaving);
  const start = () => {
    const signal = nextSignal();
    open.replaceChildren(live("v1/cases", caseTable, signal));
    // A user's token would get one row, which would pass for everybody's.
    const isUsers = tokenOf("operator").startsWith("hm1.user");
    usage.replaceChildren(isUsers ? trouble("this is for operators") : live("v1/usage", usageTable, signal));
  };
  const onsubmit = (event) => {
    event.preventDefault();
    start();
  };
  if (tokenOf("operator")) start();
  return [
    card("Open cases",
      note("A case is a reason to look closer, never blame: honest volunteers appear here too. Do not tell a volunteer that it is listed. The box is for an operator's token."),
      h("form", { onsubmit }, tokenField("operator", "An operator's token", leaving), h("button", {}, "Show")),
      open,
      note("A sign is something odd about a volunteer, and its e-value the odds against chance; a high one gets its work recomputed. " +
        "A row beyond the bound is a result that honest rounding cannot explain, and only those lead to a verdict.")),
    card("Usage", note("Each user's totals, over all gateways and all time."), usage),
    note("The pool's health, its stages and its traffic are in ", h("a", { href: "#/pool" }, "the overview"), "."),
  ];
}
