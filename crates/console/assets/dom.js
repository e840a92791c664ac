// The only way that anything gets on the page. A string becomes a text node, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((it) => it != null && it !== false);

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Makes `parent` show `children`, changing only what differs, so focus and selections stay. */
export function show(parent, ...children) {
  const wanted = [...html("div", {}, children).childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName || old.id !== node.id) old.replaceWith(node);
    else if (!old.isEqualNode(node)) mend(old, node);
  });
}

function mend(old, node) {
  if (old.nodeType === Node.TEXT_NODE) return void (old.data = node.data);
  for (const { name } of [...old.attributes]) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  show(old, ...node.childNodes);
}

/** The address of a page. All that the console shows is decided by its address. */
export const route = (page, options = {}) =>
  `#${page}?${new URLSearchParams(Object.entries(options).filter(([, it]) => it != null))}`;

export const card = (title, note, ...body) =>
  html("section", { class: "card" }, html("h2", {}, title, note && html("small", {}, note)), body);

export const empty = (...text) => html("p", { class: "empty" }, text);

export const badge = (kind, text) => html("span", { class: `badge ${kind}` }, text);

/** Each column is its heading, a function that gives a row's cell, and perhaps a class. */
export function table(columns, rows) {
  const line = (tag, of) => html("tr", {}, columns.map((it) => html(tag, { class: it[2] }, of(it))));
  const head = html("thead", {}, line("th", ([heading]) => heading));
  const body = html("tbody", {}, rows.map((row) => line("td", ([, cell]) => cell(row))));
  return html("div", { class: "scroll" }, html("table", {}, head, body));
}

export const field = (label, name, value, type = "text", placeholder = null) =>
  html("label", {}, label, html("input", { name, type, value, placeholder, min: 0, autocomplete: "off" }));
