// Fields that more than one form has.

import { Problem } from "./api.js";
import { listingOf, lookUp, quantity } from "./directory.js";
import { html } from "./parts.js";
import { useEffect, useState } from "./vendor/hooks.js";

/** @import { Api, TypedAmount } from "./types.js" */

const MAX_AMOUNT = 2n ** 63n - 1n;
/** Commas stand only between thousands, so that a decimal comma is refused rather than misread. */
const AMOUNT = /^(0|[1-9][0-9]*|[1-9][0-9]{0,2}(,[0-9]{3})+)(\.[0-9]+)?$/;

/**
 * @param {string} text An amount as it was typed.
 * @param {string} instrument
 * @returns {string} In the instrument's smallest unit.
 */
export function digitsOf(text, instrument) {
  const [whole, fraction = ""] = text.replaceAll(",", "").split(".");
  return text && String(BigInt(whole + fraction.padEnd(listingOf(instrument)?.decimals ?? 0, "0")));
}

/** @type {(text: string, instrument: string) => TypedAmount} */
export const typedAmount = (text, instrument) => ({ text, instrument, digits: digitsOf(text, instrument) });

/**
 * Governance can correct decimals while a form is open. This fails unless what the page shows of these
 * instruments, and what was typed, still mean what is about to be sent.
 *
 * @param {Api} api
 * @param {string[]} instruments
 * @param {TypedAmount[]} typed
 */
export async function checkAmounts(api, instruments, typed) {
  const shown = instruments.map((it) => listingOf(it)?.decimals ?? 0);
  await lookUp(api.call, new Set(instruments), true);
  /** @param {TypedAmount} amount */
  const isMisread = ({ text, instrument, digits }) =>
    text && (faultOf(text, instrument) || digitsOf(text, instrument) !== digits);
  const changed =
    instruments.find((it, index) => (listingOf(it)?.decimals ?? 0) !== shown[index]) ??
    typed.find(isMisread)?.instrument;
  if (!changed) return;
  const message = `The decimals of ${changed} have changed. Check the amounts in the form again.`;
  throw new Problem({ code: "INVALID_REQUEST", message, retryable: false });
}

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

/**
 * @param {string} text
 * @returns {string | false} Why a node would refuse it as an offer's reference.
 */
export function faultOfReference(text) {
  if (!text || [...text].length > 64) return "A reference has 1 to 64 characters.";
  return /[^\t\n\r -\ud7ff\ue000-\ufffd\u{10000}-\u{10ffff}]/u.test(text) && "It holds a character that cannot be printed.";
}

/**
 * @param {string} text
 * @param {string} instrument
 */
function faultOf(text, instrument) {
  if (instrument && !listingOf(instrument)) return `The registry has no instrument ${instrument}.`;
  const places = listingOf(instrument)?.decimals ?? 0;
  const fits = AMOUNT.test(text) && /[1-9]/.test(text) && (text.split(".")[1] ?? "").length <= places;
  if (!fits && places) return `Give an amount with at most ${places} decimals, after a point.`;
  if (!fits) return "Give a whole number of the instrument's smallest unit.";
  const isTooLarge = BigInt(digitsOf(text, instrument)) > MAX_AMOUNT;
  return isTooLarge && `An amount is at most ${quantity(MAX_AMOUNT, instrument)}.`;
}

/**
 * It holds its form back until the instrument's decimals are known.
 *
 * @param {{value: string, instrument: string, most?: string, api: {call: import("./directory.js").Call}}} props
 */
export function AmountInput({ api, instrument, most, ...rest }) {
  const [, setLookedUp] = useState("");
  useEffect(() => {
    if (!instrument || listingOf(instrument)) return;
    lookUp(api.call, [instrument]).then(() => setLookedUp(instrument), () => {});
  }, [instrument, rest.value]);
  const isTooMuch = () =>
    !!most && !faultOf(most, instrument) && BigInt(digitsOf(rest.value, instrument)) > BigInt(digitsOf(most, instrument));
  const fault = rest.value && (faultOf(rest.value, instrument) || (isTooMuch() && `It is at most ${most}.`));
  return html`<${CheckedInput} inputmode="decimal" ...${rest} fault=${fault} />`;
}

/**
 * A drop-down list of `names`. If the `registry` has more pages, any name can be typed instead.
 *
 * @param {{registry: {next_page_token: string}, names: string[], children?: unknown}} props
 */
export const NameInput = ({ registry, names, children, ...rest }) =>
  registry.next_page_token
    ? html`<input autocomplete="off" ...${rest} />`
    : html`<select ...${rest}><${Options} names=${names} />${children}</select>`;

/** @param {{names: string[]}} props */
const Options = ({ names }) => html`
  <option value="">Choose…</option>
  ${names.map((name) => html`<option key=${name}>${name}</option>`)}
`;
