// Puts data on the page. It only ever sets text, so nobody's name can become markup.

export const byId = (id) => document.getElementById(id);

// Leaves equal text alone, which keeps a selection and spares the layout.
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export function fill(element, texts) {
  for (const [selector, text] of Object.entries(texts)) setText(element.querySelector(selector), text);
}

// Makes `parent`'s children match `items`. An item keeps its element, so links stay clickable.
export function showAll(parent, template, items, keyOf, show) {
  const wanted = new Map(items.map((item) => [String(keyOf(item)), item]));
  const kept = new Map();
  for (const child of [...parent.children]) {
    if (wanted.has(child.dataset.key)) kept.set(child.dataset.key, child);
    else child.remove();
  }
  let next = parent.firstElementChild;
  for (const [key, item] of wanted) {
    let element = kept.get(key);
    if (!element) {
      element = byId(template).content.firstElementChild.cloneNode(true);
      element.dataset.key = key;
    }
    if (element === next) next = next.nextElementSibling;
    else parent.insertBefore(element, next);
    show(element, item);
  }
}

// The address names the guest and the night that are on show. Choosing one keeps the other.
export const chosen = (what) => new URLSearchParams(location.hash.slice(1)).get(what);

export function addressWith(what, value) {
  const choices = new URLSearchParams(location.hash.slice(1));
  choices.set(what, value);
  return `#${choices}`;
}

export function link(anchor, what, value) {
  // The other choice may have changed by the time of the click.
  anchor.onclick = () => void (anchor.href = addressWith(what, value));
  anchor.onclick();
}

export function linkGuest(anchor, name) {
  setText(anchor, name);
  link(anchor, "guest", name);
}

export const count = (number) => number.toLocaleString("en");

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function bytes(number) {
  const power = Math.min(Math.floor(Math.log2(Math.max(number, 1)) / 10), 5);
  const scaled = number / 1024 ** power;
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power];
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${unit}`;
}

export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  const whole = Math.round(seconds);
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor((whole % 3600) / 60)} min`;
}
