// One trade: where it is, whom it is waiting for, and what this party can see of it.

import { quantity } from "../directory.js";
import * as format from "../format.js";
import { GuardedButton } from "../guard.js";
import {
  Card,
  Heading,
  Leg,
  Loaded,
  Status,
  Table,
  html,
  useFollowed,
  usePolled,
} from "../parts.js";
import { SendProblem, useSend } from "../sending.js";
import { Match, dueBy, isOpen, legsOf, obstacles, standing } from "./instructions.js";
import { Namesakes, instructionOrNothing } from "./lookup.js";
import { OfferOfTrade } from "./offer.js";
import { OwnLegs, Tree } from "./tree.js";

export function waitingFor({ queued_behind, confirmers }) {
  if (queued_behind) return `${format.count(queued_behind, "earlier trade")} on the same holdings`;
  const silent = confirmers.filter((it) => it.silent).map((it) => it.name);
  if (silent.length)
    return `${format.list(silent)}, which ${silent.length > 1 ? "are" : "is"} not answering`;
  return "the votes, and the verdict on them";
}

const NO_TRADE = { status: "STATUS_UNKNOWN" };

/** Until a trade has its outcome, the party's instruction says more about it, if there is one. */
async function load({ api, party, submitter, id, isInstruction }, signal, known) {
  const isOver =
    known?.trade.update &&
    (!known.instruction || /_(SETTLED|FAILED)$/.test(known.instruction.state));
  if (isOver) return known;
  const getTrade = (min_offset) =>
    api.call("trade", { party, submitter, trade_id: id, min_offset }, signal);
  const trade = isInstruction ? NO_TRADE : await getTrade("0");
  if (trade.update && !known?.instruction) return { trade };
  const instruction = await instructionOrNothing(api, party, submitter, id, signal);
  // An issuer has the trade that an instruction led to, and no instruction.
  if (!instruction) return { trade: isInstruction ? await getTrade("0") : trade };
  const hasTrade = instruction.attempts.length > 0;
  return { instruction, trade: hasTrade ? await getTrade(instruction.offset) : NO_TRADE };
}

/** What has happened, oldest first, and then what has yet to. */
function events({ instruction, trade: { update, in_flight, problem } }) {
  const past = (instruction?.allegements ?? []).map(({ offset, from, withdrawn }) => ({
    at: offset,
    title: `${from} ${withdrawn ? "withdrew its instruction" : "instructed its side"}`,
  }));
  for (const [index, { offset, problem }] of instruction?.attempts.entries() ?? []) {
    if (!problem || offset === update?.offset) continue;
    past.push({
      at: offset,
      tone: "bad",
      title: `Attempt ${index + 1} did not settle`,
      text: format.words(problem.code),
    });
  }
  const requested = (update ?? in_flight)?.requested_at;
  if (requested) {
    past.push({
      at: requested,
      title: "Sequenced",
      text: "Each stakeholder's node gets its own legs, checks them and votes.",
    });
  }
  if (update) {
    const wait = format.duration(format.millisecondsBetween(requested, update.offset));
    past.push(
      update.status === "STATUS_COMMITTED"
        ? {
            at: update.offset,
            tone: "good",
            title: `Committed, ${wait} later`,
            text: "The verdict is in the log. The trade is final at every party.",
          }
        : {
            at: update.offset,
            tone: "bad",
            title: `Aborted, ${wait} later`,
            text: problem.message,
            code: problem.code,
          },
    );
  }
  past.sort((a, b) => a.at - b.at);

  const until = (deadline, what) =>
    deadline && !format.isNever(deadline) && `${what} at ${format.exactTime(deadline)}.`;
  if (in_flight) {
    return [
      ...past,
      {
        tone: "busy",
        title: `Waiting for ${waitingFor(in_flight)}`,
        text: until(in_flight.deadline, "Without a verdict it aborts"),
      },
    ];
  }
  if (instruction && isOpen(instruction)) {
    return [
      ...past,
      {
        tone: "busy",
        title: `Waiting for ${obstacles(instruction)}`,
        text: until(dueBy(instruction), "Unless it settles first, it expires"),
      },
    ];
  }
  if (/_(CANCELLED|EXPIRED)$/.test(instruction?.state)) {
    return [
      ...past,
      {
        tone: "quiet",
        title: format.words(instruction.state),
        text: "Nothing moved, and nothing will under this id.",
      },
    ];
  }
  if (instruction?.problem && !update) {
    const { code, message } = instruction.problem;
    return [...past, { tone: "bad", title: "Failed", text: message, code }];
  }
  return past;
}

const Timeline = ({ events }) => html`
  <${Card} title="Timeline">
    <ol class="timeline">
      ${events.map(
        ({ at, tone, title, text, code }) => html`
          <li class=${tone}>
            <strong>${title}</strong>
            ${
              at &&
              html`<time title="Offset ${at}">${format.exactTime(at)}</time>`
            }
            ${
              text &&
              html`<p>${text} ${code && html`<code>${code}</code>`}</p>`
            }
          </li>
        `,
      )}
    </ol>
  <//>
`;

