// Updates the page in place. A replaced element would lose its selection, its focus and a click that has begun.

import { getElement } from "./dom.js";

/** @type {(current: Element, expected: Element) => void} */
function patchElement(current, expected) {
  for (const name of new Set([...current.getAttributeNames(), ...expected.getAttributeNames()])) {
    const value = expected.getAttribute(name);
    if (value === current.getAttribute(name)) continue;
    if (value === null) current.removeAttribute(name);
    // The content security policy forbids setting the attribute style.
    else if (name === "style" && current instanceof HTMLElement) current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...expected.childNodes]);
}

/** @type {(parent: Element, children: Node[]) => void} */
function patchChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  children.forEach((expected, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(expected);
    else if (current.nodeName !== expected.nodeName) current.replaceWith(expected);
    else if (current instanceof Element && expected instanceof Element) patchElement(current, expected);
    else if (current.nodeValue !== expected.nodeValue) current.nodeValue = expected.nodeValue;
  });
}

/**
 * Makes the content of the element with the given id equal to children.
 * @type {(id: string, ...children: import("./dom.js").Child[]) => void}
 */
export const renderChildren = (id, ...children) =>
  patchChildren(getElement(id), children.filter((child) => child !== "").map((child) => (typeof child === "string" ? new Text(child) : child)));

/**
 * Reports whether the user has selected text in the element with the given id, and marks the element as paused if so.
 * @type {(id: string) => boolean}
 */
export function pauseIfSelected(id) {
  const selection = getSelection();
  const isSelected = selection !== null && !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(getElement(id));
  return getElement(id).classList.toggle("paused", isSelected);
}
