// The pool by stage. Volunteers are in order of name: who works with whom is not public.
import { h, legend, note, number, trouble, update } from "./dom.js";
import { atWork, nameFrom, pool, stageOf, stateOf, watch } from "./gateway.js";

const STANDINGS = ["serving", "away", "unreachable", "revoked", "flagged"];
// By the most volunteers in a stage: the side of a cell and the gap, in pixels.
const SIZES = [[10, 70, 5], [60, 16, 3], [200, 9, 2], [800, 6, 1], [Infinity, 3, 0]];

function cell(volunteer, named) {
  const [{ name, class: hardware }, standing] = [volunteer, stateOf(volunteer)];
  const title = `${name}, ${hardware}, ${standing}`;
  // Tabbing through thousands of cells helps nobody; the search box is there instead.
  const tabindex = named || standing === "flagged" ? null : -1;
  // A machine that came by a link has ten digits.
  const label = named && [name.replace(/-\d{2,}(\d{4})$/, "-…$1"), h("small", {}, standing === "serving" ? hardware : standing)];
  return h("a", { class: standing, href: `#/volunteers/${name}`, title, tabindex }, label);
}

export function mapCard(signal) {
  const stages = [];
  const column = ({ tally, cells }, i) =>
    h("div", { class: "stage" }, h("header", {}, h("b", {}, `Stage ${i + 1}`), tally), cells);
  const map = h("div", { class: "map" });
  const empty = note("Nobody has joined yet. An operator invites a volunteer with ", h("code", {}, "hearthmesh invite"), ".");

  watch(["status"], signal, () => {
    if (stages.length || !pool.status) return;
    while (stages.length < pool.status.stages) stages.push({ tally: h("span"), cells: h("div", { class: "cells" }) });
    map.style.setProperty("--columns", Math.min(stages.length, 8));
    map.replaceChildren(...stages.map(column));
  });
  watch(["status", "volunteers"], signal, () =>
    stages.forEach(({ tally }, i) => {
      const online = atWork()?.[i];
      tally.textContent = online === undefined ? "–" : `${number(online)} online`;
      tally.className = online === 0 ? "bad" : online === 1 ? "warn" : "plain";
    }),
  );
  function drawVolunteers() {
    const members = stages.map((_, i) => pool.volunteers?.filter(({ name, moved_to }) => stageOf(name) === i + 1 && !moved_to) ?? []);
    const size = SIZES.find(([most]) => members.every((list) => list.length <= most));
    const named = size === SIZES[0];
    map.classList.toggle("named", named);
    map.style.setProperty("--cell", `min(100%, ${size[1]}px)`);
    map.style.setProperty("--gap", `${size[2]}px`);
    stages.forEach(({ cells }, i) => update(cells, members[i].map((one) => cell(one, named))));
    empty.hidden = pool.volunteers?.length !== 0;
  }
  watch(["status", "volunteers"], signal, drawVolunteers);

  const name = h("input", { placeholder: "Such as s1-0", "aria-label": "A volunteer's name", required: "", size: 10, autocapitalize: "off", spellcheck: "false" });
  const advice = h("div", { hidden: "" });
  const onsubmit = (event) => {
    event.preventDefault();
    const meant = nameFrom(name.value);
    if (meant) location.hash = `#/volunteers/${meant}`;
    else update(advice, trouble("a volunteer's name is its stage and a number, such as s1-0"));
    advice.hidden = Boolean(meant);
  };
  const search = h("form", { onsubmit }, name, h("button", {}, "Find"));
  return h("section", { class: "card" },
    h("div", { class: "heading" }, h("h2", {}, "The pool, by stage"), search),
    advice,
    note("Each request passes through one volunteer of every stage, in order."),
    map,
    empty,
    legend(STANDINGS.map((standing) => [standing, standing])),
  );
}
