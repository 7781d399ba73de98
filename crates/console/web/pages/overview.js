import { Chart } from "../charts.js";
import { STALE_MS, WINDOW_SECONDS } from "../feed.js";
import * as format from "../format.js";
import { Card, Heading, Loaded, html, link } from "../parts.js";
import { Open } from "./instructions.js";
import { AllegedOffers } from "./offers.js";
import { InFlight, Outcomes } from "./trades.js";

const SLOT_SECONDS = 2;
const SHOWN_OPEN = 5;
const SHOWN_OUTCOMES = 6;

/** What is known of each slot of the window. The last slot is left out until it is over. */
function slots({ seconds, now }) {
  const first = now - (now % SLOT_SECONDS) - WINDOW_SECONDS;
  return Array.from({ length: WINDOW_SECONDS / SLOT_SECONDS }, (_, slot) =>
    Array.from({ length: SLOT_SECONDS }, (_, it) =>
      seconds.get(first + slot * SLOT_SECONDS + it),
    ).filter((it) => it !== undefined),
  );
}

function rate(seconds, outcome) {
  return seconds.length
    ? seconds.reduce((sum, it) => sum + it[outcome], 0) / seconds.length
    : undefined;
}

function wait(seconds, quantile) {
  const waits = Float64Array.from(seconds.flatMap((it) => it.waits)).sort();
  return waits[Math.ceil(quantile * waits.length) - 1];
}

function Charts({ history, lag: { data: lag, problem } }) {
  // The charts end at the present even if the history does not, and have no figure for it then.
  const isStale = lag?.now - history.now > STALE_MS / 1000;
  const window = slots({ seconds: history.seconds, now: isStale ? lag.now : history.now });
  const recent = isStale ? [] : window.slice(-10 / SLOT_SECONDS).flat();
  const median = wait(recent, 0.5);
  const lags = slots(lag ?? { seconds: new Map(), now: 0 }).map((it) =>
    it.length ? Math.max(...it) : undefined,
  );
  return html`
    <div class="charts">
      <${Chart}
        title="Rate"
        kind="bars"
        least=${2}
        label=${format.amount}
        figure=${rate(recent, "committed")?.toFixed(1) ?? "–"}
        caption="commits a second"
        series=${[
          { name: "Committed", tone: "accent", values: window.map((it) => rate(it, "committed")) },
          { name: "Aborted", tone: "bad", values: window.map((it) => rate(it, "aborted")) },
        ]}
      />
      <${Chart}
        title="Wait"
        kind="lines"
        least=${10}
        label=${format.duration}
        figure=${median === undefined ? "–" : format.duration(median)}
        caption="sequenced to decided"
        series=${[
          { name: "99th percentile", tone: "faint", values: window.map((it) => wait(it, 0.99)) },
          { name: "Median", tone: "accent", values: window.map((it) => wait(it, 0.5)) },
        ]}
      />
      <${Chart}
        title="Lag"
        kind="lines"
        least=${1000}
        label=${format.duration}
        figure=${lag && !problem ? format.duration(lag.lagMs) : "–"}
        caption="behind the log"
        series=${[{ name: "This node, since this page opened", tone: "accent", values: lags }]}
      />
    </div>
  `;
}

export function Overview(props) {
  const { party, mayAct, history, lag, extras } = props;
  return html`
    <${Heading} title="Overview" note="What ${party} is settling now. All times are UTC.">
      ${
        mayAct &&
        html`<a class="button primary" href=${link("offer")}>New offer</a>`
      }
    <//>
    ${
      extras.Banner &&
      html`<${extras.Banner} />`
    }
    <${Loaded} result=${history} what="the figures">
      ${(data) => html`<${Charts} history=${data} lag=${lag} />`}
    <//>
    <${AllegedOffers} ...${props} limit=${SHOWN_OPEN} />
    <${Open} ...${props} limit=${SHOWN_OPEN} />
    <${InFlight} ...${props} />
    <${Card}
      title="Latest outcomes"
      aside=${html`<a href=${link("trades")}>All trades</a>`}
    >
      <${Loaded} result=${history} what="trades">
        ${({ updates }) => html`
          <${Outcomes} party=${party} updates=${updates.slice(0, SHOWN_OUTCOMES)} />
        `}
      <//>
    <//>
  `;
}
