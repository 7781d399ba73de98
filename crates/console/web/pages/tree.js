// A trade's tree as one party knows it: the header, its own legs, and hashes in place of the rest.

import * as format from "../format.js";
import { Card, Hash, Leg, Loaded, html, usePolled } from "../parts.js";

const Leaf = ({ name, isHidden, children }) => html`
  <li>
    <div class="leaf ${isHidden ? "hidden" : "open"}">
      <h3>${name}</h3>
      <div>${children}</div>
    </div>
  </li>
`;

function Hashed({ receipt }) {
  const open = receipt.legs.map(({ place, leg }) => ({
    place,
    leaf: html`<${Leaf} name="Leg ${place}"><${Leg} leg=${leg} /><//>`,
  }));
  const hidden = receipt.hidden.map(({ first_place: first, last_place: last, hash }) => ({
    place: first,
    leaf: html`
      <${Leaf} name=${first === last ? `Leg ${first}` : `Legs ${first}–${last}`} isHidden>
        <${Hash} hex=${format.hex(hash)} />
        <div class="quiet">Does not concern ${receipt.party}</div>
      <//>
    `,
  }));
  return html`
    <div class="tree">
      <div class="leaf root">
        <h3>Root</h3>
        <${Hash} hex=${format.hex(receipt.root)} />
      </div>
      <ul>
        <${Leaf} name="Header">
          <div>${receipt.trade_id} by ${receipt.submitter}</div>
          <div class="quiet">
            Agreed by ${receipt.instructed ? "matching instructions" : "mandates"}
          </div>
        <//>
        ${[...open, ...hidden].sort((a, b) => a.place - b.place).map((it) => it.leaf)}
      </ul>
    </div>
  `;
}

function save(receipt) {
  const file = new Blob([JSON.stringify(receipt, null, 2)], { type: "application/json" });
  const [href, download] = [
    URL.createObjectURL(file),
    `receipt-${receipt.submitter}-${receipt.trade_id}.json`,
  ];
  Object.assign(document.createElement("a"), { href, download }).click();
  URL.revokeObjectURL(href);
}

export function Tree({ api, party, update: { submitter, trade_id, offset } }) {
  const load = (signal, known) =>
    known ?? api.call("receipt", { party, submitter, trade_id, min_offset: offset }, signal);
  const result = usePolled(load, [offset]);
  return html`
    <${Card}
      title="Tree"
      aside=${
        result.data &&
        html`<button onClick=${() => save(result.data)}>Save receipt</button>`
      }
    >
      <${Loaded} result=${result} what="the tree">
        ${(receipt) => html`<${Hashed} receipt=${receipt} />`}
      <//>
    <//>
  `;
}

/** For a trade that has not committed, whose hashes prove nothing and are not kept. */
export const OwnLegs = ({ legs, note }) => html`
  <${Card} title="Your legs">
    <div class="tree">
      <ul class="plain">
        ${legs.map((leg) => html`<${Leaf} name="Leg"><${Leg} leg=${leg} /><//>`)}
      </ul>
      <p class="quiet">${note}</p>
    </div>
  <//>
`;
