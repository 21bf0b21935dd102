// A field for a token, which is kept for as long as the tab is open and sent to this gateway only.
import { h } from "./dom.js";

export function tokenField(kind, label, signal) {
  const field = h("input", { type: "password", placeholder: label, "aria-label": label, required: "", autocomplete: "off" });
  const recall = () => (field.value = sessionStorage.getItem(kind) ?? "");
  field.oninput = () => {
    sessionStorage.setItem(kind, field.value);
    dispatchEvent(new Event("token"));
  };
  addEventListener("token", () => document.activeElement !== field && recall(), { signal });
  recall();
  return field;
}
