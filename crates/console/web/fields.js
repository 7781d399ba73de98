// Fields that more than one form has.

import * as format from "./format.js";
import { html } from "./parts.js";

const MAX_AMOUNT = 2n ** 63n - 1n;
/** Commas stand only between thousands, so that a decimal comma is refused rather than misread. */
const AMOUNT = /^([1-9][0-9]*|[1-9][0-9]{0,2}(,[0-9]{3})+)$/;

/**
 * @param {string} text An amount as it was typed.
 * @returns {string}
 */
export const digitsOf = (text) => text.replaceAll(",", "");

/**
 * An input that holds its form back while it has a `fault`. It has no `maxlength`, with which a
 * browser would cut what is typed or pasted.
 *
 * @param {{fault?: string | false}} props
 */
export function CheckedInput({ fault, ...rest }) {
  /** @param {HTMLInputElement | null} input */
  const mark = (input) => input?.setCustomValidity(fault || "");
  return html`<input autocomplete="off" ...${rest} ref=${mark} />`;
}

/** @param {{value: string}} props */
export function AmountInput(props) {
  const { value } = props;
  const fault = AMOUNT.test(value)
    ? BigInt(digitsOf(value)) > MAX_AMOUNT && `An amount is at most ${format.amount(MAX_AMOUNT)}.`
    : value && "Give a whole number of the instrument's smallest unit.";
  return html`<${CheckedInput} inputmode="numeric" ...${props} fault=${fault} />`;
}

/** @param {{names: string[]}} props */
export const Options = ({ names }) => html`
  <option value="">Choose…</option>
  ${names.map((name) => html`<option key=${name}>${name}</option>`)}
`;
