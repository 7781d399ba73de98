// One trade as each node holds it. The demo reads this from their disks, and asks no node.

import * as format from "./format.js";
import { Card, Hash, Heading, Leg, Loaded, html, link, usePolled } from "./parts.js";

const OFFERED_TRADES = 12;

function Memos({ part: { memos_on_disk, inconclusive_memos } }) {
  const sought = memos_on_disk.filter((it) => it !== null);
  if (!sought.length && !inconclusive_memos)
    return html`<footer class="quiet">No memo is long enough to search for</footer>`;
  const found = sought.filter(Boolean).length;
  return html`
    <footer class="quiet">
      ${
        sought.length > 0 &&
        html`<p>Memos on disk: <strong class="whole">${found} of ${sought.length}</strong></p>`
      }
      ${
        inconclusive_memos > 0 &&
        html`
          <p>
            Cannot tell for ${format.count(inconclusive_memos, "memo")}: the same text is here${" "}
            without its leg, as when another leg or trade has it too.
          </p>
        `
      }
    </footer>
  `;
}

function Party({ part, places }) {
  const { party, nodes, holds } = part;
  const absent = holds.is_behind ? "Its disk has not got this far" : "Not on this disk";
  const slot = (place) =>
    holds.places.includes(place)
      ? html`<li class="leaf open"><${Leg} leg=${holds.legs[holds.places.indexOf(place)]} /></li>`
      : html`<li class="leaf hidden quiet">${absent}</li>`;
  return html`
    <${Card} title=${party} aside=${nodes[0]}>
      <ul class="slots">
        ${places.map(slot)}
      </ul>
      <${Memos} part=${part} />
    <//>
  `;
}

const Mediator = ({ part }) => html`
  <${Card} title="Mediator" aside="Its envelope, opened with its own key">
    <ul class="slots">
      ${part.holds.leaves.map(
        ({ place, hash, confirmers }) => html`
          <li class="leaf hidden row">
            <h3>${place ? `Leg ${place}` : "Header"}</h3>
            <${Hash} hex=${hash} />
            <span class="quiet">needs ${confirmers.join(", ")}</span>
          </li>
        `,
      )}
    </ul>
    <p class="quiet">It also read the votes. It knows nodes, but no party, instrument or amount.</p>
    <${Memos} part=${part} />
  <//>
`;

function Sequencer({ part }) {
  const { sender, recipients, samples, bytes } = part.holds;
  const envelope = (name, index) => html`
    <div class="row">
      <span>To ${name}</span>
      <code class="hash">…${samples[index]}…</code>
    </div>
  `;
  return html`
    <${Card} title="Sequencer" aside="The request, as it lies in the log">
      <ul class="slots">
        <li class="leaf hidden">${recipients.map(envelope)}</li>
      </ul>
      <p class="quiet">
        ${format.count(bytes, "byte")} of ciphertext from ${sender}. It knows who got an envelope,
        and when.
      </p>
      <${Memos} part=${part} />
    <//>
  `;
}

export function SideBySide({ demo, firstTrade, history, route }) {
  const [submitter, id] = route.length ? route : firstTrade;
  const isComplete = (known) => known?.parts.every((it) => !it.holds.is_behind);
  const load = (signal, known) =>
    isComplete(known) ? known : demo(`evidence/${submitter}/${id}`, signal);
  const result = usePolled(load, []);
  // A disk is up to a second behind its node, so the very newest trades are on none yet.
  const settled = history.data?.updates.filter((it) => history.data.offset - it.offset > 2e6) ?? [];
  const another = () => {
    const { submitter, trade_id } =
      settled[Math.floor(Math.random() * Math.min(OFFERED_TRADES, settled.length))];
    location.hash = link("side-by-side", submitter, trade_id);
  };
  const show = ({ places, parts }) => html`
    <div class="parties">
      ${parts.filter((it) => it.party).map((it) => html`<${Party} part=${it} places=${places} />`)}
    </div>
    <div class="columns blind">
      <${Mediator} part=${parts.find((it) => it.holds.leaves)} />
      <${Sequencer} part=${parts.find((it) => it.holds.recipients)} />
    </div>
  `;
  return html`
    <${Heading}
      title="Side by side"
      note="Trade ${id} of ${submitter}, read from each node's own disk and keys rather than from its API."
    >
      <a class="button" href=${link("trades", submitter, id)}>Its timeline</a>
      <button disabled=${!settled.length} onClick=${another}>Another recent trade</button>
    <//>
    <${Loaded} result=${result} what="the disks">${show}<//>
  `;
}
