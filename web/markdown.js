// Draws a model's Markdown. A volunteer may have chosen the text, so it never goes to the browser as HTML:
// the library only parses it, and the nodes are made here, with no attribute of the text's choosing but a link.
import { h } from "./dom.js";
import markdownIt from "./vendor/markdown-it.js";

// The parser does not limit how deep emphasis goes, and some thousand levels freeze a browser.
const DEPTH_MAX = 32;

// Drawing an image would fetch it, which can give the chat away. Without that rule it is a link.
const parser = markdownIt({ html: false }).disable("image");
parser.validateLink = (url) => /^https?:\/\//i.test(url) && URL.canParse(url);

function opened(token) {
  if (token.tag === "a") return h("a", { href: token.attrGet("href"), target: "_blank", rel: "noopener noreferrer nofollow" });
  if (token.tag === "ol") return h("ol", { start: token.attrGet("start") });
  // The page's own headings rank above an answer's.
  return h(/^h\d$/.test(token.tag) ? "h4" : token.tag);
}

function closed(node) {
  if (node.localName === "table") return h("div", { class: "scroll" }, node);
  // A link's words cannot hide where it leads.
  if (node.localName === "a" && node.textContent !== node.getAttribute("href")) return [node, ` (${node.host})`];
  return node;
}

function leaf({ type, content, children }) {
  if (type === "inline") return nodesOf(children);
  if (type === "fence" || type === "code_block") return h("pre", {}, h("code", {}, content));
  if (type === "code_inline") return h("code", {}, content);
  if (type === "hr") return h("hr");
  return type.endsWith("break") ? "\n" : content;
}

function nodesOf(tokens) {
  const open = [h("div")];
  // The paragraphs of a tight list are hidden.
  const isDrawn = ({ hidden, nesting, level }) => !hidden && (nesting === 0 || level < DEPTH_MAX);
  for (const token of tokens.filter(isDrawn)) {
    if (token.nesting > 0) {
      open.push(opened(token));
    } else {
      const nodes = token.nesting < 0 ? closed(open.pop()) : leaf(token);
      open.at(-1).append(...[nodes].flat());
    }
  }
  return [...open[0].childNodes];
}

export const markdown = (text) => nodesOf(parser.parse(text, {}));