function Contracts({ update: { consumed, created } }) {
  const id = ({ offset, leg, serial }) => `${offset}-${leg}-${serial}`;
  const rows = [
    ...consumed.map((it) => ({ ...it, what: "Consumed" })),
    ...created.map((it) => ({ ...it, what: "Created" })),
  ];
  const columns = [
    { title: "Change", kind: "lead", cell: (row) => row.what },
    { title: "Owner", cell: (row) => row.owner },
    {
      title: "Contracts",
      cell: (row) => html`
        <code>${id(row.first)}</code>
        ${row.count !== "1" && ` and ${format.amount(row.count - 1)} more`}
      `,
    },
    {
      title: "Amount",
      kind: "number",
      cell: (row) => `${quantity(row.amount, row.instrument)} ${row.instrument}`,
    },
  ];
  return html`
    <${Card} title="Contracts">
      <${Table} columns=${columns} rows=${rows} rowKey=${(it) => it.what + id(it.first)} />
    <//>
  `;
}

const Allegements = ({ instruction }) => html`
  <${Card} title="What the others instructed">
    <${Table}
      rows=${standing(instruction)}
      rowKey=${(it) => it.from}
      columns=${[
        { title: "From", kind: "lead", cell: (row) => row.from },
        {
          title: "Legs",
          cell: (row) =>
            row.omits_legs
              ? "This node has no room to show them."
              : row.legs.map((leg) => html`<${Leg} leg=${leg} />`),
        },
      ]}
    />
  <//>
`;

function Details({ api, party, instruction, trade }) {
  const { update } = trade;
  const legs = update?.legs ?? (instruction ? legsOf(instruction) : []);
  const note = update?.pruned
    ? "The legs are older than this node's history."
    : update
      ? "Nothing moved. The hashes of an aborted trade are not kept."
      : "Only a trade that has committed has a tree.";
  const hasTree = trade.status === "STATUS_COMMITTED" && !update.pruned;
  return html`
    <div class="columns">
      <${Timeline} events=${events({ instruction, trade })} />
      ${
        hasTree
          ? html`<${Tree} ...${{ api, party, update }} />`
          : html`<${OwnLegs} legs=${legs} note=${note} />`
      }
    </div>
    ${
      instruction?.state === "STATE_MISMATCHED" &&
      html`<${Allegements} instruction=${instruction} />`
    }
    ${
      update?.consumed.length + update?.created.length > 0 &&
      html`<${Contracts} update=${update} />`
    }
  `;
}

const Cancel = ({ instruction: { party, coordinator, trade_id, offset }, sending }) => html`
  <${GuardedButton}
    alwaysAsks
    question="Cancel instruction ${trade_id} of ${coordinator}? Its id cannot be used again."
    answers=${["Yes, cancel it for good", "Keep it"]}
    disabled=${sending.isSending}
    onPress=${() =>
      sending.send(() => ({ party, coordinator, trade_id, min_offset: offset }), {
        party,
        what: `The cancellation of instruction ${trade_id} of ${coordinator}`,
      })}
  >
    Cancel instruction
  <//>
`;

export function Trade({ api, party, mayAct, history, lag, extras, isInstruction, route }) {
  const [submitter, id] = route;
  const reload = (signal, known) => load({ api, party, submitter, id, isInstruction }, signal, known);
  // A trade under mandates has nothing pushed until it is decided, so its page keeps asking.
  const result = isInstruction ? useFollowed(reload, [party], history) : usePolled(reload, [party]);
  const cancelling = useSend(api, "cancel-instruction", ["TOO_LATE"]);
  const { instruction, trade } = result.data ?? {};
  const status = instruction?.state ?? trade?.status;
  const mayChange = mayAct && instruction && !instruction.offer_reference && !instruction.event_id;
  const mayCancel = mayChange && isOpen(instruction) && status !== "STATE_ALLEGED";
  const show = (data) =>
    status === NO_TRADE.status
      ? html`<${Namesakes} ...${{ api, party, lag, id }} />`
      : html`<${Details} ...${{ api, party, ...data }} />`;
  return html`
    <${Heading}
      title="${instruction || isInstruction ? "Instruction" : "Trade"} ${id}"
      note="${instruction || isInstruction ? "Coordinated" : "Submitted"} by ${submitter}, as ${party} sees it."
      badge=${
        status &&
        html`<${Status} status=${status} />`
      }
    >
      ${
        mayChange &&
        html`<${Match} instruction=${instruction} />`
      }
      ${
        mayCancel &&
        html`<${Cancel} instruction=${instruction} sending=${cancelling} />`
      }
      ${
        trade?.update &&
        extras.TradeActions &&
        html`<${extras.TradeActions} ...${trade.update} />`
      }
    <//>
    ${
      status !== "STATE_CANCELLED" &&
      html`<${SendProblem} sending=${cancelling} refused="Not cancelled" />`
    }
    <${Loaded} result=${result} what="the trade">${show}<//>
    ${id.startsWith("offer-") && html`<${OfferOfTrade} ...${{ api, party, history, submitter, id }} />`}
  `;
}
