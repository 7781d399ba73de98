import { listingOf, quantity } from "../directory.js";
import * as format from "../format.js";
import { Card, Empty, Heading, Loaded, Table, html, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";

const SHOWN_ROWS = 200;
/** An issuer's book can be large, and the node reads all of it each time. */
const [OWN_EVERY_MS, ISSUED_EVERY_MS] = [2000, 10_000];

function Balances({ api, party, search, asIssuer }) {
  const load = (signal) => api.call("balances", { party, as_issuer: asIssuer }, signal);
  const result = usePolled(load, [party], asIssuer ? ISSUED_EVERY_MS : OWN_EVERY_MS);
  const listing = (row) => listingOf(row.instrument);
  const columns = [
    {
      title: "Instrument",
      cell: (row) => html`<strong>${row.instrument}</strong>`,
    },
    {
      title: "Kind",
      cell: (row) => listing(row) && (listing(row).is_equity ? "Equity" : format.words(listing(row).kind)),
    },
    asIssuer
      ? { title: "Holder", cell: (row) => row.owner }
      : { title: "Issuer", cell: (row) => listing(row)?.issuer },
    {
      title: "Amount",
      kind: "number",
      cell: (row) => html`<span class="quantity">${quantity(row.amount, row.instrument)}</span>`,
    },
    { title: "Contracts", kind: "number", cell: (row) => format.amount(row.contracts) },
    {
      title: "Also in lots",
      kind: "number",
      cell: (row) =>
        row.lots === "0"
          ? "–"
          : `${quantity(row.amount_in_lots, row.instrument)} in ${format.count(row.lots, "lot")}`,
    },
  ];
  const show = ({ balances }) => {
    if (!balances.length) {
      return html`
        <${Empty} title=${asIssuer ? "Nothing is outstanding" : "No holdings"}>
          ${asIssuer ? `What ${party} issues` : `What ${party} receives`} appears here as soon as it
          commits.
        <//>
      `;
    }
    const rows = balances.filter((it) =>
      `${it.instrument} ${asIssuer ? it.owner : ""}`.toLowerCase().includes(search),
    );
    if (!rows.length)
      return html`<${Empty} title="Nothing matches">Try a shorter filter.<//>`;
    return html`
      <${Table}
        columns=${columns}
        rows=${rows.slice(0, SHOWN_ROWS)}
        rowKey=${(it) => `${it.instrument} ${it.owner}`}
      />
      ${
        rows.length > SHOWN_ROWS &&
        html`
          <footer class="quiet">
            The first ${SHOWN_ROWS} of ${format.amount(rows.length)}. Filter to find the others.
          </footer>
        `
      }
    `;
  };
  return html`
    <${Card}
      title=${asIssuer ? `Issued by ${party}` : `Held by ${party}`}
      aside=${result.data && `As of ${format.time(result.data.offset)}`}
    >
      <${Loaded} result=${result} what="holdings">${show}<//>
    <//>
  `;
}

export function Holdings({ api, party }) {
  const [search, setSearch] = useState("");
  const own = { parties: [party], without_members: true };
  const registry = usePolled((signal) => api.call("registry", own, signal), [party], 30_000);
  const shared = { api, party, search };
  return html`
    <${Heading} title="Holdings">
      <input
        type="search"
        aria-label="Filter holdings"
        placeholder="Filter"
        onInput=${(event) => setSearch(event.target.value.trim().toLowerCase())}
      />
    <//>
    <${Balances} ...${shared} asIssuer=${false} />
    ${
      registry.data?.parties[0]?.is_issuer &&
      html`<${Balances} ...${shared} asIssuer />`
    }
    ${!registry.data && html`<${Loaded} result=${registry} what="what ${party} issues" />`}
  `;
}
