// The cautions of a review, as the user sees and waives them.

import { Loaded, html, usePolled } from "../parts.js";
import { useEffect, useMemo, useState } from "../vendor/hooks.js";
import { remedy } from "./duplicates.js";
import { References } from "./lookup.js";

/** @import { Reference } from "../types.js" */
/** @import { Caution, Report } from "./cautions.js" */
/** @import { Announcement } from "./duplicates.js" */

const EXAMINE_EVERY_MS = 5000;

/**
 * A waiver holds for the words and the trades that the user saw, and for no others.
 *
 * @type {(caution: Caution) => string}
 */
const identity = ({ text, waiver, trades }) =>
  JSON.stringify([text, waiver, trades?.map(nameOf).sort()]);

/** @param {{caution: Caution, isWaived: boolean, onToggle: () => void}} props */
const Warning = ({ caution: { text, trades, better, waiver }, isWaived, onToggle }) => html`
  <div class="caution" role="status">
    <p>${text}</p>
    ${trades && html`<${References} trades=${trades} />`}
    ${better && html`<p><a class="button" href=${better.address}>${better.text}</a></p>`}
    ${
      waiver &&
      html`
        <label class="choice">
          <input type="checkbox" checked=${isWaived} onChange=${onToggle} />
          <strong>${waiver}</strong>
        </label>
      `
    }
  </div>
`;

/** @type {(report: Report) => Reference[]} */
const tradesOf = (report) => report.cautions.flatMap((it) => it.trades ?? []);

/** @type {(trade: Reference) => string} */
const nameOf = (trade) => `${trade.submitter} ${trade.trade_id}`;

/** @param {{trades?: Reference[], address: string}} props Without `trades`, the search has failed. */
const Crossed = ({ trades, address }) => html`
  <div class="review">
    <div class="caution" role="alert">
      <p>
        ${
          trades
            ? "Your entry stands. These were made at the same moment, with much the same terms, so the " +
              `deal may settle twice. ${remedy(trades, "cancel yours, or agree an opposite trade if yours has settled too")}`
            : "Your entry stands. The search for another that was made at the same moment has failed."
        }
      </p>
      ${trades && html`<${References} trades=${trades} />`}
      <p><a href=${address}>Go to your entry</a></p>
    </div>
  </div>
`;

/**
 * @typedef {object} Cautions
 * @property {Report} [report]
 * @property {boolean} isClear
 * @property {unknown} warnings
 * @property {() => Promise<Report | undefined>} recheck Announces a send, and examines once more. It gives the report
 *   only if all of it is waived.
 * @property {(search: () => Promise<Report>, address: string) => Promise<void>} findCrossed Searches once more after a
 *   send, for an entry that was not announced, such as a program's. Without a find, it goes to the address.
 * @property {unknown} crossed What to show in place of the review, after such a find.
 */

/**
 * @param {(rivals: Announcement[], signal?: AbortSignal) => Promise<Report>} examine
 * @param {() => Promise<Announcement[]>} announce
 * @param {object} subject What is examined.
 * @returns {Cautions}
 */
export function useCautions(examine, announce, subject) {
  const [[round, setRound], [waived, setWaived]] = [useState(0), useState({})];
  const review = useMemo(() => ({ seen: new Set(), rivals: [], isLeft: false }), []);
  const load = (/** @type {AbortSignal} */ signal) => examine(review.rivals, signal);
  const result = usePolled(load, [subject, round], EXAMINE_EVERY_MS);
  const isWaived = (/** @type {Caution} */ caution) => !!waived[identity(caution)];
  /** @type {Caution[]} */
  const cautions = result.data?.cautions ?? [];
  const warnings = html`
    ${!result.data && html`<${Loaded} result=${result} what="other entries of this deal" />`}
    ${result.data?.gap && html`<p class="quiet">${result.data.gap}</p>`}
    ${cautions.map(
      (caution) => html`
        <${Warning}
          caution=${caution}
          isWaived=${isWaived(caution)}
          onToggle=${() => setWaived({ ...waived, [identity(caution)]: !isWaived(caution) })}
        />
      `,
    )}
  `;
  const [crossed, setCrossed] = useState();
  useEffect(() => () => void (review.isLeft = true), []);
  /** @type {Cautions["findCrossed"]} */
  const findCrossed = async (search, address) => {
    // An offer's own trades are no further entries.
    const isNew = (/** @type {Reference} */ it) =>
      !review.seen.has(nameOf(it)) && (it.isOffer || !/^offer-[0-9a-f]{24}/.test(it.trade_id));
    const trades = await search().then(
      (it) => tradesOf(it).filter(isNew),
      () => undefined,
    );
    if (trades?.length !== 0) setCrossed(html`<${Crossed} ...${{ trades, address }} />`);
    else if (!review.isLeft) location.hash = address;
  };
  const recheck = async () => {
    review.rivals = await announce();
    const fresh = await examine(review.rivals);
    review.seen = new Set(tradesOf(fresh).map(nameOf));
    if (fresh.cautions.every(isWaived)) return fresh;
    setRound(round + 1);
    return undefined;
  };
  const isClear = !!result.data && cautions.every(isWaived);
  return { report: result.data, isClear, warnings, recheck, findCrossed, crossed };
}
