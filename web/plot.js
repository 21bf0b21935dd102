// One kind of plot, drawn again at its real size whenever that changes, so that text stays legible.
import { h, isInfinite, legend, number, svg } from "./dom.js";

const HEIGHT = 240;
const MARGIN = { left: 50, right: 22, top: 24, bottom: 38 };

// An axis over `values`. One that it cannot hold, such as infinity, is drawn at the edge.
function scale(axis, values, from, to, wanted) {
  const forward = axis.log ? Math.log10 : (value) => value;
  const finite = values.filter((value) => !isInfinite(value)).map(forward).filter(Number.isFinite);
  let low = finite.reduce((a, b) => Math.min(a, b), axis.log ? (finite[0] ?? 0) : (axis.from ?? 0));
  let high = finite.reduce((a, b) => Math.max(a, b), axis.to ?? low);
  if (high === low) high += 1;
  const rough = (high - low) / wanted;
  const decade = 10 ** Math.floor(Math.log10(rough));
  const neat = [1, 2, 5, 10].map((factor) => factor * decade).find((step) => step >= rough);
  const step = axis.log || axis.whole ? Math.max(1, neat) : neat;
  [low, high] = [Math.floor(low / step) * step, Math.ceil(high / step) * step];
  const ticks = Array.from({ length: Math.round((high - low) / step) + 1 }, (_, i) => low + i * step);
  const share = (value) => Math.min(1, Math.max(0, (forward(value) - low) / (high - low)));
  return {
    at: (value) => from + share(value) * (to - from),
    ticks: ticks.map((tick) => (axis.log ? 10 ** tick : tick)),
    text: axis.format ?? number,
  };
}

function marks({ kind, tone, points }, x, y) {
  const r = points.length > 20 ? 2.5 : 4;
  const dot = ([a, b]) =>
    svg("circle", { class: `dot ${tone}`, cx: x.at(a), cy: y.at(b), r }, svg("title", {}, y.text(b)));
  const path = points.map(([a, b]) => `${x.at(a)},${y.at(b)}`).join(" ");
  return [
    kind !== "dots" && svg("polyline", { class: `line ${tone}`, points: path }),
    kind !== "line" && points.map(dot),
  ];
}

function draw({ series, rules = [], bands = [], height = HEIGHT, ...axes }, width) {
  const [left, right] = [MARGIN.left, width - MARGIN.right];
  const [top, bottom] = [MARGIN.top, height - MARGIN.bottom];
  const heights = series.flatMap(({ points }) => points.map(([, b]) => b));
  const x = scale(axes.x, series.flatMap(({ points }) => points.map(([a]) => a)), left, right, width / 70);
  const y = scale(axes.y, heights.concat(rules.map((rule) => rule.y)), bottom, top, height / 48);
  const across = (value, style) =>
    svg("line", { class: style, x1: left, x2: right, y1: y.at(value), y2: y.at(value) });
  const text = (words, a, b, anchor, style) =>
    svg("text", { x: a, y: b, "text-anchor": anchor, class: style }, words);
  const band = ({ from, to, tone }) => {
    const size = { width: Math.max(2, x.at(to) - x.at(from)), height: bottom - top };
    return svg("rect", { class: `band ${tone} ${from === to ? "instant" : ""}`, x: x.at(from), y: top, ...size });
  };
  return svg(
    "svg",
    { height, role: "img", "aria-label": `${axes.y.label} against ${axes.x.label}` },
    bands.map(band),
    y.ticks.map((tick) => [across(tick, "grid"), text(y.text(tick), left - 8, y.at(tick) + 4, "end")]),
    x.ticks.map((tick) => text(x.text(tick), x.at(tick), bottom + 17, "middle")),
    text(axes.y.label, 0, 12, "start"),
    text(axes.x.label, (left + right) / 2, height - 3, "middle"),
    series.map((one) => marks(one, x, y)),
    rules.map((rule) => [
      across(rule.y, `rule ${rule.tone}`),
      text(rule.label, left + 6, y.at(rule.y) + (y.at(rule.y) < top + 16 ? 15 : -6), "start", `label ${rule.tone}`),
    ]),
  );
}

// spec: { x, y: { label, log?, whole?, from?, to?, format? },
//         series: [{ name, tone, kind: "line" | "dots" | "dotted-line", points }],
//         rules?: [{ y, label, tone }], bands?: [{ from, to, name, tone }], height? }
export function plot(spec) {
  const canvas = h("div", {}, draw(spec, 560));
  const redraw = ([{ contentRect }]) => contentRect.width && canvas.replaceChildren(draw(spec, contentRect.width));
  new ResizeObserver(redraw).observe(canvas);
  const named = [...spec.series, ...(spec.bands ?? [])].filter((one) => one.name);
  const entries = new Map(named.map((one) => [one.name, one.tone]));
  return h("figure", {}, canvas, legend([...entries].map(([name, tone]) => [tone, name])));
}
