// Holds, cancellations and revocations that the node has yet to confirm. Money moves if one is lost, so
// each is stored before it is sent, and every page lists it once the page that sent it has gone.

import { unconfirmedSends } from "./api.js";
import { GuardedButton } from "./guard.js";
import { Card, html } from "./parts.js";

/** @typedef {{party: string, what: string}} Retraction */

/** @type {(party: string) => ReturnType<typeof unconfirmedSends>} Each one's address, by its words. */
const stored = (party) => unconfirmedSends(`${party} retractions`);

/** @type {Set<string>} Those whose own page still shows how they stand. */
const inSight = new Set();

/**
 * @param {Retraction} retraction
 * @param {AbortSignal} page It ends when the user leaves.
 * @returns {() => void} Strikes it from the list.
 */
export function noteRetraction({ party, what }, page) {
  stored(party).add(what, location.hash);
  inSight.add(what);
  page.addEventListener("abort", () => inSight.delete(what));
  return () => stored(party).forget(what);
}

/** @param {{parties: string[]}} props */
export function Retractions({ parties }) {
  /** @type {(party: string, what: string, address: string) => unknown} */
  const row = (party, what, address) => html`
    <li class="actions" key="${party} ${what}">
      <a href=${address}><bdi>${what}</bdi>, for ${party}</a>
      <${GuardedButton} alwaysAsks question="Stop listing it?" onPress=${() => stored(party).forget(what)}>
        Forget
      <//>
    </li>
  `;
  const rows = parties.flatMap((party) =>
    [...stored(party).all()]
      .filter(([what]) => !inSight.has(what))
      .map(([what, address]) => row(party, what, address)),
  );
  if (!rows.length) return null;
  return html`
    <${Card} title="Still to be confirmed">
      <div class="tree">
        <p>These may not have taken effect. Look each up, and make it again if need be.</p>
        <ul class="plain">${rows}</ul>
      </div>
    <//>
  `;
}
