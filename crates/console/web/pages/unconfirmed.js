// The sends that had no answer. They stand above the forms, since a user who has lost sight of one may otherwise
// make it again under a new id.

import { unconfirmedSends } from "../api.js";
import { GuardedButton } from "../guard.js";
import { Card, Status, fromAddress, html, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { tradesById } from "./lookup.js";
import { withReference } from "./offers.js";

/** @import { Api } from "../types.js" */

const LOOK_UP_EVERY_MS = 2000;
export const ENDED = /_(COMMITTED|ABORTED|REFUSED|SETTLED|FAILED|CANCELLED|EXPIRED)$/;

/**
 * @param {Api} api
 * @param {string} party
 * @param {string} address
 * @param {AbortSignal} signal
 * @returns {Promise<string | undefined>} The state of what the node has there.
 */
export async function statusAt(api, party, address, signal) {
  const [, page, name, id] = address.split("/").map(fromAddress);
  if (page === "offers") return (await withReference(api, party, name, signal))[0]?.state;
  return (await tradesById(api, party, id, signal)).trades.find((it) => it.submitter === name)?.status;
}

/** @param {{api: Api, party: string}} props */
export function Unconfirmed({ api, party }) {
  const sends = unconfirmedSends(party);
  /** @type {[Map<string, string>, (shown: Map<string, string>) => void]} */
  const [shown, setShown] = useState(sends.all);
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const addresses = [...sends.all().keys()];
    const found = await Promise.all(addresses.map((it) => statusAt(api, party, it, signal)));
    return new Map(addresses.map((it, index) => [it, found[index]]));
  };
  const statuses = usePolled(load, [party], LOOK_UP_EVERY_MS).data ?? new Map();
  /** @param {[string, string]} send */
  const row = ([address, id]) => html`
    <li class="actions" key=${address}>
      <a href=${address}>${id}</a>
      ${statuses.get(address) && html`<${Status} status=${statuses.get(address)} />`}
      <${GuardedButton}
        aria-label="Forget ${id}"
        question="Forget that ${id} may have gone out?"
        subject=${address}
        onPress=${() => (sends.forget(address), setShown(sends.all()))}
      >
        Forget
      <//>
    </li>
  `;
  /** @type {(title: string, text: string, hasEnded: boolean) => unknown} */
  const card = (title, text, hasEnded) => {
    const rows = [...shown].filter(([address]) => ENDED.test(statuses.get(address)) === hasEnded).map(row);
    return (
      rows.length > 0 &&
      html`<${Card} title=${title}><div class="tree"><p>${text}</p><ul class="plain">${rows}</ul></div><//>`
    );
  };
  return html`
    ${card("Not confirmed", "These may have gone out. Look each up, or send it again under the same id.", false)}
    ${card("Ended since", "These had no answer, and their ids now have an outcome. Check that it is of what you sent.", true)}
  `;
}
