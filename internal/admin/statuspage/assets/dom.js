// Element construction and number formats. Strings only ever become text nodes or attribute values.

/** @typedef {Record<string, string | number | boolean>} Attributes */
/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const createHtml = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const createSvg = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(x: number, y: number, classes: string, text: string) => SVGElement} */
export const createLabel = (x, y, classes, text) => createSvg("text", { x, y, class: classes }, text);

/** @type {(x1: number, y1: number, x2: number, y2: number, classes: string) => SVGElement} */
export const createLine = (x1, y1, x2, y2, classes) => createSvg("line", { x1, y1, x2, y2, class: classes });

/** @type {(...titles: string[]) => HTMLElement} */
export const createHeaderRow = (...titles) => createHtml("tr", {}, ...titles.map((title) => createHtml("th", { title }, createHtml("span", {}, title))));

/** @type {(id: string) => Element} */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * Returns round values from 0 to at least maximum, in at most stepCount steps.
 * @type {(maximum: number, stepCount: number) => number[]}
 */
export function listTicks(maximum, stepCount) {
  const least = Math.max(maximum, 1) / stepCount;
  const magnitude = 10 ** Math.floor(Math.log10(least));
  const step = magnitude * ([1, 2, 2.5, 5].find((factor) => factor * magnitude >= least) ?? 10);
  return Array.from({ length: Math.ceil((stepCount * least) / step) + 1 }, (_, index) => Number((index * step).toPrecision(6)));
}

/** @type {<T>(items: T[], getValue: (item: T) => number) => number} */
export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

/**
 * Rounds to a tenth first, as the node does for round trips, so that equal figures are printed alike.
 * @type {(value: number) => string}
 */
export const formatNumber = (value) => (Math.round(10 * value) / 10).toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(name: string) => string} */
export const truncateName = (name) => (name.length > 15 ? `${name.slice(0, 14)}…` : name);

/**
 * Returns about the greatest width in pixels of a truncated name in a chart.
 * @type {(name: string) => number}
 */
export const estimateNameWidth = (name) => 8.5 * truncateName(name).length;
